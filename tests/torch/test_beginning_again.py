"""Workers that restart under `supervise`'s order to begin again do not begin yet again."""

import os

from tests.torch.small_jobs import DDP, mlp, run


def plain_job(me, count):
    me.train(DDP(mlp()), count=count)


def ordered_to_begin_again(me, count):
    os.environ.update(REPLAYAUDIT_RESUME="from-scratch", REPLAYAUDIT_DISCARDED="1")
    os.environ["REPLAYAUDIT_OFFERED"] = ""
    plain_job(me, count)


def test_an_order_to_begin_again_lapses_once_the_new_training_has_saved(tmp_path):
    run(tmp_path, plain_job, 6, ranks=2)
    for count, steps in (1, [1]), (2, [1, 2]), (4, [3, 4]):
        assert list(run(tmp_path, ordered_to_begin_again, count, ranks=2).states) == steps
