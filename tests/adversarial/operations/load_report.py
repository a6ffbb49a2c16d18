"""Checks what load.py recorded.

    python -m tests.adversarial.operations.load_report HISTORY [FAULTS]

Each line of FAULTS is `STRUCK HEALED WHAT`, in Unix seconds. Recovery is timed for each.
"""

import sys
from pathlib import Path

from tests.adversarial.history import Run, load, point

history = sorted(load(sys.argv[1]), key=lambda line: line["t"])
answers = [line for line in history if line["kind"] == "answer"]
nodes = {answer["node"] for answer in answers}
found, waits, certified, states = [], [], [], set()
for name in sorted({line["run"] for line in history}):
    run = Run(history, name)
    checks = [run.safety(), run.freshness(), run.culprits_named(), run.ends_clean()]
    checks.append(run.paths_suspected(hosts=6))  # as load.py has
    found += [f"{name}: {finding}" for findings in checks for finding in dict.fromkeys(findings)]
    if not run.lines["finished"]:
        found.append(f"{name}: did not finish")
    states |= {end["sha256"] for end in run.lines["finished"] if not run.taint(*point(end))}
    named = {verdict["chip"]: t for t, verdict in run.verdicts().values()}
    last = {i["chip"]: i["t"] for i in run.injected}
    waits += [(t, named[chip] - t) for chip, t in last.items() if chip in named]
    written = {point(c): c["t"] for c in run.lines["checkpoint"]}
    offers = [a for a in run.answers("newest_clean") if a["body"].get("available")]
    certified += [(a["t"], written[point(a["body"])]) for a in offers]
if len(states) > 1:
    found.append("untainted runs ended on different states")

fresh = [a for a in answers if "body" in a and not a["body"].get("stale")]
failed = sum("error" in a for a in answers)
print(f"{len(answers)} questions: {len(fresh)} fresh answers, {failed} errors, the rest stale")
print(f"{len(waits)} verdicts; median wait {sorted(w for _, w in waits)[len(waits) // 2]:.2f} s")
for line in Path(sys.argv[2]).read_text().splitlines() if sys.argv[2:] else []:
    struck, healed, what = line.split(maxsplit=2)
    struck, healed, never = float(struck), float(healed), float("inf")
    # Only a checkpoint that was written after the heal shows that the whole path works again.
    clean = min((t for t, wrote in certified if wrote > healed), default=never) - healed
    after = [a for a in fresh if a["sent"] > healed]
    back = (
        max(min((a["t"] for a in after if a["node"] == n), default=never) for n in nodes) - healed
    )
    hit = [wait for t, wait in waits if struck - 0.5 < t < healed]
    print(
        f"{what} for {healed - struck:.0f} s: clean after {clean:.1f} s, all serve after "
        f"{back:.1f} s, slowest of {len(hit)} verdicts {max(hit, default=0):.1f} s"
    )
    if clean > 20 or back > 30:
        found.append(f"{what}: recovery was too slow")
print("\n".join(found[:40]) or "every promise held")
sys.exit(bool(found))
