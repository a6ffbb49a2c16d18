"""Counts what a sample and a restart's first step make all ranks wait for.

In a large job a round of the tree takes a good part of a second, and a collective longer.
"""

import json
import threading
from collections import Counter, defaultdict

import pytest
import torch
import torch.distributed as dist
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks
from torch.distributed.device_mesh import init_device_mesh

from replayaudit.group.side_channel import SideChannel
from tests.torch.small_jobs import DDP, NOW, batch, flip, mlp, override, run
from tests.torch.test_whole_updates import sharded

WAYS = {
    "plain": {},
    "views": {"gradient_as_bucket_view": True},
    "unused": {"find_unused_parameters": True},
    "unused views": {"gradient_as_bucket_view": True, "find_unused_parameters": True},
    "hook": {},
    "hook and views": {"gradient_as_bucket_view": True},
    "fsdp": None,
}
#: The last step before the restart, and that of the job.
RESTART, END = 4, 20


def job(me, way, count, notes=None, set_to_none=True, bucket_cap_mb=25):
    counts, take_round = defaultdict(Counter), SideChannel.take_round
    if way == "fsdp":
        model = sharded(mlp())
    else:
        model = DDP(mlp(), bucket_cap_mb=bucket_cap_mb, **WAYS[way])
    if "hook" in way:
        model.register_comm_hook(None, default_hooks.bf16_compress_hook)

    def counted(*args, **kwargs):
        counts[NOW["step"]]["rounds"] += threading.current_thread() is threading.main_thread()
        return take_round(*args, **kwargs)

    def gradient(rows):
        torch.nn.functional.mse_loss(model(rows), rows).backward()

    SideChannel.take_round = counted
    # A rerun would put back a count that the function itself keeps.
    override("aten::mse_loss", lambda *_: counts[NOW["step"]].update(passes=1))
    optimizer = torch.optim.AdamW(model.parameters(), foreach=False)
    collectives = dist.group.WORLD._get_sequence_number_for_group
    for rows in me.steps(model, optimizer, count):
        before = collectives()
        me.gradient(gradient, rows)
        optimizer.step()
        optimizer.zero_grad(set_to_none)
        counts[NOW["step"]]["collectives"] = collectives() - before
    if notes and me.rank == 0:
        notes.write_text(json.dumps(counts))


def restarted(root, way, end=END, **how):
    """The counts of each step after a restart. The job must keep the unaudited one's bits."""
    options = {"checkpoint_every": 100, "replay_share": 1 / 8, "replay_log": False}
    notes, more = root / "counts.json", how.values()
    first, second = (run(root, job, way, n, notes, *more, **options) for n in (RESTART, end))
    assert (first.error, second.error, min(second.states)) == ("", "", RESTART + 1)
    oracle = run(root, job, way, end, None, *more, audited=False)
    assert first.states | second.states == oracle.states
    return {int(step): each for step, each in json.loads(notes.read_text()).items()}


@pytest.mark.parametrize("set_to_none", [True, False], ids=["dropped", "zeroed"])
@pytest.mark.parametrize("way", [each for each in WAYS if each != "fsdp"])
def test_a_restarts_first_step_has_no_pass_but_its_samples(tmp_path, way, set_to_none):
    how = {"set_to_none": set_to_none, "bucket_cap_mb": 0.004}
    assert restarted(tmp_path, way, RESTART + 2, **how)[RESTART + 1]["passes"] == 2


@pytest.mark.parametrize(
    ("way", "first", "sampled"),
    [("plain", (11, 11), (6, 6)), ("hook", (13, 12), (6, 7)), ("fsdp", (12, 10), (7, 8))],
)
def test_samples_and_first_steps_take_few_rounds_and_collectives(tmp_path, way, first, sampled):
    counts = restarted(tmp_path, way)
    step = next(at for at in range(RESTART + 3, END) if counts[at]["passes"] == 2)
    for at, (rounds, collectives) in (RESTART + 1, first), (step, sampled):
        assert 0 < counts[at]["rounds"] <= rounds and 0 < counts[at]["collectives"] <= collectives
    assert counts[RESTART + 2]["rounds"] <= 4 and counts[step + 1]["rounds"] <= 2


def with_a_wrong_sum_in_replays(me):
    """Each of two replicas adds up its activations over two ranks."""
    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("dp", "tp"))
    model = DDP(mlp(), process_group=mesh["dp"].get_group())
    optimizer, group = torch.optim.SGD(model.parameters(), 0.1), mesh["tp"].get_group()

    def strike(tensors, *_):
        if (me.rank, NOW["step"]) == (1, 3) and me.audit.replaying and tensors[0].shape == (8, 32):
            flip(tensors[0], 4)

    def gradient(rows):
        dist.all_reduce(total := rows * 2, group=group)
        model(total).square().mean().backward()

    override("c10d::allreduce_", strike)
    for _ in me.steps(model, optimizer, 4):
        me.gradient(gradient, batch(NOW["step"], me.rank // 2))
        optimizer.step()
        optimizer.zero_grad()


def test_a_sample_sees_a_wrong_sum_in_its_replay_though_that_has_no_twin(tmp_path):
    got = run(tmp_path, with_a_wrong_sum_in_replays, ranks=4, replay_share=1)
    assert got.strikes and got.error and (max(got.states), got.named) == (2, set())
