"""Jobs that die at any call, up to three times, and come back changed.

They return from the recommended checkpoint with their hosts in other places, with other data, or
only to settle an open case. Faults hit the copy of the old state too.
"""

import random
from pathlib import Path
from unittest import mock

import pytest

from replayaudit import PeerLostError
from replayaudit.evidence_pb2 import Work
from replayaudit.replay.witnesses import WitnessPool
from replayaudit.standin.local import train
from replayaudit.standin.worker import Host
from tests.adversarial.faults import unscheduled_corruption
from tests.adversarial.history import Run, point
from tests.adversarial.threaded.jobs import (
    draw_job,
    fault_free_state,
    hang_limit,
    losing_peers,
)
from tests.support.keys import fix_key


@pytest.fixture(autouse=True)
def one_hang_limit_for_each_seed(service):
    with hang_limit():
        yield


def draw(r):
    job = draw_job(r, [(3, 1), (4, 1), (4, 2), (5, 1), (5, 2), (6, 1), (6, 2)]) | {"rows": 8}
    hosts, chips = job["hosts"], job["workers_per_host"]
    policy = {"on_named": r.choice(["continue", "repair", "repair", "replace_and_resume"])}
    policy |= {"on_worker_loss": "resume_recommended", "checkpoint_keep": r.choice([1, 9])}
    policy |= r.choice([{}, {}, {"replay_share": 1}])
    step, faults = r.choice([1, 3, 4, 5, 7, 8]), []
    for host in r.sample(range(hosts), r.choice([1, 2]) if hosts > 4 else 1):
        fault = unscheduled_corruption(r, f"c{host}")
        faults.append(fault | {"chips": [f"h{host}w{r.randrange(chips)}"], "steps": [step]})
    if hosts > 3 and r.random() < 0.5:
        copy = {"id": "old", "buffer": "old_state", "steps": [step], "bits": [r.randrange(32)]}
        faults.append(copy | {"chips": [f"h{r.randrange(hosts)}w0"]})
    return job, policy, faults


def is_one_off(fault):
    repeats = fault.get("on_recompute") not in (None, "correct")
    return not repeats and "replay" not in fault.get("during", ())


def on_hosts(name_of):
    """Within this, the host in each slot is `name_of(slot)`."""

    def host(slot, spool, **rest):
        name = name_of(slot)
        return Host(slot=slot, spool=spool.with_name(name), **rest | {"name": name})

    return mock.patch("replayaudit.standin.local.Host", host)


@pytest.mark.seeds(short="1-20", long="1-150")
def test_a_job_that_dies_and_comes_back_changed(tmp_path, courier, seed):
    r, name, history = random.Random(seed), f"restarts-{seed}", []
    job, policy, faults = draw(r)
    fix_key(tmp_path / "run", seed)

    def live_once(delays, resume, settle=False):
        """Returns the record of one start, and the checkpoint that is on offer after it."""
        order = r.sample(range(job["hosts"]), job["hosts"])

        def watched(line):
            """A resumed job may be cut off from its start, not only after an injection."""
            watch(line | {"kind": "injected"} if resume and line["kind"] == "attempt" else line)

        keys = job | policy | {"id": name, "folder": str(tmp_path / "run")}
        with losing_peers(delays) as watch, on_hosts(lambda slot: f"h{order[slot]}"):
            record = train(keys, tmp_path / "spools", faults, seed, resume, watched, settle)
        history.extend(line | {"t": line["time"]} for line in record.lines)
        courier.ship(tmp_path / "spools", quiet_s=3)
        history.extend(courier.ask(query, name) for query in ("verdicts", "newest_clean"))
        offer = history[-1]["body"]
        return record, Path(offer["path"]) if offer.get("available") else None

    resume, data_changed = None, False
    for deaths_left in range(r.choice([1, 1, 2, 3]), -3, -1):
        delays = [r.randrange(r.choice([20, 80, 300]))] * (deaths_left > 0)
        record, resume = live_once(delays, resume)
        if record.of("finished") or not resume:
            break
        if r.random() < 0.3:
            live_once([], resume, settle=True)
        if r.random() < 0.6:
            policy["data_seed"], data_changed = r.randrange(1000), True
    history.append(courier.ask("newest_clean", name, final=True))

    run = Run(history, name)
    assert list(run.safety()) == []
    # Once a rescue checkpoint holds the step before, a chip that raised an alarm must be named.
    rescued = {(c["attempt"], c["step"] + 1) for c in run.lines["checkpoint"] if c["rescue"]}
    if len(faults) == 1 and run.tainting and point(run.tainting[0]) in rescued:
        assert list(run.culprits_named()) == []
    for end in run.lines["finished"]:
        if not run.taint(*point(end)):
            assert list(run.ends_clean()) == []
            assert data_changed or end["sha256"] == fault_free_state(job)
    if all(map(is_one_off, faults)):
        assert run.lines["finished"], f"the workers ended with {record.codes}"


@pytest.mark.parametrize("seed", range(4))
def test_spares_that_settle_a_case_do_not_name_the_only_healthy_host(tmp_path, courier, seed):
    """That host, one of two or three, doubts its own copy of a wrong sum. Then the job dies."""
    name, spools, hosts = f"settled-{seed}", tmp_path / "spools", 2 + seed % 2
    wrong = [("h0w0", "reduction_sum"), ("h0w0", "reduced_grad"), ("h1w0", "reduced_grad")][:hosts]
    job = {"id": name, "hosts": hosts, "steps": 8, "checkpoint_every": 4}
    job |= {"folder": str(tmp_path / "run"), "on_worker_loss": "resume_recommended"}
    faults = [{"chips": [c], "output": o, "steps": [5], "elements": 32} for c, o in wrong]
    fix_key(tmp_path / "run", seed)

    def die_before_closing_a_copy(pool, case, close=WitnessPool.close):
        if case.work.kind == Work.copy:
            raise PeerLostError("the job dies")
        close(pool, case)

    with mock.patch.object(WitnessPool, "close", die_before_closing_a_copy):
        train(job, spools, faults, seed)
    with on_hosts(lambda slot: f"spare-h{slot}"):
        train(job, spools, faults, seed, settle=True)
    courier.ship(spools, quiet_s=3)
    named = {verdict["chip"] for verdict in courier.ask("verdicts", name)["body"]["verdicts"]}
    assert named <= {chip for chip, _ in wrong}
