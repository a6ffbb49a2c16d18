"""Tiny jobs that die at any call and come back changed: restarts.py FIRST_SEED LAST_SEED.

As fuzz.py, but the whole job dies, up to three times. It returns from the recommended checkpoint
with its hosts in other places, with other data, or only to settle. Faults hit the old state too.
"""

import json
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from unittest import mock

import check
import combine
import draw
import fuzz

from replayaudit.standin.local import train
from replayaudit.standin.worker import Host

STEPS = fuzz.STEPS


def drawn(r):
    hosts, chips = r.choice([(3, 1), (4, 1), (4, 2), (5, 1), (5, 2), (6, 1), (6, 2)])
    job = {"hosts": hosts, "workers_per_host": chips, "steps": STEPS, "checkpoint_every": 4}
    job |= {"micro_batches": 2, "features": r.choice([[], combine.FEATURES]), "rows": 8}
    how = {"on_named": r.choice(["continue", "repair", "repair", "replace_and_resume"])}
    how |= {"on_worker_loss": "resume_recommended", "checkpoint_keep": r.choice([1, 9])}
    how |= r.choice([{}, {}, {"replay_share": 1}])
    step, faults = r.choice([1, 3, 4, 5, 7, 8]), []
    for host in r.sample(range(hosts), r.choice([1, 2]) if hosts > 4 else 1):
        fault = draw.corruption(r, f"c{host}", None) | {"onset": None, "every": None, "rate": None}
        faults.append(fault | {"chips": [f"h{host}w{r.randrange(chips)}"], "steps": [step]})
    if hosts > 3 and r.random() < 0.5:
        copy = {"id": "old", "buffer": "old_state", "steps": [step], "bits": [r.randrange(32)]}
        faults.append(copy | {"chips": [f"h{r.randrange(hosts)}w0"]})
    return job, how, faults


def one_off(fault):
    return fault.get("on_recompute") in (None, "correct") and "replay" not in fault.get(
        "during", ()
    )


def ship(folder, outbox):
    for path in sorted(folder.glob("spools/*/outbox/*.ev"), key=lambda path: path.name):
        path.rename(outbox / path.name)
    left, changed = None, time.monotonic()  # a record whose peers were cut off waits for good
    while (now := {*outbox.iterdir()}) and time.monotonic() < changed + 3:
        left, changed = now, changed if now == left else time.monotonic()
        time.sleep(0.02)


def findings(seed, folder, outbox, service):
    r, name, history = random.Random(seed), f"restarts-{seed}", []
    job, how, faults = drawn(r)

    def ask(query, verb, **more):
        sent = time.time()
        said = subprocess.run(
            [fuzz.BINARY, *verb.split(), name, "--json", *service], capture_output=True
        )
        answer = {"kind": "answer", "run": name, "query": query, "node": "n0", "sent": sent}
        history.append(answer | more | {"t": time.time(), "body": json.loads(said.stdout or "{}")})
        return history[-1]["body"]

    def life(cuts, resume, settle=False):
        names = r.sample(range(job["hosts"]), job["hosts"])

        def moved(slot, spool, **rest):
            host = f"h{names[slot]}"
            return Host(slot=slot, spool=spool.with_name(host), **rest | {"name": host})

        def watched(line):
            watch(line | {"kind": "injected"} if resume and line["kind"] == "attempt" else line)

        keys = job | how | {"id": name, "folder": str(folder / "run")}
        with (
            fuzz.breaking(cuts, set()) as watch,
            mock.patch("replayaudit.standin.local.Host", moved),
        ):
            record = train(keys, folder / "spools", faults, seed, resume, watched, settle)
        history.extend(line | {"t": line["time"]} for line in record.lines)
        ship(folder, outbox)
        ask("verdicts", "verdicts")
        offer = ask("newest_clean", "resume --accept clean")
        return record, Path(offer["path"]) if offer.get("available") else None

    resume, data_changed = None, False
    for deaths_left in range(r.choice([1, 1, 2, 3]), -3, -1):
        cuts = [r.randrange(r.choice([20, 80, 300]))] * (deaths_left > 0)
        record, resume = life(cuts, resume)
        if record.of("finished") or not resume:
            break
        if r.random() < 0.3:
            life([], resume, settle=True)
        if r.random() < 0.6:
            how["data_seed"], data_changed = r.randrange(1000), True
    ask("newest_clean", "resume --accept clean", final=True)
    for path in outbox.iterdir():
        path.unlink(missing_ok=True)

    run = check.Run(history, name)
    yield from run.safety()
    # Once a rescue checkpoint holds the step before, a chip that raised an alarm must be named.
    rescued = {(c["attempt"], c["step"] + 1) for c in run.lines["checkpoint"] if c["rescue"]}
    if len(faults) == 1 and run.tainting and check.point(run.tainting[0]) in rescued:
        yield from run.culprits_named()
    for end in run.lines["finished"]:
        if not run.taint(*check.point(end)):
            yield from run.ends_clean()
            if not data_changed and end["sha256"] != fuzz.fault_free(json.dumps(job)):
                yield "P2: an untainted job did not end on the fault-free state"
    if not run.lines["finished"] and all(map(one_off, faults)):
        yield f"live: the job did not finish; its workers ended with {record.codes}"


if __name__ == "__main__":
    seeds = range(int(sys.argv[1]), int(sys.argv[2]) + 1)
    with tempfile.TemporaryDirectory() as scratch, mock.patch.object(fuzz, "findings", findings):
        sys.exit(bool(fuzz.fuzz(seeds, Path(scratch))))
