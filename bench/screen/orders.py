"""Lets a benchmark order each kind of step that a long run has. `order` gives the newest order.

It must also run with the library of the commit that is compared with, so it imports late.
"""

import time

#: The lots that a step is given for these orders. Any other has every check, and is timed.
LOTS = {"checksums": 2, "no checksums": 99}


def only_on_order(order):
    """A sample comes at a secret step. Here only those that a start owes come unasked."""
    from replayaudit.manager import Manager
    from replayaudit.torch.replay.gradients import GradientAudit

    Manager.checkpoint_is_due = lambda *_: order() == "save"
    GradientAudit.is_due = lambda self, _: self._owed or order() == "sample"


def hurry_budget(options, order, frozen_s):
    """Has it choose in step `options.review`, and not after 1,000. Returns whether there is one."""
    try:
        from replayaudit.torch import clocks
        from replayaudit.torch.screen import budget
        from replayaudit.torch.step import spending
    except ImportError:
        return False
    budget.FULL_STEPS = spending.REVIEW_STEPS = options.review
    spending.WARM_UP_STEPS, spending.ENOUGH = options.warm, 1
    budget.lot_of = lambda *_: LOTS.get(order(), 0)
    clocks.wall_s = lambda: time.perf_counter() - frozen_s.value
    return True
