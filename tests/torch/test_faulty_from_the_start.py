"""A host that is faulty in a job's first step is named or suspected. The script is not blamed."""

import os

import pytest
import torch
from torch.distributed.fsdp import fully_shard

from tests.torch.small_jobs import DDP, NOW, mlp, run

_libraries = []


def loses_a_part_of_gathered_weights(me, since):
    """On rank 1, the copy out of FSDP2's all-gather delivers zeros in place of rank 0's part."""

    def kernel(keys, *args, out, **options):
        real.call_boxed(keys, *args, out=out, **options)
        if me.rank == 1 and NOW["step"] >= since:
            max(out, key=torch.numel).data[0].zero_()

    real = torch.library.get_kernel("aten::split_with_sizes_copy.out", "CPU")
    _libraries.append(library := torch.library.Library("aten", "IMPL"))
    library.impl("split_with_sizes_copy.out", kernel, "CPU", with_keyset=True, allow_override=True)
    model = mlp()
    for each in *model[::2], model:
        fully_shard(each)
    me.train(model, count=4, replay_share=1)


@pytest.mark.filterwarnings("ignore:.*overrid")
@pytest.mark.parametrize("since", [1, 3])
def test_a_host_whose_copies_deliver_nothing_is_named(tmp_path, since):
    got = run(tmp_path, loses_a_part_of_gathered_weights, since)
    assert (got.named, list(got.states)) == ({"h1"}, list(range(1, since)))


def has_a_wrong_table(me, ranks_per_host):
    """Host h1 got it wrong before the audit began, so every call is right on its inputs."""
    os.environ["REPLAYAUDIT_HOST"] = host = f"h{me.rank // ranks_per_host}"
    model, table = DDP(mlp()), torch.full((32,), 1.5 if host == "h1" else 1.0)
    me.train(model, lambda rows: (model(rows) * table).square().mean().backward(), count=2)


@pytest.mark.parametrize("ranks_per_host", [1, 2])
def test_a_host_that_alone_differs_in_step_1_is_the_suspect(tmp_path, ranks_per_host):
    got = run(tmp_path, has_a_wrong_table, ranks_per_host, ranks=3 * ranks_per_host)
    assert (got.suspects, got.listed_suspects, got.named) == ({"h1"}, {"h1"}, set())
    assert not got.states and "reruns=False" not in got.error
