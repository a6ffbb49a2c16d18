"""A convicted call is saved with the job's precision, however the script has set that."""

import torch

from replayaudit.torch.replay import bundle
from tests.support.ranks import on_ranks
from tests.torch.small_jobs import DDP, NOW, flip, mlp, override, run


def wrong_product_with_tf32(me):
    def strike(result):
        if (me.rank, NOW["step"], NOW["strikes"]) == (1, 3, 0):
            flip(result, 22)

    torch.backends.cuda.matmul.fp32_precision = "tf32"
    override("aten::mm", after=strike)
    me.train(DDP(mlp()))


def reproduce(_rank, _coordinator, call, path):
    bundle.add_call(path, call, with_data=True)
    return bundle.reproduce(path, 1), torch.backends.cuda.matmul.fp32_precision


def test_a_job_that_sets_a_backends_own_precision_saves_its_convicted_call(tmp_path):
    ending = run(tmp_path, wrong_product_with_tf32)
    assert ending.error.startswith("StoppedError") and ending.named == {"h1"}
    [call] = ending.folder.glob("evidence/*.call")
    assert on_ranks(1, reproduce, call, tmp_path / "bundle.zip") == [(bundle.PASSED, "tf32")]
