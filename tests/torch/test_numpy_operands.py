"""A product reads memory that is NumPy's too, which another thread could be writing."""

import numpy as np
import pytest
import torch

from tests.torch.small_jobs import DDP, NOW, flip, mlp, override, run


def always_errs_in_that_product(me):
    def err(result):
        if NOW["step"] >= 3 and me.rank == me.size - 1 and result.shape == (8, 24):
            flip(result, 22)

    override("aten::mm", after=err)
    fixed = torch.from_numpy(np.random.default_rng(0).random((32, 24), np.float32))
    model = DDP(mlp())
    me.train(model, lambda rows: (model(rows) @ fixed).square().mean().backward(), count=4)


@pytest.mark.parametrize(("ranks", "reruns", "named"), [(1, True, set()), (3, False, {"h2"})])
def test_a_checksum_that_keeps_failing_stops_the_step(tmp_path, ranks, reruns, named):
    got = run(tmp_path, always_errs_in_that_product, ranks=ranks, reruns=reruns)
    assert (list(got.states), got.named) == ([1, 2], named)
    assert "StoppedError" in got.error
