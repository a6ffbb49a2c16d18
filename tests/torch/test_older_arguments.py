"""An older step log lists a setting as the start had it, even if the script changed it later."""

import torch

from replayaudit.torch.replay.arguments import Arguments, Plan


def test_only_a_log_that_drops_changed_settings_refuses_a_later_start_at_once():
    optimizer = torch.optim.SGD([torch.zeros(1, requires_grad=True)])
    plan = Plan(schedulers=[schedule := torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)])
    run = Arguments.of(plan, [optimizer])
    older = Arguments(run.words, run.length, run.schedule, run.options)
    schedule.gamma = 0.5
    mine = Arguments.of(plan, [optimizer])
    assert not older.sure_mismatch(mine, plan, is_new=False)
    assert "gamma" in older.sure_mismatch(mine, plan, is_new=True)
    assert "gamma" in run.sure_mismatch(mine, plan, is_new=False)
