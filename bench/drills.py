"""What the measurements share: playing a scenario through `replayaudit drill`, and its results."""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

#: The keys of a [[run]] that choose each way of auditing.
VARIANTS = {
    "off": {"audit": "off"},
    "shipped": {},
    "replay-0.05": {"audit": "replay", "replay_share": 0.05, "accept": "sampled"},
    "replay-1": {"audit": "replay", "replay_share": 1.0},
}


@dataclass
class Outcome:
    summary: dict
    history: list[dict]
    plans: list[dict]  #: what each run's injector was given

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
        with story.open("w") as log:
            drill = subprocess.run(command, stdout=log, stderr=log)
        if drill.returncode:
            print(file.read_text(), story.read_text(), file=sys.stderr)
        if drill.returncode not in (0, 1):
            sys.exit("the drill could not run")
        summary = json.loads((out / "summary.json").read_text())
        if not summary["runs"][0]["sha256"]:
            kept = shutil.copytree(folder, Path("out", Path(folder).name))
            sys.exit(f"the job did not finish; its logs are in {kept}:\n{story.read_text()}")
        history = read_lines(out / "history.jsonl")
        plans = [json.loads(plan.read_text()) for plan in out.rglob("faults.json")]
    return Outcome(summary, history, plans)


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
