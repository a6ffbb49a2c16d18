"""Runs a scenario with `replayaudit drill`, and checks its history independently."""

import json
import subprocess
import tomllib
from dataclasses import dataclass

from tests.adversarial.history import FATAL, Run, load, point, shape
from tests.support.service import BINARY

#: The keys of a run that decide what it computes.
MODEL = """hosts workers_per_host steps micro_batches model_seed width layers rows features workload
dtype parallel model compile checkpoint_every checkpoint_keep""".split()  # noqa: SIM905

_fault_free_states = {}


@dataclass(frozen=True)
class Outcome:
    code: int
    output: str
    history: list

    def ending(self) -> str:
        """The drill's last words. They tell a slow job from a stuck one, if the record is lost."""
        return "\n".join(line[:300] for line in self.output.splitlines()[-80:])


def to_toml(value, top=True):
    if isinstance(value, dict):
        pairs = [f"{key} = {to_toml(item, False)}" for key, item in value.items()]
        return "\n".join(pairs) + "\n" if top else "{ " + ", ".join(pairs) + " }"
    if isinstance(value, list) and value and isinstance(value[0], dict):
        return "[\n" + "".join(f"  {to_toml(item, False)},\n" for item in value) + "]"
    return json.dumps(value)


def drill(folder, text):
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "scenario.toml").write_text(text)
    with open(folder / "output.txt", "w") as log:
        command = [BINARY, "drill", folder / "scenario.toml", "--out", folder / "drill"]
        limit_s = tomllib.loads(text)["time_limit_s"] + 90
        code = subprocess.call(["timeout", str(limit_s), *command], stdout=log, stderr=log)
    path = folder / "drill/history.jsonl"
    return Outcome(code, (folder / "output.txt").read_text(), load(path) if path.exists() else [])


def fault_free_state(folder, run, events):
    """The final state of the same training with no fault and no auditing."""
    plain = {key: run[key] for key in MODEL if key in run} | {"checkpoint_keep": 1}
    text = to_toml(
        {
            "name": "reference",
            "time_limit_s": 200,
            "drain_s": 0,
            "service": {"service_nodes": 1, "ledger_nodes": 1},
            "run": [plain | {"id": "r", "audit": "off", "max_steps_per_s": 1000}],
            "event": [e | {"run": "r"} for e in events if e["kind"] == "data_anomaly"],
        }
    )
    if text not in _fault_free_states:
        history = drill(folder / f"reference-{len(_fault_free_states)}", text).history
        _fault_free_states[text] = Run(history, "r").lines["finished"][0]["sha256"]
    return _fault_free_states[text]


def findings(folder, scenario, outcome):
    """Yields a line for each thing that went wrong."""
    yield from shape(outcome.history)
    for spec in scenario["run"]:
        copies = [f"{spec['id']}-{i}" for i in range(spec.get("count", 0))]
        events = [e for e in scenario.get("event", []) if e.get("run", spec["id"]) == spec["id"]]
        for run_id in copies or [spec["id"]]:
            found = run_findings(folder, scenario, spec, events, Run(outcome.history, run_id))
            yield from (f"{run_id}: {finding}" for finding in found)
    if outcome.code:
        last_line = outcome.output.strip().rpartition("\n")[2]
        yield f"exit {outcome.code}: {last_line[:300]}"


def run_findings(folder, scenario, spec, events, run):
    yield from run.safety()
    if not any(e["kind"].startswith(("checkpoint_", "rollback")) for e in events):
        yield from run.freshness()
    # A chip that is killed as it errs has had no time to put anything on record.
    kills = [e.get("on") for e in events if e["kind"] in FATAL]
    if "injected" not in kills:
        yield from run.culprits_named()
    # A damaged message is on record only once its inquest has compared the two ends.
    yield from run.paths_suspected(spec["hosts"], kills.count("injected") + kills.count("alarm"))
    yield from run.ends_clean()
    if not run.lines["finished"]:
        yield "live: the job did not finish"
    elif scenario.get("mode") != "synthetic" and not any("data_seed" in e for e in events):
        end = run.lines["finished"][-1]
        if run.taint(*point(end)):
            if spec.get("on_named") != "continue":
                yield "live: the job finished tainted"
        elif end["sha256"] != fault_free_state(folder, spec, events):
            yield "P2: an untainted job did not end on the fault-free state"
