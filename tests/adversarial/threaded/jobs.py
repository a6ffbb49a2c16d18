"""Trains tiny jobs, cuts their workers off, and takes what they spool to a real service."""

import contextlib
import faulthandler
import functools
import json
import math
import sys
import tempfile
import threading
import time
from pathlib import Path
from unittest import mock

from replayaudit import PeerLostError
from replayaudit.exact import Audit
from replayaudit.group.side_channel import SideChannel
from replayaudit.standin.exchange import Butterfly
from replayaudit.standin.local import train
from tests.adversarial.faults import FEATURES

STEPS = 8
HUNG_S = 60


def draw_job(r, shapes):
    """`shapes` lists pairs of hosts and chips per host."""
    hosts, chips = r.choice(shapes)
    job = {"hosts": hosts, "workers_per_host": chips, "steps": STEPS, "checkpoint_every": 4}
    return job | {"micro_batches": 2, "features": r.choice([[], FEATURES])}


@contextlib.contextmanager
def hang_limit():
    """Threads cannot be killed, so a seed that hangs prints their stacks and ends the process."""
    faulthandler.dump_traceback_later(HUNG_S, exit=True, file=sys.__stderr__)
    try:
        yield
    finally:
        faulthandler.cancel_dump_traceback_later()


def fault_free_state(job):
    return _fault_free_state(json.dumps(job))


@functools.cache
def _fault_free_state(text):
    with tempfile.TemporaryDirectory() as folder:
        record = train(json.loads(text) | {"audit": "off", "folder": folder}, Path(folder))
    return record.of("finished")[0]["sha256"]


@contextlib.contextmanager
def losing_peers(delays, spared=()):
    """From the first injection on, cuts one worker off after each delay, counted in network calls.

    Chips in `spared` are never cut off. Yields the `watch` that `train` must be given.
    """
    waiting, countdowns, lock, this = list(delays), [], threading.Lock(), threading.local()

    def watch(line):
        this.chip = line["chip"]
        if line["kind"] == "injected":
            with lock:
                countdowns.extend(waiting)
                waiting.clear()

    def finish(audit, finish=Audit.finish):
        with lock:  # a worker that is cut off from a job that has ended waits for its scheduler
            countdowns.clear()
        finish(audit)

    def fragile(method):
        def call(*args, **more):
            with lock:
                if countdowns and getattr(this, "chip", "") not in spared:
                    countdowns[0] -= 1
                    if countdowns[0] < 0:
                        del countdowns[0]
                        raise PeerLostError("cut off")
            return method(*args, **more)

        return call

    with (
        mock.patch.object(Audit, "finish", finish),
        mock.patch.object(SideChannel, "fetch", fragile(SideChannel.fetch)),
        mock.patch.object(Butterfly, "_swap", fragile(Butterfly._swap)),
    ):
        yield watch


class Courier:
    """One agent's outbox, through which the evidence of all hosts reaches the service."""

    def __init__(self, service, outbox):
        self.service, self.outbox = service, outbox

    def ship(self, spools, quiet_s=math.inf, in_all_s=math.inf):
        """Gives up after `quiet_s` without progress, or after `in_all_s`.

        A record whose peers were cut off stays in the outbox for good.
        """
        for path in sorted(spools.glob("*/outbox/*.ev"), key=lambda path: path.name):
            path.rename(self.outbox / path.name)
        left, changed = None, time.monotonic()
        end = changed + in_all_s
        while (now := {*self.outbox.iterdir()}) and time.monotonic() < min(changed + quiet_s, end):
            left, changed = now, changed if now == left else time.monotonic()
            time.sleep(0.02)

    def ask(self, query, run, **more):
        """Returns the service's answer as a line of a history."""
        verb = {"verdicts": ["verdicts"], "newest_clean": ["resume", "--accept", "clean"]}[query]
        line = {"kind": "answer", "run": run, "query": query, "node": "n0", "sent": time.time()}
        body = json.loads(self.service.command(*verb, run, "--json").stdout or "{}")
        return line | more | {"t": time.time(), "body": body}

    def drop_the_rest(self):
        """Before the next job, so that it does not wait for this one's leftovers."""
        for path in self.outbox.iterdir():
            path.unlink(missing_ok=True)
