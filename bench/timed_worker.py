"""`python -m replayaudit.standin`, which also says where its time went. For bench/overhead.py.

The first argument is a cost to plant in every step, in seconds of processor time.
"""

import json
import runpy
import sys
import time
from pathlib import Path

from replayaudit.replay import sampling
from replayaudit.standin.chip import Chip
from replayaudit.standin.exchange import Butterfly
from replayaudit.standin.model import Model

PLANTED_S = float(sys.argv.pop(1))
spans = {"gradient": [], "exchange": [], "tally": []}
plain_commit, plain_replay_part = Model.commit, Model.replay_part
samples = {"taken": 0, "period": sampling.VERIFIED_PERIOD_STEPS}
phases_s, nested_s = {}, [0.0]


def meter(owner: type, method: str) -> None:
    plain = getattr(owner, method)

    def timed(*arguments):
        start = time.time()
        result = plain(*arguments)
        spans[method].append((start, time.time()))
        return result

    setattr(owner, method, timed)


def account(owner: type, method: str) -> None:
    """Adds up a method's processor time, less that of the accounted methods that it calls."""
    plain, phases_s[method] = getattr(owner, method), 0.0

    def timed(*arguments):
        start = time.thread_time()
        nested_s.append(0.0)
        result = plain(*arguments)
        spent_s = time.thread_time() - start
        phases_s[method] += spent_s - nested_s.pop()
        nested_s[-1] += spent_s
        return result

    setattr(owner, method, timed)


def commit(model: Model) -> None:
    until_s = time.thread_time() + PLANTED_S
    while time.thread_time() < until_s:
        pass
    plain_commit(model)


def replay_part(*arguments):
    samples["taken"] += 1
    return plain_replay_part(*arguments)


Model.replay_part = replay_part
for each in spans:
    meter(Model if each == "gradient" else Butterfly, each)
# On a small model the clock's own calls would slow both jobs, and so flatter the audit.
if json.loads(Path(sys.argv[1]).read_text())["width"] >= 1024:
    account(Chip, "product")
    account(Butterfly, "exchange")
    for each in "gradient", "replay_part", "update", "checksum":
        account(Model, each)
if PLANTED_S:
    Model.commit = commit
try:
    runpy.run_module("replayaudit.standin", run_name="__main__")
finally:
    print(json.dumps({"kind": "spans", "phases_s": phases_s, "samples": samples, **spans}))
