"""Starts a generated job and its verifiers, and asks the service what has become of it."""

import ctypes
import json
import multiprocessing
import os
import re
import signal
import uuid
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import torch

from tests.generated.options import Options
from tests.support.framework_jobs import Job, edited
from tests.support.proofs import verify_by_command
from tests.support.service import Service

_PR_SET_PDEATHSIG = 1


@dataclass
class Launch:
    error: str  #: "" if the script ran to its end, and "killed" if it was
    bits: dict[int, list[str]]  #: each rank's weights, after each step that all have taken
    draws: dict[int, list[str]] = field(compare=False)  #: and the state of its generator

    def first_difference(self, other: "Launch") -> int:
        return next((step for step, bits in self.bits.items() if bits != other.bits.get(step)), 0)


class Run:
    def __init__(
        self, root: Path, service: Service, options: Options, edits: dict[str, str] | None = None
    ) -> None:
        self.output, self.options, self._launches = root / "out", options, 0
        self.output.mkdir(parents=True)
        script = Path(__file__).with_name("scripts") / f"{options['kind']}_job.py"
        if edits:
            (root / "parts.py").symlink_to(script.with_name("parts.py"))
            script = edited(script, root, edits)
        self._job = Job(root, service, script, ranks=options["ranks"])

    def launch(self, audited: bool = True, flip_step: int = 0, **env: str) -> Launch:
        self._launches += 1
        (logs := self._job.root / f"launch-{self._launches}").mkdir()
        self._job.prepare = partial(_prepare, logs)
        if audited and self.options["kind"] == "loop":
            audited, flip_step, env = False, 0, env | {"AUDIT_AND_FLIP_AT": str(flip_step)}
        arguments = self.output, json.dumps(self.options)
        env |= {"TORCHELASTIC_RUN_ID": uuid.uuid4().hex}
        try:
            error = self._job.train(*arguments, audited=audited, flip_step=flip_step, **env)[
                0
            ].error
        except (AssertionError, EOFError, ConnectionError) as crash:
            error = f"crashed: {str(crash)[-1500:]}"
            if (spools := self._job.root / "spools").exists():
                self._job.service.catch_up(spools, killed=True)
        said = [each.read_text(errors="replace") for each in sorted(logs.iterdir())]
        error = "killed" if "\nKILLED\n" in said[-1] else error
        return Launch(error, _by_step("STEP", said), _by_step("DRAWS", said))

    def verify(self, path: str, variables: Iterable[dict[str, Any]] = ()) -> list[str]:
        """How each try of `replayaudit verify` ended, with the next `variables`. "" is a proof."""
        left = iter(variables)

        def job(target: str) -> str:
            env = next(left, {}) | {"REPLAYAUDIT_VERIFY": target, "REPLAYAUDIT_HOST": "v{rank}"}
            return self.launch(**env).error

        return verify_by_command(self._job.service, self._job.run, path, job)

    def checkpoints(self) -> list[dict[str, Any]]:
        """Those after step 0, oldest first."""
        said = self._job.service.command("checkpoints", self._job.run, "--json").stdout
        return [each for each in json.loads(said).get("checkpoints", [])[::-1] if each.get("step")]

    def saves(self) -> dict[int, str]:
        """By step, the path of the newest one that the job itself wrote."""
        own = (each for each in self.checkpoints() if each["grade"] == "screened")
        return {each["step"]: each["path"] for each in own if each.get("available")}

    def copies(self) -> dict[int, str]:
        return {c["step"]: c["path"] for c in self.checkpoints() if c["grade"] == "clean"}

    def withdrawn(self) -> set[int]:
        """That includes the saves that have been replaced or pruned."""
        return {each["step"] for each in self.checkpoints() if each.get("withdrawn")}

    def suspects(self) -> list[str]:
        """It also asserts that no case is open, and nothing tainted."""
        named = [chip for chip, _ in self._job.named]
        return named + self._job.service.dissent_suspects(self._job.run)


def _by_step(label: str, said: list[str]) -> dict[int, list[str]]:
    ranks = [dict(re.findall(rf"^{label} (\d+) (\w+)$", each, re.M)) for each in said]
    steps = (step for step in ranks[0] if all(step in each for each in ranks))
    return {int(step): [each[step] for each in ranks] for step in steps}


def _prepare(logs: Path) -> None:
    log = os.open(logs / os.environ["RANK"], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    for stream in 1, 2:
        os.dup2(log, stream)
    multiprocessing.set_start_method("fork", force=True)  # as in a process that torchrun starts
    os.register_at_fork(after_in_child=partial(_die_with, os.getpid()))
    torch.use_deterministic_algorithms(True)


def _die_with(parent: int) -> None:
    """A loader's worker lives for ever if its rank is killed just as it starts."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(1)
