"""fuzz.py in which each faulty chip also gets a checksum wrong: misreads.py FIRST LAST."""

import sys
import tempfile
from pathlib import Path
from unittest import mock

import check
import fuzz

UPDATE = ["weights", "optimizer_state"]
LATE = ["weights", "weights", "optimizer_state", "reduced_grad", "reduction_sum", "weight_grad"]


def drawn(r, plain=fuzz.drawn):
    job, how, faults = plain(r)
    for fault in list(faults):
        fault["output"] = r.choice(LATE)
        again = r.choice(["correct", "identical", "different"])
        misread = {"id": fault["id"] + "+", "output": "any", "buffer": "checksum", "op": "flip"}
        faults.append(fault | misread | {"on_recompute": again})
    return job, how, faults


def may_go_unnamed(line, run, how, cuts, plain=fuzz.may_go_unnamed):
    """With no self-check, a wrong update hides behind its wrong checksum in a spoiled step."""
    step = [i for i in run.injected if check.point(i) == check.point(line)]
    misread = any(i["chip"] == line["chip"] and i.get("buffer") == "checksum" for i in step)
    spoiled = any(i in run.tainting and i["output"] not in UPDATE for i in step)
    hidden = "audit" in how and line["output"] in UPDATE and misread and spoiled
    return hidden or plain(line, run, how, cuts)


if __name__ == "__main__":
    seeds = range(int(sys.argv[1]), int(sys.argv[2]) + 1)
    with (
        tempfile.TemporaryDirectory() as scratch,
        mock.patch.multiple(fuzz, drawn=drawn, may_go_unnamed=may_go_unnamed),
    ):
        sys.exit(bool(fuzz.fuzz(seeds, Path(scratch))))
