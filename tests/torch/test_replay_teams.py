"""Under tensor, pipeline and expert parallelism, a team of replayers repeats a whole replica."""

import os
import shutil

import pytest
import torch
import torch.distributed as dist
from torch import nn

from replayaudit.standin.config import Config
from replayaudit.standin.llama_job import LlamaJob
from tests.torch.logged_jobs import findings, replay, spoil
from tests.torch.small_jobs import DDP, NOW, run

STEPS = 4
ALL_MATCH = dict.fromkeys(range(1, STEPS + 1), "matches")


def llama(me, parallel, faults=()):
    spoil(faults)
    model = "moe" if parallel == "ep" else "dense"
    job = LlamaJob(Config(workload="llama", hosts=me.size, parallel=parallel, model=model))
    for _ in me.steps(job.model, job.optimizer, STEPS, replay_log=True):
        me.gradient(job.gradient, *job.batches(NOW["step"]))
        job.update()


def pipelines(me, _, faults=()):
    """Two replicas of two stages under DDP, which talk through the default group."""
    spoil(faults)
    groups = [dist.new_group([stage, stage + 2]) for stage in (0, 1)]
    layers = nn.Linear(32, 32), nn.SiLU(), nn.Linear(32, 32)
    stage = nn.Sequential(*layers[me.rank % 2 :])  # so the error is only in what it sends back
    model = DDP(stage, process_group=groups[me.rank % 2])

    def gradient(rows):
        dist.send((out := model(rows)).detach(), me.rank + 1)
        dist.recv(back := torch.empty_like(out), me.rank + 1)
        out.backward(back)

    def last_gradient(rows):
        dist.recv(hidden := torch.empty_like(rows), me.rank - 1)
        (model(hidden.requires_grad_()) - rows).square().mean().backward()
        dist.send(hidden.grad, me.rank - 1)

    me.train(model, last_gradient if me.rank % 2 else gradient, STEPS, replay_log=True)


def replayed(root, script, parallel, ranks, hosts, faults=(("nobody", "aten::silu_backward", 1),)):
    options = {"ranks": ranks, "stretches": [(1, 0, STEPS)], "hosts": hosts, "script": script}
    return replay(root, parallel, faults, **options)


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    root = tmp_path_factory.mktemp("pipelines")
    assert not run(root, pipelines, "", [("h1", "aten::silu_backward", 3)], ranks=4).error
    return root


@pytest.fixture
def faulty(trained, tmp_path):
    return shutil.copytree(trained / "run", tmp_path / "run", symlinks=True).parent


@pytest.mark.parametrize(("parallel", "ranks"), [("fsdp+tp", 4), ("tp", 2), ("pp", 2), ("ep", 2)])
def test_a_team_matches_all_but_the_step_with_an_unseen_error(tmp_path, parallel, ranks):
    ending = run(tmp_path, llama, parallel, [("h1", "aten::silu_backward", 3)], ranks=ranks)
    assert not ending.error and ending.strikes
    found = findings(replayed(tmp_path, llama, parallel, ranks, ["s0", "s1"]))
    # With one replica there is no other to be the control.
    assert found == ALL_MATCH | {3: "differs" if ranks == 4 else "unrepeated"}


def test_an_error_that_reaches_only_a_partners_gradients_differs(faulty):
    results = replayed(faulty, pipelines, "", 4, ["s0", "s1", "left over"])
    assert findings(results) == ALL_MATCH | {3: "differs"}
    teams = {(r["replayer"]["host"], *(each["host"] for each in r["partners"])) for r in results}
    assert teams == {("s1", "s0")}
    assert all(each["partnerHosts"] == ["h0"] for each in results)


def test_a_team_with_a_faulty_partner_matches_no_step(faulty):
    results = replayed(faulty, pipelines, "", 4, ["s0", "s1"], [("s0", "aten::silu_backward", 1)])
    assert findings(results) == dict.fromkeys(ALL_MATCH, "unrepeated")


def test_a_team_gives_no_step_after_a_cut_in_a_partners_log(faulty):
    [path] = faulty.glob("run/replay-log/rank-0/*")
    os.truncate(path, path.stat().st_size - 1)
    found = findings(replayed(faulty, pipelines, "", 4, ["s0", "s1"]))
    assert found == ALL_MATCH | {3: "differs", 4: "rank 0's log is cut or damaged at step 4"}


@pytest.mark.parametrize(
    ("hosts", "problem"),
    [(["s0"], "a replica of this job has 2 ranks"), (["h1", "s0"], "h1 is the host in doubt")],
)
def test_replayers_that_make_no_sound_team_replay_nothing(faulty, hosts, problem):
    [(step, said)] = findings(replayed(faulty, pipelines, "", 4, hosts)).items()
    assert step is None and problem in said
