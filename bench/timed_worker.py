"""`python -m standin`, which also says when it was in a collective. For bench/overhead.py.

The first argument is a cost to plant in every step, in seconds of processor time.
"""

import json
import runpy
import sys
import time

from standin.exchange import Butterfly
from standin.model import Model

PLANTED_S = float(sys.argv.pop(1))
spans = {"exchange": [], "tally": []}
plain_commit = Model.commit


def meter(method: str) -> None:
    plain = getattr(Butterfly, method)

    def timed(*arguments):
        start = time.time()
        result = plain(*arguments)
        spans[method].append((start, time.time()))
        return result

    setattr(Butterfly, method, timed)


def commit(model: Model) -> None:
    until_s = time.thread_time() + PLANTED_S
    while time.thread_time() < until_s:
        pass
    plain_commit(model)


for each in spans:
    meter(each)
Model.commit = commit
try:
    runpy.run_module("standin", run_name="__main__")
finally:
    print(json.dumps({"kind": "spans", **spans}))
