"""Errors that a chip always makes, and that a replay of a micro-batch would only repeat."""

import math

import pytest
import torch
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.tensor import DTensor
from torch.utils._python_dispatch import TorchDispatchMode

from tests.torch.small_jobs import NOW, Outside, mlp, override, run
from tests.torch.test_whole_updates import sharded

STEP = 3


def is_bad(me):
    return me.rank == 1 and NOW["step"] >= STEP


def double(tensor):
    with torch._C._DisableTorchDispatch():
        tensor.as_strided([1], [1]).mul_(2)
    NOW["strikes"] += 1


def wrong_copies(me, dtype):
    model, mesh, copied = mlp(), init_device_mesh("cpu", (me.size,)), Outside()
    fully_shard(model, mesh=mesh, mp_policy=MixedPrecisionPolicy(dtype, torch.float32))

    def note(targets, sources, *_):
        copied.update(first=targets[0], types=(targets[0].dtype, sources[0].dtype))

    def strike(_):
        first = copied.pop("first")
        if is_bad(me) and copied.pop("types") == (dtype, torch.float32):
            double(first)

    override("aten::_foreach_copy_", note, strike)
    me.train(model, lambda rows: model(rows).float().square().mean().backward(), replay_share=1)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float32], ids=["cast", "copy"])
def test_a_sample_replays_what_fsdp_makes_of_a_ranks_shards_to_gather_them(tmp_path, dtype):
    got = run(tmp_path, wrong_copies, dtype)
    assert (got.named, max(got.states)) == ({"h1"}, STEP - 1)


def wrong_accumulation(me):
    class Chip(TorchDispatchMode):
        def __torch_dispatch__(self, func, types, args=(), kwargs=None):
            if any(each is DTensor for each in types):
                return NotImplemented
            result = func(*args, **(kwargs or {}))
            if is_bad(me) and func is torch.ops.aten.add_.Tensor and result.shape == (11, 32):
                double(result)
            return result

    def gradient(rows):
        for each in rows.chunk(2):  # The second's shard of the sum is added to the first's.
            model(each).square().mean().backward()

    model = sharded(mlp())
    options = {"replay_share": 1, "inner_mode": lambda *_: Chip()}
    me.train(model, gradient, optimizers=[Signs(model.parameters())], **options)


def test_a_sample_replays_the_adding_up_of_a_ranks_shards_of_gradients(tmp_path):
    got = run(tmp_path, wrong_accumulation)
    assert (got.named, max(got.states)) == ({"h1"}, STEP - 1)


def spoil(result):
    with torch._C._DisableTorchDispatch():
        result.as_strided([1], [1]).fill_(math.nan)
    NOW["strikes"] += 1


class Signs(torch.optim.SGD):
    """It has a kernel that no stock optimizer has."""

    @torch.no_grad()
    def step(self):
        for weight in self.param_groups[0]["params"]:
            weight.sub_(weight.grad.tanh(), alpha=0.1)


def nan_from_the_update(me, how):
    kind, operator = (Signs, "tanh") if how == "own kernel" else (torch.optim.AdamW, "sqrt")
    override(f"aten::{operator}", after=lambda result: is_bad(me) and spoil(result))
    model = sharded(mlp())
    optimizer = kind(model.parameters())
    every = STEP if how == "saves" else 100
    for rows in me.steps(model, optimizer, 8, checkpoint_every=every):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        if how != "skips" or NOW["step"] <= STEP:
            optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize("how", ["goes on", "own kernel", "skips", "saves"])
def test_a_chip_that_always_gives_nan_in_a_sharded_update_is_named(tmp_path, how):
    got = run(tmp_path, nan_from_the_update, how)
    assert got.named == {"h1"} and max(got.states) <= STEP + 1
    assert got.recommended_if_doubtful < STEP


def diverging(me):
    model = sharded(mlp())
    optimizer = torch.optim.AdamW(model.parameters())
    for rows in me.steps(model, optimizer, 12, replay_share=1, checkpoint_keep=2):
        optimizer.param_groups[0]["lr"] = math.nan if NOW["step"] == 5 else 1e-3
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
    assert me.audit.lineage.last_passed_sample.step == 4


def test_a_healthy_job_that_diverges_blames_nobody_and_keeps_a_finite_checkpoint(tmp_path):
    got = run(tmp_path, diverging)
    assert (got.error, got.named, got.listed_suspects) == ("", set(), set())
    assert list(got.folder.glob("attempt-*-step-4"))
