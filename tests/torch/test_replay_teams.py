"""Under tensor, pipeline and expert parallelism, a team of replayers repeats a whole replica."""

import os
import shutil
from functools import partial

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.pipelining import PipelineStage, Schedule1F1B

from replayaudit.standin.config import Config
from replayaudit.standin.llama_job import LlamaJob
from replayaudit.torch.history.log_reader import STEP, BlockLog, Folder
from tests.support import like_nccl
from tests.support.open_bugs import StillOpenError, promise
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


def pipelines(me, _, faults=(), backend=None):
    """Two replicas of two stages under DDP, which talk through the default group."""
    spoil(faults)
    groups = [dist.new_group([stage, stage + 2], backend=backend) for stage in (0, 1)]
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


def batching_pipelines(me, _, faults=()):
    """The same on a backend like NCCL, with messages in batches."""
    like_nccl.replace_default_group(me.options["folder"].parent / "store")
    send = like_nccl.LikeNccl.send

    def only_in_a_batch(backend, *args):
        assert backend._batch is not None, "NCCL may deadlock on a single message"
        return send(backend, *args)

    def batched(operator, tensor, peer):
        for each in dist.batch_isend_irecv([dist.P2POp(operator, tensor, peer)]):
            each.wait()

    like_nccl.LikeNccl.send = only_in_a_batch
    dist.send, dist.recv = partial(batched, dist.isend), partial(batched, dist.irecv)
    pipelines(me, _, faults, backend="gloo")


def split_pairs(me, *_):
    """Two replicas, each of which sums its activations in a group from `split_group`."""
    pair = dist.split_group(split_ranks=[[0, 1], [2, 3]])
    groups = [dist.new_group([place, place + 2]) for place in (0, 1)]
    model = DDP(nn.Linear(32, 32), process_group=groups[me.rank % 2])

    def gradient(rows):
        dist.all_reduce((out := model(rows)).data, group=pair)
        out.square().mean().backward()

    me.train(model, gradient, STEPS, replay_log=True)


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


@pytest.mark.parametrize(
    "script", [pytest.param(batching_pipelines, marks=like_nccl.needed), split_pairs]
)
def test_a_team_has_real_groups_however_the_script_makes_and_uses_them(tmp_path, script):
    assert not run(tmp_path, script, "", ranks=4).error
    assert findings(replayed(tmp_path, script, "", 4, ["s0", "s1"])) == ALL_MATCH


def test_an_error_that_reaches_only_a_partners_gradients_differs(faulty):
    results = replayed(faulty, pipelines, "", 4, ["s0", "s1", "left over"])
    assert findings(results) == ALL_MATCH | {3: "differs"}
    teams = {(r["replayer"]["host"], *(each["host"] for each in r["partners"])) for r in results}
    assert teams == {("s1", "s0")}
    assert all(each["partnerHosts"] == ["h0"] for each in results)


def test_a_team_with_a_faulty_partner_matches_no_step(faulty):
    results = replayed(faulty, pipelines, "", 4, ["s0", "s1"], [("s0", "aten::silu_backward", 1)])
    assert findings(results) == dict.fromkeys(ALL_MATCH, "unrepeated")


def test_a_team_gives_no_step_after_damage_in_a_partners_log(faulty):
    [path] = faulty.glob("run/replay-log/rank-0/*.aside")
    key, launch = (faulty / "run/key").read_bytes(), path.name.rpartition("-")[0]
    block = BlockLog(Folder(path.parents[1]), key, launch, range(2))
    details = block.packed_details(0, block.first([0], 4, STEP)[0])
    path.write_bytes(path.read_bytes().replace(details, details[:-1] + bytes([details[-1] ^ 1])))
    found = findings(replayed(faulty, pipelines, "", 4, ["s0", "s1"]))
    assert found == ALL_MATCH | {3: "differs", 4: "rank 0's log is cut or damaged at step 4"}


def test_a_team_gives_no_step_after_a_cut_in_the_file_that_it_shares(faulty):
    [path] = faulty.glob("run/replay-log/rank-0/*.aside")
    key, launch = (faulty / "run/key").read_bytes(), path.name.rpartition("-")[0]
    block, data = BlockLog(Folder(path.parents[1]), key, launch, range(2)), path.read_bytes()
    details = [block.packed_details(r, block.first([r], 4, STEP)[0]) for r in range(2)]
    end, rank = max((data.rindex(each) + len(each), r) for r, each in enumerate(details))
    os.truncate(path, end - 1)
    found = findings(replayed(faulty, pipelines, "", 4, ["s0", "s1"]))
    assert found == ALL_MATCH | {3: "differs", 4: f"rank {rank}'s log is cut or damaged at step 4"}


@pytest.mark.parametrize(
    ("hosts", "problem"),
    [(["s0"], "a replica of this job has 2 ranks"), (["h1", "s0"], "h1 is the host in doubt")],
)
def test_replayers_that_make_no_sound_team_replay_nothing(faulty, hosts, problem):
    [(step, said)] = findings(replayed(faulty, pipelines, "", 4, hosts)).items()
    assert step is None and problem in said


def sharded_stages(me, stages):
    """Two wide blocks under FSDP2, with a stage for each or for both."""
    mesh = init_device_mesh("cpu", (stages, me.size // stages), mesh_dim_names=("stage", "shard"))
    place, blocks = mesh["stage"].get_local_rank(), range(2 // stages)
    model = nn.Sequential(
        *(nn.Sequential(nn.Linear(32, 8192), nn.SiLU(), nn.Linear(8192, 32)) for _ in blocks)
    )
    for each in (*model, model):
        fully_shard(each, mesh=mesh["shard"])
    if stages == 1:
        return me.train(model, count=STEPS, replay_log=True)
    like, group = torch.empty(4, 32, requires_grad=True), mesh["stage"].get_group()
    inputs = like if place else like.detach()
    stage = PipelineStage(model, place, stages, torch.device("cpu"), inputs, like, group=group)
    schedule = Schedule1F1B(stage, 2, loss_fn=nn.functional.mse_loss)

    def gradient(rows):
        schedule.step(target=rows) if place else schedule.step(rows)

    me.train(model, gradient, STEPS, replay_log=True)


@pytest.mark.slow
@pytest.mark.xfail(raises=StillOpenError, strict=True, reason="Its sums look like activations.")
def test_a_pipeline_logs_no_more_of_its_gradients(tmp_path):
    sizes = []
    for stages in 1, 2:
        ending = run(tmp_path / str(stages), sharded_stages, stages, ranks=4)
        files = filter(os.path.isfile, ending.folder.glob("replay-log/**/*"))
        sizes.append(sum(map(os.path.getsize, files)))
        assert sizes[-1] and not ending.error
    promise(sizes[1] < 1.2 * sizes[0])
