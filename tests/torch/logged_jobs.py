"""Small jobs that keep a replay log, and replayers for them that need no command."""

import contextlib
import json
import os
import random
from functools import partial

import numpy as np
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard

from replayaudit.record.files import files_in, make_folder, read_file, write_file
from replayaudit.torch.history.log_reader import BlockLog, Folder, RankLog
from replayaudit.torch.internals import local
from replayaudit.torch.lookback.posing import pose
from tests.support.ranks import on_ranks
from tests.torch.small_jobs import DDP, NOW, Rank, flip, override


def job(me, parallel, steps, faults=(), twist=""):
    """Has dropout, a buffer, batches of two lengths and a count of rows that all ranks sum.

    `faults` are (host, operator, step). Each flips a lowest bit in that operator's results.
    """
    spoil(faults or [("nobody", "aten::tanh_backward", 0)], bit=0)  # A replayer has those kernels.
    layers = [
        nn.Linear(32, 301),
        nn.GELU(),
        nn.Dropout(0.2),
        nn.Linear(301, 33, bias=False),
        nn.BatchNorm1d(33),
    ]
    model = nn.Sequential(*layers)
    if twist == "compiled":
        model[1].compile(dynamic=False)
    if parallel == "ddp":
        model = DDP(model, gradient_as_bucket_view=twist == "views")
    else:
        shape = {"copy": 2, "shard": me.size // 2} if parallel == "hsdp" else {"shard": me.size}
        mesh = init_device_mesh("cpu", tuple(shape.values()), mesh_dim_names=tuple(shape))
        narrow = MixedPrecisionPolicy(torch.bfloat16, torch.float32, torch.float32)
        fully_shard(model[0], mesh=mesh, mp_policy=narrow)
        fully_shard(model, mesh=mesh)
    if twist == "spoils a sum" and me.rank == 1:
        next(model.parameters()).register_post_accumulate_grad_hook(_spoil_in_step_6)
    random.seed(0)  # so that two runs log the same bytes
    np.random.seed(0)
    noise = torch.Generator().manual_seed(me.rank)

    def gradient(parts):
        count = torch.tensor(float(sum(map(len, parts))))
        dist.all_reduce(count)
        for part in parts:
            holds = parallel == "ddp" and part is not parts[-1] and twist != "sums each"
            with model.no_sync() if holds else contextlib.nullcontext():
                loss = (model(part) - torch.rand(33, generator=noise)).tanh().sum() / count
                loss.backward()

    optimizer = torch.optim.AdamW(model.parameters())
    for rows in me.steps(model, optimizer, steps, checkpoint_every=4, replay_log=True):
        me.gradient(gradient, list(rows[(NOW["step"] + me.rank) % 2 :].split(4)))
        optimizer.step()
        optimizer.zero_grad(set_to_none=twist != "views")


def _spoil_in_step_6(weight):
    if NOW["step"] == 6:
        flip(local(weight.grad), bit=3 + NOW["strikes"])


def spoil(faults, bit=12):
    for host, operator, step in faults:
        _spoil(operator, step if host == os.environ["REPLAYAUDIT_HOST"] else None, bit)


def _spoil(operator, step, bit):
    """In a replayer the step is always 1."""
    override(operator, after=lambda result: NOW["step"] == step and flip(result, bit))


def reader_of(log, key, launch, rank, block=None):
    """By default that rank has files of its own."""
    return RankLog(BlockLog(Folder(log), key, launch, block or range(rank, rank + 1)), rank)


def replay(root, *args, rank=1, ranks=3, stretches=((1, 0, 8),), hosts=("s0",), script=job):
    """Starts a replayer on each host, and returns their results."""
    shared = order_replays(root / "run", rank, ranks, stretches)
    on_ranks(len(hosts), replayer, shared, hosts, script, args)
    return results_in(shared)


def look_back_on(framework_job, start, steps, replayers=1, folder=None, rank=1):
    """For a `framework_jobs.Job` that has trained. `start` starts it, given further variables."""
    [notes] = [folder / "logged"] if folder else framework_job.root.rglob("logged")
    shared = order_replays(notes.parent, rank, framework_job.ranks, [(1, 0, steps)])
    prepare, framework_job.ranks = framework_job.prepare, replayers
    framework_job.prepare = partial(_pose_and_prepare, prepare)
    start(REPLAYAUDIT_LOOK_BACK=str(shared), REPLAYAUDIT_HOST="s{rank}")
    return findings(results_in(shared))


def _pose_and_prepare(prepare):
    pose()
    return prepare and prepare()


def order_replays(folder, rank, ranks, stretches):
    """Makes the folder that the command would. Each stretch is (attempt, after, through)."""
    shared = folder.parent / f"board-{os.urandom(4).hex()}"
    for name in "todo", "taken", "results":
        make_folder(shared / name, parents=True)
    order = {"folder": str(folder), "chip": {"host": f"h{rank}"}, "rank": rank}
    order |= {"ranks": ranks, "attempt": max(stretches)[0]}
    write_file(shared / "order.json", json.dumps(order).encode())
    for place, stretch in enumerate(stretches):
        steps = dict(zip(("attempt", "after", "through"), stretch, strict=True))
        write_file(shared / "todo" / f"{place:04}", json.dumps({"steps": steps}).encode())
    return shared


def results_in(shared):
    lines = b"".join(map(read_file, files_in(shared / "results", "*.jsonl"))).splitlines()
    return sorted(map(json.loads, lines), key=lambda each: each.get("at", {}).get("step", 0))


def findings(results):
    """By step: "matches", "differs" while its control matches, "unrepeated", or the problem."""

    def finding(result):
        if "problem" in result:
            return result["problem"]
        if result["claimed"] == result["got"]:
            return result["comparedAllItLeft"] and "matches"
        assert result["loggedAllItRead"]
        controlled = result.get("controlClaimed", "") == result.get("controlGot")
        return "differs" if controlled else "unrepeated"

    return {each.get("at", {}).get("step"): finding(each) for each in results}


def replayer(index, _, shared, hosts, script, args):
    os.environ.update(REPLAYAUDIT_LOOK_BACK=str(shared), REPLAYAUDIT_HOST=hosts[index])
    os.environ.update(RANK=str(index), WORLD_SIZE=str(len(hosts)), GLOO_SOCKET_IFNAME="lo")
    pose()  # as the import of replayaudit.torch does, which a forked process has behind it
    torch.use_deterministic_algorithms(True)
    dist.init_process_group("gloo")
    options = {"run": "r", "folder": shared.parent / "run", "deadline_s": 60}
    with contextlib.suppress(SystemExit):
        script(Rank(dist.get_rank(), dist.get_world_size(), options, {}), *args)
        raise AssertionError("a replayer has trained")
