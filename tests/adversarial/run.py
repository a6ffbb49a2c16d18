"""Runs drills and checks their histories independently: run.py [FILE.toml | SEED | FROM-TO]...

A seed is draw.py's, combine.py's after a `c`, as in c1-50, pile.py's after a `p`, or
messages.py's after an `m`.
AT_ONCE says how many run together.
A scenario may excuse findings that the promises allow, with comment lines `# allow: REGEX`.
"""

import hashlib
import os
import re
import shutil
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import check
import combine
import draw
import messages
import pile

OUT = Path("out/review")
BINARY = Path(sys.executable).with_name("replayaudit")
FATAL = ("crash", "power_loss", "disk_loss", "remap_ranks")
MODEL = """hosts workers_per_host steps micro_batches model_seed width layers rows features workload
dtype parallel model compile checkpoint_every checkpoint_keep""".split()  # noqa: SIM905


def drill(name, text):
    folder = OUT / name
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    (folder / "scenario.toml").write_text(text)
    with open(folder / "output.txt", "w") as log:
        command = [BINARY, "drill", folder / "scenario.toml", "--out", folder / "drill"]
        limit_s = tomllib.loads(text)["time_limit_s"] + 90
        code = subprocess.call(["timeout", str(limit_s), *command], stdout=log, stderr=log)
    path = folder / "drill/history.jsonl"
    return code, check.load(path) if path.exists() else []


def fault_free_state(name, run, events):
    """The final state of the same training with no fault and no auditing."""
    plain = {key: run[key] for key in MODEL if key in run} | {"checkpoint_keep": 1}
    text = draw.toml(
        {
            "name": "reference",
            "time_limit_s": 200,
            "drain_s": 0,
            "service": {"service_nodes": 1, "ledger_nodes": 1},
            "run": [plain | {"id": "r", "audit": "off", "max_steps_per_s": 1000}],
            "event": [e | {"run": "r"} for e in events if e["kind"] == "data_anomaly"],
        }
    )
    cache = OUT / (hashlib.sha256(text.encode()).hexdigest()[:16] + ".state")
    if not cache.exists():
        _, history = drill(name + "/reference", text)
        cache.write_text(check.Run(history, "r").lines["finished"][0]["sha256"])
    return cache.read_text()


def findings(name, scenario, history):
    yield from check.shape(history)
    for spec in scenario["run"]:
        copies = [f"{spec['id']}-{i}" for i in range(spec.get("count", 0))]
        events = [e for e in scenario.get("event", []) if e.get("run", spec["id"]) == spec["id"]]
        for run_id in copies or [spec["id"]]:
            found = run_findings(name, scenario, spec, events, check.Run(history, run_id))
            yield from (f"{run_id}: {finding}" for finding in found)


def run_findings(name, scenario, spec, events, run):
    yield from run.safety()
    if not any(e["kind"].startswith(("checkpoint_", "rollback")) for e in events):
        yield from run.freshness()
    # A chip that is killed as it errs has had no time to put anything on record.
    if not any(e.get("on") == "injected" and e["kind"] in FATAL for e in events):
        yield from run.culprits_named()
    yield from run.ends_clean()
    if not run.lines["finished"]:
        yield "live: the job did not finish"
    elif scenario.get("mode") != "synthetic" and not any("data_seed" in e for e in events):
        end = run.lines["finished"][-1]
        if run.taint(*check.point(end)):
            if spec.get("on_named") != "continue":
                yield "live: the job finished tainted"
        elif end["sha256"] != fault_free_state(name, spec, events):
            yield "P2: an untainted job did not end on the fault-free state"


def review(name, text, excuses=lambda history: ()):
    """`excuses` gives more patterns to allow, where they depend on what happened."""
    began = time.monotonic()
    code, history = drill(name, text)
    found = list(findings(name, tomllib.loads(text), history)) if history else []
    if code:
        last = (OUT / name / "output.txt").read_text().strip().splitlines()[-1]
        found.append(f"exit {code}: {last[:300]}")
    allowed = [*re.findall(r"^# allow: (.+)$", text, re.MULTILINE), *excuses(history)]
    found = [f for f in dict.fromkeys(found) if not any(re.search(a, f) for a in allowed)]
    skipped = {f"(skipped {h['event']}: {h['skipped']})" for h in history if h.get("skipped")}
    head = f"{'FAIL' if found else 'ok'} {name} {time.monotonic() - began:.0f} s"
    print("\n    ".join([head, *found[:8], *skipped]), flush=True)
    if not found:
        shutil.rmtree(OUT / name / "drill/drill-disks", ignore_errors=True)
    return not found


def scenarios(arguments):
    for argument in arguments:
        if argument.endswith(".toml"):
            yield Path(argument).stem, Path(argument).read_text()
        else:
            source = {"c": combine, "p": pile, "m": messages}.get(argument[0], draw)
            first, _, last = argument.lstrip("cpm").partition("-")
            for seed in range(int(first), int(last or first) + 1):
                scenario = source.scenario(seed)
                excuses = source.excuses(scenario) if source is not draw else []
                allowed = "".join(f"# allow: {excuse}\n" for excuse in excuses)
                yield scenario["name"], allowed + draw.toml(scenario)


if __name__ == "__main__":
    with ThreadPoolExecutor(int(os.environ.get("AT_ONCE", 3))) as pool:
        passed = list(pool.map(lambda pair: review(*pair), scenarios(sys.argv[1:])))
    print(f"{sum(passed)} of {len(passed)} passed; the records are in {OUT}")
    sys.exit(not all(passed))
