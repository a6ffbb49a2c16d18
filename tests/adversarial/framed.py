"""The only healthy host of two or three doubts its own copy of a wrong sum, and then the job dies.

Spare machines then settle the case. The healthy chip must not be named.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path
from unittest import mock

import fuzz
import restarts

from replayaudit import PeerLostError
from replayaudit.evidence_pb2 import Work
from replayaudit.replay.witnesses import WitnessPool
from replayaudit.standin.local import train
from replayaudit.standin.worker import Host

FAULTS = [("h0w0", "reduction_sum"), ("h0w0", "reduced_grad"), ("h1w0", "reduced_grad")]


def die_before_closing_a_copy(witness_pool, case, close=WitnessPool.close):
    if case.work.kind == Work.copy:
        raise PeerLostError("the job dies")
    close(witness_pool, case)


def spare(name, spool, **rest):
    name = f"spare-{name}"
    return Host(name=name, spool=spool.with_name(name), **rest)


def findings(seed, folder, outbox, service):
    name, spools = f"framed-{seed}", folder / "spools"
    hosts = 2 + seed % 2
    wrong = FAULTS[:hosts]
    job = {"id": name, "hosts": hosts, "steps": 8, "checkpoint_every": 4}
    job |= {"folder": str(folder / "run"), "on_worker_loss": "resume_recommended"}
    faults = [{"chips": [c], "output": o, "steps": [5], "elements": 32} for c, o in wrong]
    with mock.patch.object(WitnessPool, "close", die_before_closing_a_copy):
        train(job, spools, faults, seed)
    with mock.patch("replayaudit.standin.local.Host", spare):
        train(job, spools, faults, seed, settle=True)
    restarts.ship(folder, outbox)
    said = subprocess.run([fuzz.BINARY, "verdicts", name, "--json", *service], capture_output=True)
    for verdict in json.loads(said.stdout)["verdicts"]:
        if verdict["chip"] not in {chip for chip, _ in wrong}:
            yield f"P1: {verdict['chip']} is innocent"


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, mock.patch.object(fuzz, "findings", findings):
        sys.exit(bool(fuzz.fuzz(range(4), Path(scratch))))
