"""A replay matches nothing that rests on the chip's word alone, and gets the set-up's results."""

import os
import warnings

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer

from replayaudit.torch.history import logged_weights, set_up
from replayaudit.torch.internals import local
from replayaudit.torch.lookback.posing import pose
from tests.torch.logged_jobs import findings, replay
from tests.torch.small_jobs import DDP, NOW, flip, mlp, run

TYPES = torch.bfloat16, torch.float16, torch.float32, torch.float64


def bytes_of(tensor):
    return tensor.view(torch.uint8).numpy()


@pytest.mark.parametrize("source", TYPES)
def test_the_hosts_cast_has_pytorchs_bits(source):
    every_half = torch.arange(-(1 << 15), 1 << 15, dtype=torch.int32) << 16
    ties = torch.cat([every_half + low for low in (0, 1, 0xFFF, 0x1000, 0x3000, 0x7FFF, 0x8000)])
    values = ties.view(torch.float32)[~ties.view(torch.float32).isnan()].to(source)
    for target in TYPES:
        cast = logged_weights._cast(bytes_of(values), source, target)
        assert np.array_equal(cast, bytes_of(values.to(target))), target


def spoil_copies(spoil):
    """In step 3, h1 gives `spoil` the target and the source of each copy. Keep what it returns."""
    real = torch.library.get_kernel("aten::copy_", "CPU")

    def copy(keys, target, source, *rest):
        source = source if torch.is_tensor(source) else torch.from_numpy(np.array(source))
        real.call_boxed(keys, target, source, *rest)
        if NOW["step"] == 3 and os.environ["REPLAYAUDIT_HOST"] == "h1":
            with torch._C._DisableTorchDispatch():
                spoil(target, source)
        return target

    library = torch.library.Library("aten", "IMPL")
    with warnings.catch_warnings(action="ignore"):
        library.impl("copy_", copy, "CPU", with_keyset=True)
    return library


def miscasting_job(me):
    """It gets the cast of one value wrong whenever it meets it."""
    model, narrow = mlp(), MixedPrecisionPolicy(torch.bfloat16, torch.float32)
    fully_shard(model, mesh=init_device_mesh("cpu", (me.size,)), mp_policy=narrow)
    shard = local(model[2].weight).detach()

    def miscast(target, source):
        if (target.dtype, source.dtype) == (torch.bfloat16, torch.float32):
            hit = (source == shard[0, 5]).expand(target.shape)
            target.data.view(torch.int16).bitwise_xor_(hit.short() << 7)
            NOW["strikes"] += int(hit.any())

    _library = spoil_copies(miscast)
    me.train(model, count=4)


def sharded_optimizers_job(me):
    """It errs as DDP copies a summed gradient that only it will use."""
    model = DDP(mlp())
    optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.SGD, lr=0.1)
    own = optimizer.optim.param_groups[0]["params"][0]
    _library = spoil_copies(lambda target, _: target is own.grad and flip(target))
    me.train(model, count=4, optimizers=[optimizer])


@pytest.mark.parametrize("script", [miscasting_job, sharded_optimizers_job])
def test_an_error_that_all_replicas_take_on_is_not_cleared(tmp_path, script):
    ending = run(tmp_path, script, replay_log=True, replay_share=1e-9)
    assert (ending.error, ending.strikes > 0) == ("", True)
    found = findings(replay(tmp_path, stretches=[(1, 0, 4)], script=script))
    assert [step for step, each in found.items() if each == "matches"] == [1, 2, 4]


def job_that_broadcasts_a_weight(me):
    set_up.record()
    dist.broadcast(weight := torch.ones(3, 2), 0)
    assert set_up.packed() and weight.untyped_storage().resizable()


def test_recording_leaves_a_tensor_as_it_was(tmp_path):
    """Once NumPy has shared its memory, the audit cannot hold it, nor FSDP2 free it."""
    assert not run(tmp_path, job_that_broadcasts_a_weight, ranks=2).error


def job_with_a_set_up(me, root, garbles=False):
    """Its gradient depends on what the ranks draw and tell each other as they start."""
    if not pose():
        set_up.record()  # as the import does, which a forked process has behind it
    drawn = torch.tensor([1.5 + os.urandom(1)[0]])
    shared = [{"scale": drawn.item()} if me.rank == root else None]
    dist.broadcast_object_list(shared, root)
    dist.all_gather_object(names := [None] * me.size, "h" * (me.rank + 1))
    dist.all_reduce(drawn)
    if garbles and me.rank == 1 and not pose():
        set_up._recorded[-1] = set_up._recorded[-1]._replace(data="AACAPw==")
    scale, model = shared[0]["scale"] * len("".join(names)) / drawn.item(), DDP(mlp())
    me.train(model, lambda rows: (model(rows).square().mean() * scale).backward(), count=3)


@pytest.mark.parametrize("root", [0, 1])
def test_a_replayer_gets_what_the_set_up_got_from_other_ranks(tmp_path, root):
    assert not run(tmp_path, job_with_a_set_up, root, replay_log=True).error
    results = replay(tmp_path, root, stretches=[(1, 0, 3)], script=job_with_a_set_up)
    assert findings(results) == dict.fromkeys((1, 2, 3), "matches")


def test_nothing_is_replayed_if_the_chip_got_another_result_than_its_peers(tmp_path):
    assert not run(tmp_path, job_with_a_set_up, 0, True, replay_log=True).error
    results = replay(tmp_path, 0, stretches=[(1, 0, 3)], script=job_with_a_set_up)
    assert "got other results from the allreduce" in findings(results)[None]
