"""Thousands of tiny jobs, each with faulty chips and lost peers: fuzz.py FIRST_SEED LAST_SEED.

Workers are threads, so a group can break at any call, which a drill's triggers cannot reach. What
they spool goes to a real service, whose answers are held against what the injector did.
"""

import contextlib
import faulthandler
import functools
import io
import json
import random
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from unittest import mock

import check
import combine
import draw

from replayaudit import PeerLostError
from replayaudit.exact import Audit
from replayaudit.group.side_channel import SideChannel
from replayaudit.standin.exchange import Butterfly
from replayaudit.standin.local import free_address, train

BINARY = Path(sys.executable).with_name("replayaudit")
STEPS = 8
HUNG_S = 60


def drawn(r):
    hosts, chips = r.choice(
        [(3, 1), (3, 2), (4, 1), (4, 1), (4, 2), (5, 1), (6, 1), (3, 3), (5, 2)]
    )
    job = {"hosts": hosts, "workers_per_host": chips, "steps": STEPS, "checkpoint_every": 4}
    job |= {"micro_batches": 2, "features": r.choice([[], combine.FEATURES])}
    how = {"on_named": r.choice(["continue", "repair", "repair"]), "rescue": r.random() < 0.7}
    how |= r.choice([{}, {}, {}, {"replay_share": 1}, {"audit": "replay", "replay_share": 1}])
    faults = []
    for host in r.sample(range(hosts), r.choice([1, 2]) if hosts > 4 else 1):
        for index in range(r.choice([1, 1, 2])):
            fault = draw.corruption(r, f"c{host}.{index}", None)
            fault["chips"] = [f"h{host}w{w}" for w in r.sample(range(chips), r.randint(1, chips))]
            fault["steps"] = r.choice([[1], [4], [5], [6], [8], [5, 6], [3, 4, 5, 6, 7, 8]])
            faults.append(fault | {"onset": None, "every": None, "rate": None})
    return job, how, faults


@contextlib.contextmanager
def breaking(waiting, faulty):
    """From the first injection on, cuts a healthy worker off after each wait, counted in calls."""
    countdowns, lock, who = [], threading.Lock(), threading.local()

    def watch(line):
        who.chip = line["chip"]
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
                if countdowns and getattr(who, "chip", "") not in faulty:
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


@functools.cache
def fault_free(job):
    with tempfile.TemporaryDirectory() as folder:
        record = train(json.loads(job) | {"audit": "off", "folder": folder}, Path(folder))
    return record.of("finished")[0]["sha256"]


def may_go_unnamed(line, run, how, cuts):
    """The limits in docs/promises.md, for one injection."""
    others = [o for o in run.tainting if o["step"] == line["step"] and o["chip"] != line["chip"]]
    redone = line["step"] > run.ancestry(max(run.attempts), STEPS).get(line["attempt"], 0)
    copy = line["output"] == "reduced_grad"
    return cuts and redone and (copy or others or "audit" in how)


def findings(seed, folder, outbox, service):
    r, name = random.Random(seed), f"fuzz-{seed}"
    job, how, faults = drawn(r)
    cuts = sorted(r.randrange(r.choice([10, 60, 300])) for _ in range(r.choice([0, 1, 1, 2, 3])))
    faulty = {chip for fault in faults for chip in fault["chips"]}
    with breaking(list(cuts), faulty) as watch:
        keys = job | how | {"id": name, "folder": str(folder / "run")}
        record = train(keys, folder / "spools", faults, seed, watch=watch)
    for path in sorted(folder.glob("spools/*/outbox/*.ev"), key=lambda path: path.name):
        path.rename(outbox / path.name)
    deadline = time.monotonic() + 10  # a record whose peers were cut off waits for good
    while any(outbox.iterdir()) and time.monotonic() < deadline:
        time.sleep(0.02)
    for path in outbox.iterdir():
        path.unlink(missing_ok=True)

    history = [line | {"t": 0} for line in record.lines]
    for query, verb in ("verdicts", "verdicts"), ("newest_clean", "resume --accept clean"):
        said = subprocess.run(
            [BINARY, *verb.split(), name, "--json", *service], capture_output=True
        )
        answer = {"kind": "answer", "run": name, "query": query, "node": "n0", "final": True}
        history.append(answer | {"t": 1, "sent": 1, "body": json.loads(said.stdout or "{}")})
    run = check.Run(history, name)
    yield from run.safety()
    due = {i["chip"] for i in run.tainting if not may_go_unnamed(i, run, how, cuts)}
    yield from (found for found in run.culprits_named() if found.split()[1] in due)
    blurred = "audit" in how and any(line["output"] == "evidence" for line in run.injected)
    if not blurred:  # with no self-check, a wrong fingerprint looks like a wrong value
        yield from run.ends_clean()
    if not record.of("finished"):
        yield "live: the job did not finish"
    for end in record.of("finished"):
        if not run.taint(*check.point(end)) and end["sha256"] != fault_free(json.dumps(job)):
            yield "P2: an untainted job did not end on the fault-free state"


def fuzz(seeds, scratch):
    address, failures = "{}:{}".format(*free_address()), 0
    outbox, service = scratch / "spool/outbox", ["--service", address]
    outbox.mkdir(parents=True)
    commands = ["serve", "--data", scratch / "node", "--listen", address]
    commands = commands, ["agent", "--spool", outbox.parent, *service]
    programs = [subprocess.Popen([BINARY, *each], stderr=subprocess.DEVNULL) for each in commands]
    try:
        subprocess.run([BINARY, "status", "--timeout", "60s", *service], capture_output=True)
        for seed in seeds:
            print(seed, end="\r", file=sys.__stderr__, flush=True)
            faulthandler.dump_traceback_later(HUNG_S, exit=True, file=sys.__stderr__)
            with (
                tempfile.TemporaryDirectory(dir=scratch) as folder,
                contextlib.redirect_stderr(io.StringIO()),
            ):
                found = dict.fromkeys(findings(seed, Path(folder), outbox, service))
            if found:
                failures += 1
                print(f"FAIL {seed}", *found, sep="\n    ", flush=True)
    finally:
        for program in programs:
            program.kill()
            program.wait()
    print(f"{len(seeds) - failures} of {len(seeds)} passed")
    return failures


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        sys.exit(bool(fuzz(range(int(sys.argv[1]), int(sys.argv[2]) + 1), Path(scratch))))
