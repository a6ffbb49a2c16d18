"""Jobs with faulty chips whose healthy workers are cut off at any call.

A drill's triggers cannot reach those moments. The service's answers are held against what the
injector did.
"""

import random
import uuid
from dataclasses import dataclass

import pytest

from replayaudit.replay import witnesses
from replayaudit.standin.local import train
from tests.adversarial.faults import unscheduled_corruption
from tests.adversarial.history import Run, point
from tests.adversarial.threaded.jobs import (
    STEPS,
    draw_job,
    fault_free_state,
    hang_limit,
    losing_peers,
)
from tests.support.keys import fix_key

UPDATE = ["weights", "optimizer_state"]
LATE = ["weights", "weights", "optimizer_state", "reduced_grad", "reduction_sum", "weight_grad"]
#: A fault in these fails the chip's own check.
SELF_CHECKED = ["input", "activation", "nonlinearity", "weight_grad", "bias_grad"]
SMALL = {"width": 16, "rows": 8}
SMALL_BATCH_BYTES = 1500


@dataclass
class Trial:
    #: What the job computes, and how it is audited. Together they are the stand-in's JOB.json.
    job: dict
    policy: dict
    faults: list

    @property
    def has_self_check(self):
        return "audit" not in self.policy


def draw_few_faults(r):
    job = draw_job(r, [(3, 1), (3, 2), (4, 1), (4, 1), (4, 2), (5, 1), (6, 1), (3, 3), (5, 2)])
    hosts, chips = job["hosts"], job["workers_per_host"]
    policy = {"on_named": r.choice(["continue", "repair", "repair"]), "rescue": r.random() < 0.7}
    policy |= r.choice([{}, {}, {}, {"replay_share": 1}, {"audit": "replay", "replay_share": 1}])
    faults = []
    for host in r.sample(range(hosts), r.choice([1, 2]) if hosts > 4 else 1):
        for index in range(r.choice([1, 1, 2])):
            fault = unscheduled_corruption(r, f"c{host}.{index}")
            fault["chips"] = [f"h{host}w{w}" for w in r.sample(range(chips), r.randint(1, chips))]
            fault["steps"] = r.choice([[1], [4], [5], [6], [8], [5, 6], [3, 4, 5, 6, 7, 8]])
            faults.append(fault)
    return Trial(job, policy, faults)


def draw_crowded_step(r):
    """Up to four faulty hosts in one step, in jobs large enough to sum in two stages."""
    job = draw_job(r, [(7, 1), (8, 1), (9, 1), (10, 1), (6, 2)]) | SMALL
    policy = {"on_named": r.choice(["continue", "repair"])} | r.choice([{}, {"replay_share": 1}])
    step, hosts = r.choice([1, 4, 5, 8]), job["hosts"]
    faults = [
        unscheduled_corruption(r, f"c{host}") | {"chips": [f"h{host}w0"], "steps": [step]}
        for host in r.sample(range(hosts), r.randint(2, min(4, hosts - 3)))
    ]
    return Trial(job, policy, faults)


def draw_storm(r):
    """At least half of the hosts are wrong in one step."""
    job = draw_job(r, [(16, 1), (19, 1), (10, 2), (7, 3)]) | SMALL
    hosts, chips = job["hosts"], job["workers_per_host"]
    policy = {"on_named": r.choice(["continue", "repair"])} | r.choice([{}, {"replay_share": 1}])
    step, faults = r.choice([1, 4, 5, 8]), []
    for host in r.sample(range(hosts), r.randint(hosts // 2, hosts - 4)):
        fault = unscheduled_corruption(r, f"c{host}")
        fault |= {"output": r.choice(SELF_CHECKED), "steps": [step]}
        faults.append(fault | {"chips": [f"h{host}w{w}" for w in range(chips)]})
    return Trial(job, policy, faults)


def lost_with_a_peer(injection, run, trial, peers_lost):
    """A limit in docs/limits.md: a fault that only peers can show, in a step that is redone."""
    step, chip = injection["step"], injection["chip"]
    others = [line for line in run.tainting if line["step"] == step and line["chip"] != chip]
    redone = step > run.ancestry(max(run.attempts), STEPS).get(injection["attempt"], 0)
    in_a_copy = injection["output"] == "reduced_grad"
    return peers_lost and redone and (in_a_copy or others or not trial.has_self_check)


def hidden_by_its_checksum(injection, run, trial, _peers_lost):
    """Another: with no self-check, a wrong update hides behind a wrong checksum of a wrong sum."""
    step = [line for line in run.injected if point(line) == point(injection)]
    misread = any(i["chip"] == injection["chip"] and i.get("buffer") == "checksum" for i in step)
    spoiled = any(i in run.tainting and i["output"] not in UPDATE for i in step)
    return not trial.has_self_check and injection["output"] in UPDATE and misread and spoiled


def check(folder, courier, seed, r, trial, limits=(lost_with_a_peer,)):
    """Runs a trial. Each faulty chip must be named, unless one of `limits` excuses each fault."""
    with hang_limit():
        run_and_check(folder, courier, seed, r, trial, limits)


def run_and_check(folder, courier, seed, r, trial, limits):
    # The stand-in's chips are told apart by their run's name, and all tests share one service.
    name, folder = uuid.uuid4().hex, folder / str(seed)
    delays = sorted(r.randrange(r.choice([10, 60, 300])) for _ in range(r.choice([0, 1, 1, 2, 3])))
    faulty = {chip for fault in trial.faults for chip in fault["chips"]}
    fix_key(folder / "run", seed)
    with losing_peers(delays, spared=faulty) as watch:
        keys = trial.job | trial.policy | {"id": name, "folder": str(folder / "run")}
        record = train(keys, folder / "spools", trial.faults, seed, watch=watch)
    courier.ship(folder / "spools", in_all_s=10)
    history = [line | {"t": 0} for line in record.lines]
    for query in "verdicts", "newest_clean":
        history.append(courier.ask(query, name, final=True))

    run = Run(history, name)
    assert list(run.safety()) == []
    due = {i["chip"] for i in run.tainting if not any(f(i, run, trial, delays) for f in limits)}
    assert [found for found in run.culprits_named() if found.split()[1] in due] == []
    # With no self-check, a wrong fingerprint looks like a wrong value.
    if trial.has_self_check or not any(line["output"] == "evidence" for line in run.injected):
        assert list(run.ends_clean()) == []
    assert record.of("finished")
    for end in record.of("finished"):
        assert run.taint(*point(end)) or end["sha256"] == fault_free_state(trial.job)


@pytest.mark.seeds(short="1-40", long="1-500")
def test_a_few_faulty_chips(tmp_path, courier, seed):
    r = random.Random(seed)
    check(tmp_path, courier, seed, r, draw_few_faults(r))


@pytest.mark.seeds(short="1-10", long="1-120")
def test_several_faulty_hosts_in_one_step(tmp_path, courier, seed):
    r = random.Random(seed)
    check(tmp_path, courier, seed, r, draw_crowded_step(r))


@pytest.mark.seeds(short="1-10", long="1-80")
def test_several_faults_in_the_sum_and_its_copies(tmp_path, courier, seed):
    r = random.Random(seed)
    trial = draw_crowded_step(r)
    for fault in trial.faults:
        output = r.choice(["reduced_grad"] * 4 + ["reduction_sum"])
        fault.update(output=output, steps=[4], during=["train"])
    check(tmp_path, courier, seed, r, trial)


@pytest.mark.seeds(short="1-10", long="1-120")
def test_faulty_chips_that_also_get_a_checksum_wrong(tmp_path, courier, seed):
    r = random.Random(seed)
    trial = draw_few_faults(r)
    for fault in list(trial.faults):
        fault["output"] = r.choice(LATE)
        again = r.choice(["correct", "identical", "different"])
        misread = {"id": fault["id"] + "+", "output": "any", "buffer": "checksum", "op": "flip"}
        trial.faults.append(fault | misread | {"on_recompute": again})
    check(tmp_path, courier, seed, r, trial, limits=(lost_with_a_peer, hidden_by_its_checksum))


@pytest.fixture
def overflows(monkeypatch):
    """Leaves so little room that a step's claims go in batches. Lists those that overflowed."""
    overflowed, gather = [], witnesses.WitnessPool._gather_claims

    def gather_in_little_room(self, mine, room=None):
        mine = list(mine)
        whole = gather(self, mine, room or 1)
        # The claims about one rank must still fit, as they always do.
        if room or len({claim.work.rank for claim in whole.claims}) < 2:
            return whole
        batch = gather(self, mine, SMALL_BATCH_BYTES / witnesses.MAX_MERGED_BYTES)
        overflowed.extend(batch.note[:1])
        return batch

    monkeypatch.setattr(witnesses.WitnessPool, "_gather_claims", gather_in_little_room)
    return overflowed


@pytest.mark.seeds(short="1-3", long="1-60")
def test_a_storm_whose_claims_take_several_batches(tmp_path, courier, overflows, seeds):
    """Every such chip raises its own alarm, so none may go unnamed."""
    for seed in seeds:
        print("seed", seed)
        r = random.Random(seed)
        check(tmp_path, courier, seed, r, draw_storm(r), limits=())
        courier.drop_the_rest()
    assert overflows
