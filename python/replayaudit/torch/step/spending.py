"""Keeps a job to its budget: times some of its steps, agrees on a plan, and draws each step's kind.

What a step sheds follows from the plan, the run's secret and the facts that all ranks agree on. A
rank's clock reaches the plan only through a review, whose result is the same on every rank, and
which cannot go under the floor whatever the clocks say.
"""

import json
import logging
import math
import statistics
import sys
from collections import deque
from typing import Any

import torch

from replayaudit.digest import draw
from replayaudit.evidence_pb2 import Budget
from replayaudit.group.world import World
from replayaudit.record import notes
from replayaudit.torch import clocks
from replayaudit.torch.screen import budget
from replayaudit.torch.screen.budget import Costs, Plan, Reach
from replayaudit.torch.screen.coverage import Coverages
from replayaudit.torch.screen.levels import Level, Shed
from replayaudit.torch.settings import TorchSettings

#: The ranks review the plan once in so many steps.
REVIEW_STEPS = 100
#: A start's first steps compile and fill caches, and are not timed.
WARM_UP_STEPS = 20
#: A cost is the median of this rank's newest timings, once it has enough of them.
_KEPT, ENOUGH = 9, 3
#: By this step of a start, the checks have learned what is recomputed.
_LEARNED = 3
#: A clock that is wrong counts as this at most, in the job's own steps.
_MOST_FOR_A_PART, _MOST_FOR_A_SAMPLE = 4.0, 50.0
OVER_BUDGET = (
    "replayaudit: the audit costs %.1f%%, more than its budget of %.3g%%. It sheds no more, as it "
    "needs checksums in %d%% of the steps to name a chip that seldom errs"
)

log = logging.getLogger("replayaudit")


class Spending:
    """All ranks make the same calls, in the same order. A verifier makes none."""

    def __init__(
        self,
        world: World,
        settings: TorchSettings,
        level: Level,
        coverages: Coverages,
        device: torch.device,
    ) -> None:
        self._world, self._settings, self._level = world, settings, level
        self._coverages, self._device = coverages, device
        self._secret, self._steps, self._has_warned = world.folder.secret(), 0, False
        #: What the newest step went by, and what the last review chose.
        self.plan = self._reviewed = Plan()
        kept, self._run = world.lineage.budget, draw(world.key, "budget") % 2**32
        is_own = kept.run == self._run and len(kept.costs) == len(Costs._fields)
        self._since = kept.since if is_own else world.lineage.step
        #: This rank's timings. Those from before a restart count until newer ones outvote them.
        known = [Costs(*kept.costs)] if is_own and kept.cost else []
        self._timings = deque(known * ENOUGH, _KEPT)
        self._samples = deque([each.sample for each in known if each.sample], _KEPT)
        self._lengths_s, self._began_s = deque[float](maxlen=_KEPT), 0.0
        self._running: clocks.Stopwatch | None = None
        self._unread = deque[clocks.Stopwatch](maxlen=_KEPT)
        self._was_sampled = False
        self._reaches: list[Reach] = []
        #: Rank 0 looks now, and beside training after each review.
        self._wary_until_step = -1
        if world.rank == 0:
            self._look_for_suspects()

    @property
    def needs_ends(self) -> bool:
        """Whether it needs to know which results could be shed."""
        return bool(self._running) or Shed.RESULTS in self.plan.hashes

    def begin(self, step: int, sampled: bool) -> Shed:
        """Returns what the step leaves out. It is timed from here to the next one's beginning."""
        self._end_timing()
        self.plan = self._plan_for(step)
        self._steps, lot = self._steps + 1, budget.lot_of(self._secret, step)
        if lot < budget.TIMED_PERCENT and self._steps > WARM_UP_STEPS and not sampled:
            self._running = clocks.Stopwatch(self._device)
        return Shed.NOTHING if sampled else self.plan.shed(lot)

    def end(self, step: int, sampled: bool) -> Plan:
        """Call it once the step's coverage is counted. Returns the plan for the next."""
        self._was_sampled = sampled
        if self._steps >= _LEARNED:
            self._reaches.append(self._coverages.reach)
            resumes = self._steps == _LEARNED and self._world.lineage.budget.cost
            if resumes or step % REVIEW_STEPS == 0:
                self._review(step)
        return self._plan_for(step + 1)

    def close(self) -> None:
        if self._running:
            self._running.stop()
        self._running = None

    def _plan_for(self, step: int) -> Plan:
        """No step waits for a review to get every check."""
        is_new = step <= self._since + budget.FULL_STEPS
        is_wary = is_new or self._world.has_suspect(step) or self._coverages.short
        return Plan() if is_wary else self._reviewed

    def _end_timing(self) -> None:
        now_s = clocks.wall_s()
        length_s, self._began_s = now_s - self._began_s, now_s
        if self._running and not self._was_sampled:
            self._unread.append(self._running)
        self.close()
        if self._steps <= WARM_UP_STEPS:
            return
        if not self._was_sampled:
            self._lengths_s.append(length_s)
        elif self._lengths_s and (usual_s := statistics.median(self._lengths_s)) > 0:
            # A sample more than doubles a step, so whole steps can time it.
            self._samples.append(_share(length_s / usual_s - 1, _MOST_FOR_A_SAMPLE))

    def _own_costs(self) -> Costs | None:
        while self._unread and (seconds := self._unread[0].read()):
            self._unread.popleft()
            parts: Any = seconds
            if 0 < (job_s := seconds["job"]) < math.inf:
                self._timings.append(Costs(*(_share(parts[e] / job_s) for e in Costs._fields)))
        if len(self._timings) < ENOUGH:
            return None
        costs = Costs(*map(statistics.median, zip(*self._timings, strict=True)))
        return costs._replace(sample=statistics.median(self._samples or [1.0]))

    def _review(self, step: int) -> None:
        world, settings, own = self._world, self._settings, self._own_costs()
        reach, self._reaches = Reach.mean(self._reaches), []
        level, limit, least = self._level, settings.budget or 0, settings.min_check_share
        keeps_all = settings.budget is None or level.everything or not level.checksums
        keeps_all |= step <= self._wary_until_step
        if world.rank == 0:
            notes.put(self, self._look_for_suspects, "the budget may miss a suspect")
        floor = reach.floor() if least is None else math.ceil(round(100 * least, 6))
        mine = {
            "sum": [bool(own), *(own or Costs())],
            "max": [keeps_all, limit, floor, settings.replay_share],
            # Ranks wait for each other at the tally, as they would have at the next collective.
            # The last to come waits only for the audit.
            "min": [own.rest if own else math.inf, *reach],
        }
        found = json.loads(world.side_channel.all_reduce(json.dumps(mine).encode(), _merged))
        (ranks, *totals), reach = found["sum"], Reach(*found["min"][1:])
        keeps_all, limit, floor, sample_share = found["max"]
        timed = Costs(*(round(each / max(1, ranks), 5) for each in totals))
        costs = timed = timed._replace(rest=min(timed.rest, round(found["min"][0], 5)))
        if sample_share:  # It is the operator's, and is not shed.
            costs = costs._replace(rest=costs.rest + costs.sample * sample_share, sample=0)
        is_free = ranks and not keeps_all
        self._reviewed = budget.plan_for(costs, limit, floor) if is_free else Plan()
        self._tell(step, costs, timed, reach, limit)

    def _look_for_suspects(self) -> None:
        """Finds those from before this start. What cannot be read may list one."""
        world = self._world
        try:
            until = world.folder.suspected_until() | dict.fromkeys(world.lone_suspects, sys.maxsize)
            chips = world.roster.chips if until else ()
            self._wary_until_step = max((until.get(each.host, -1) for each in chips), default=-1)
        except (OSError, ValueError) as error:
            log.warning("replayaudit: no check is shed, as the suspects are unknown: %s", error)
            self._wary_until_step = sys.maxsize

    def _tell(self, step: int, costs: Costs, timed: Costs, reach: Reach, limit: float) -> None:
        """Puts the plan in the lineage, for the service and for a restart."""
        plan, world = self._plan_for(step + 1), self._world
        told = Budget(
            share=plan.percent / 100,
            odds=round(reach.odds(plan.percent), 4),
            cannot_name=self._coverages.cannot_name,
            cost=round(plan.cost(costs), 4),
            limit=limit,
            costs=timed,
            run=self._run,
            since=self._since,
        )
        world.lineage.budget.CopyFrom(told)
        if plan != Plan() and told.cost > limit and world.rank == 0 and not self._has_warned:
            self._has_warned = True
            log.warning(OVER_BUDGET, 100 * told.cost, 100 * limit, plan.percent)


def _share(share: float, most: float = _MOST_FOR_A_PART) -> float:
    """It stays in range whatever a clock has read, even if that is no number."""
    return min(share, most) if share > 0 else 0.0


def _merged(items: list[bytes]) -> bytes:
    """Each list goes by its name: what is summed, and of what the largest or the least counts."""
    ways: dict[str, Any] = {"sum": sum, "max": max, "min": min}
    votes = list(map(json.loads, items))
    columns = {name: zip(*(each[name] for each in votes), strict=True) for name in ways}
    return json.dumps({name: list(map(ways[name], columns[name])) for name in ways}).encode()
