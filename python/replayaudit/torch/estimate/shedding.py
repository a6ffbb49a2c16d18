"""Predicts what the budget would shed, from rehearsed steps that each leave out one more check."""

import contextlib
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import Any
from unittest.mock import patch

from replayaudit.torch.screen.budget import Costs, Reach, plan_for
from replayaudit.torch.screen.levels import Shed
from replayaudit.torch.step.spending import Spending

#: In the order of `Costs`.
SHEDS = Shed.GATHERS, Shed.GATHERS | Shed.RESULTS, Shed.GATHERS | Shed.RESULTS | Shed.PRODUCTS


@contextlib.contextmanager
def shedding_after(steps: int) -> Iterator[list[Reach]]:
    """Has the steps after so many shed each of `SHEDS` in turn. Gives each step's reach."""
    sheds, reaches = dict(enumerate(SHEDS, steps + 1)), []

    def begin(spending: Spending, step: int, _sampled: bool) -> Shed:
        reaches.append(spending._coverages.reach)
        return sheds.get(step, Shed.NOTHING)

    with patch.object(Spending, "begin", begin), patch.object(Spending, "needs_ends", True):
        yield reaches


def with_budget(
    steps: Sequence[Any], plain_s: float, reach: Reach, budget: float
) -> dict[str, float]:
    """`steps` are the counts of one with every check, and of any that follow it in `SHEDS`."""
    saved = (max(0, a["device_s"] - b["device_s"]) / plain_s for a, b in pairwise(steps))
    # A sample costs one more step.
    costs = Costs(steps[-1]["step_s"] / plain_s - 1, steps[0]["step_s"] / plain_s, *saved)
    plan = plan_for(costs, budget if steps[1:] else float("inf"), reach.floor())
    return {
        "sample_period": plan.sample_period,
        "share": plan.percent / 100,
        "odds": reach.odds(plan.percent),
        "with_budget": plan.cost(costs),
        **{f"of_{name}": cost for name, cost in costs._asdict().items()},
    }
