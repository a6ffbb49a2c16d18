"""Packs a faulty call into a reproducer, for the chip's vendor or for testing a repaired machine.

A convicted rank saves the call that it got wrong in the run's folder. `replayaudit export` makes a
bundle of the verdict, and runs this module to add that call. `replayaudit reproduce` runs this
module to try the call on a chip. See docs/vendor.md.
"""

import argparse
import contextlib
import json
import logging
from collections.abc import Callable, Sequence
from dataclasses import asdict
from pathlib import Path
from typing import Any
from zipfile import ZipFile

import numpy as np
import torch

from replayaudit.record import formats
from replayaudit.torch import preflight
from replayaudit.torch.check.checker import Checker, Replay
from replayaudit.torch.check.evidence import Evidence
from replayaudit.torch.check.fingerprint import packed
from replayaudit.torch.check.levels import Level
from replayaudit.torch.check.log import RecordedCall

FACTS = "call.json"
PASSED, FAILED, CANNOT_TELL = 0, 1, 2

log = logging.getLogger("replayaudit")


def save_call(path: Path, recorded: RecordedCall, checker: Checker, right: str) -> None:
    """Keeps a call that this chip was convicted for. `right` is the witnesses' result."""
    assert recorded.evidence
    facts = {
        "format": formats.BUNDLE,
        "operator": recorded.operator.name,
        "noticed": recorded.reason or "another host's replay differed",
        "witnesses_result": right,
        "level": asdict(checker.level),
        "device": checker.device.type,
        "switches": _switches(),
        "blob_bytes": [blob.nbytes for blob in recorded.evidence.blobs],
    }
    try:
        path.parent.mkdir(exist_ok=True)
        with ZipFile(path, "w") as file:
            file.writestr(FACTS, json.dumps(facts))
            _write_call(file, recorded.evidence, with_inputs=True)
            for number, outputs in enumerate(recorded.outputs):
                file.writestr(f"outputs/{number}", outputs)
    except OSError as error:
        log.warning("this chip's verdict will have no reproducer: %s", error)


def add_call(bundle: Path, saved: Path, with_data: bool) -> int:
    """Adds a saved call to a bundle. This machine must get the witnesses' result for it."""
    with ZipFile(saved) as file:
        facts, evidence, checker = _read_call(file)
        wrong = [file.read(name) for name in file.namelist() if name.startswith("outputs/")]
    right = checker.replay(evidence)
    if _result_of(right) != facts["witnesses_result"]:
        print("This machine does not get the witnesses' result. Export on a healthy one.")
        return FAILED
    facts["first_wrong_value"] = next(filter(None, (_first_wrong(right, w) for w in wrong)), None)
    facts["inputs"] = "the job's" if with_data else "made up"
    if not with_data:
        evidence = _made_up(evidence.header, facts["blob_bytes"])
        right = checker.replay(evidence)
    if not right.entry.sound:
        print("The call fails its own check here, so it could not test a chip.")
        return FAILED
    facts["expected_result"] = _result_of(right)
    facts["environment"] = preflight.environment(checker.device)
    with ZipFile(bundle, "a") as file:
        file.writestr(FACTS, json.dumps(facts, indent=1))
        _write_call(file, evidence, with_data)
    print(f"It reproduces {facts['operator']}, on inputs that are {facts['inputs']}.")
    return PASSED


def reproduce(
    bundle: Path,
    times: int,
    around: Callable[[int], contextlib.AbstractContextManager[object]] = contextlib.nullcontext,
) -> int:
    """Runs a bundle's call on this chip. Each run, counted from 1, is made within `around(run)`."""
    with ZipFile(bundle) as file:
        if FACTS not in file.namelist():
            print("This bundle has no reproducer, only the verdict and its claims.")
            return CANNOT_TELL
        facts, evidence, checker = _read_call(file)
    here = preflight.environment(checker.device)
    results, failed = set(), 0
    for run in range(1, times + 1):
        with around(run):
            replay = checker.replay(evidence)
        results.add(_result_of(replay))
        failed += _result_of(replay) != facts["expected_result"] or not replay.entry.sound
    print(f"{facts['operator']} was wrong in {failed} of {times} runs.")
    # A permanently broken chip also gets preflight's exercises wrong, so a difference in those does
    # not excuse it.
    others = [name for name, value in facts["environment"].items() if here.get(name) != value]
    others = [name for name in others if name != preflight.EXERCISES]
    if failed and len(results) == 1 and others:
        print(f"But it always got the same result, and this machine differs in {others[0]}.")
        return CANNOT_TELL
    return FAILED if failed else PASSED


def _switches() -> dict[str, Any]:
    """The global settings that a reproducer needs to get the same bits."""
    return {
        "threads": torch.get_num_threads(),
        "deterministic": torch.are_deterministic_algorithms_enabled(),
        "precision": torch.get_float32_matmul_precision(),
    }


def _write_call(file: ZipFile, evidence: Evidence, with_inputs: bool) -> None:
    file.writestr("call/header.json", evidence.header)
    for number, blob in enumerate(evidence.blobs if with_inputs else ()):
        file.writestr(f"call/{number}", blob.numpy().tobytes())


def _read_call(file: ZipFile) -> tuple[dict[str, Any], Evidence, Checker]:
    """Also sets this process's kernels up as the job had them."""
    facts, header = json.loads(file.read(FACTS)), file.read("call/header.json")
    if facts["format"] > formats.BUNDLE:
        raise ValueError(f"{file.filename} has format {facts['format']}: upgrade replayaudit")
    torch.set_num_threads(facts["switches"]["threads"])
    torch.use_deterministic_algorithms(facts["switches"]["deterministic"])
    torch.set_float32_matmul_precision(facts["switches"]["precision"])
    torch.utils.deterministic.fill_uninitialized_memory = True  # type: ignore[attr-defined]
    if facts.get("inputs") == "made up":
        evidence = _made_up(header, facts["blob_bytes"])
    else:
        blobs = [file.read(f"call/{number}") for number in range(len(facts["blob_bytes"]))]
        evidence = Evidence.from_parts(header, blobs)
    return facts, evidence, Checker(Level(**facts["level"]), torch.device(facts["device"]))


def _made_up(header: bytes, blob_bytes: Sequence[int]) -> Evidence:
    """The same call on seeded random numbers, so that no training data leaves the site.

    Integers wider than 8 bits may be indices, so they are all 0.
    """
    dtypes: dict[int, torch.dtype] = {}

    def note_dtype(value: dict[str, Any]) -> dict[str, Any]:
        if "tensor" in value:
            dtypes[value["tensor"][0]] = getattr(torch, value["tensor"][1]["torch"])
        return value

    json.loads(header, object_hook=note_dtype)
    random, blobs = np.random.RandomState(0), []
    for number, size_bytes in enumerate(blob_bytes):
        dtype = dtypes[number]
        values = torch.from_numpy(random.uniform(0.25, 1, -(-size_bytes // dtype.itemsize)))
        blobs.append(packed([(values * (127 if dtype == torch.int8 else 1)).to(dtype)]))
    return Evidence.from_parts(header, [b[:n] for b, n in zip(blobs, blob_bytes, strict=True)])


def _result_of(replay: Replay) -> str:
    """The result in the form of `Claim.result`."""
    return f"{replay.entry.result() % 2**64:016x}"


def _first_wrong(right: Replay, got: bytes) -> dict[str, Any] | None:
    """Describes the first element of the packed outputs in `got` that differs from `right`."""
    for number, tensor in enumerate(right.outputs):
        expected = np.frombuffer(packed([tensor]), f"V{tensor.element_size()}")
        found, got = np.frombuffer(got[: expected.nbytes], expected.dtype), got[expected.nbytes :]
        if len(places := np.flatnonzero(expected != found)):
            return {
                "output": number,
                "dtype": str(tensor.dtype),
                "shape": list(tensor.shape),
                "element": int(places[0]),
                "expected_bits": "0x" + expected[places[0]].tobytes()[::-1].hex(),
                "wrong_bits": "0x" + found[places[0]].tobytes()[::-1].hex(),
                "wrong_elements": len(places),
            }
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description="for `replayaudit export` and `reproduce`")
    parser.add_argument("bundle", type=Path)
    parser.add_argument("--add", type=Path)
    parser.add_argument("--with-data", action="store_true")
    parser.add_argument("--times", type=int, default=1)
    given = parser.parse_args()
    try:
        if given.add:
            return add_call(given.bundle, given.add, given.with_data)
        return reproduce(given.bundle, given.times)
    except Exception:  # Python's own exit code would say that the chip failed.
        log.exception("the call cannot be run")
        return CANNOT_TELL
