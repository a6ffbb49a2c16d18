"""What the measurements share: playing a scenario through `replayaudit drill`, and its results."""

import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

#: The keys of a [[run]] that choose each way of auditing.
VARIANTS = {
    "off": {"audit": "off"},
    "shipped": {},
    "replay-0.05": {"audit": "replay", "replay_share": 0.05, "accept": "sampled"},
    "replay-1": {"audit": "replay", "replay_share": 1.0},
}
ROLES = {"standin": "workers", "agent": "agents", "serve": "nodes"}


@dataclass
class Outcome:
    summary: dict
    history: list[dict]
    peak_mib: dict[str, int]  #: by role, the sum of each process's own peak

    @property
    def run(self) -> dict:
        return self.summary["runs"][0]

    def of(self, kind: str) -> list[dict]:
        return [line for line in self.history if line["kind"] == kind]

    def verdicts(self) -> dict[str, dict]:
        """Each named chip's first verdict, with the time `t` at which a client first saw it."""
        first: dict[str, dict] = {}
        for answer in self.of("answer"):
            for verdict in answer.get("body", {}).get("verdicts", []):
                first.setdefault(verdict["chip"], verdict | {"t": answer["t"]})
        return first


def play(scenario: dict) -> Outcome:
    """Exits if the drill cannot run or the job does not finish; a broken promise is a result."""
    with tempfile.TemporaryDirectory() as folder:
        file, out, story = (Path(folder, name) for name in ("scenario.toml", "out", "story"))
        file.write_text("".join(f"{key} = {toml(value)}\n" for key, value in scenario.items()))
        command = [Path(sys.executable).with_name("replayaudit"), "drill", file, "--out", out]
        peaks: dict[tuple[str, str], int] = {}
        with story.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as drill:
            while drill.poll() is None:
                peaks |= peaks_kib(drill.pid)
                with contextlib.suppress(subprocess.TimeoutExpired):
                    drill.wait(1)
        if drill.returncode:
            print(file.read_text(), story.read_text(), file=sys.stderr)
        if drill.returncode not in (0, 1):
            sys.exit("the drill could not run")
        summary = json.loads((out / "summary.json").read_text())
        if not summary["runs"][0]["sha256"]:
            sys.exit(f"the job did not finish:\n{story.read_text()}")
        history = read_lines(out / "history.jsonl")
    by_role: Counter[str] = Counter()
    for (role, _), kib in peaks.items():
        by_role[role] += kib >> 10
    return Outcome(summary, history, dict(by_role))


def peaks_kib(parent: int) -> dict[tuple[str, str], int]:
    peaks = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # It may have just ended.
            status = (process / "status").read_text()
            if f"\nPPid:\t{parent}\n" in status:
                words = (process / "cmdline").read_text().split("\0")
                role = next((ROLES[word] for word in words if word in ROLES), None)
                if role and (peak := re.search(r"VmHWM:\s*(\d+)", status)):
                    peaks[role, process.name] = int(peak[1])
    return peaks


def toml(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {toml(each)}" for key, each in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(toml, value)) + "]"
    return json.dumps(value)


def machine() -> str:
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    return f"{len(os.sched_getaffinity(0))} cores of {model[1] if model else 'an unknown model'}"


def read_lines(*paths: Path) -> list[dict]:
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]


def append_line(path: Path | None, result: dict) -> None:
    if path:
        with path.open("a") as file:
            print(json.dumps(result), file=file)
