"""What ranks learn of a gradient after its early tally: above all, whether its sums were right.

The tally's thread sums that at once. It is acted on with the update's checks, so before the step is
committed or saved. The update has run by then. A wrong step therefore ends the job with no rescue,
and the restart goes back to the last checkpoint.
"""

import contextlib
import logging
import os
from concurrent.futures import Future
from dataclasses import dataclass, field

from torch import UntypedStorage

from replayaudit.evidence_pb2 import Grade
from replayaudit.replay.inquest import Finding, reasons_in
from replayaudit.torch.preflight import refuse
from replayaudit.torch.replay.disputes import CallInquest
from replayaudit.torch.replay.gradients import UNTOLD
from replayaudit.torch.replay.runner import exchange_failed
from replayaudit.torch.replay.unclear_sums import sum_unclear_again
from replayaudit.torch.screen.exchange import Exchange
from replayaudit.torch.screen.held import Recheck
from replayaudit.torch.screen.recorder import Recorder
from replayaudit.torch.step.leaving import PATIENCE_S
from replayaudit.torch.step.parts import Parts

UNANSWERED = "a message that is sent in the gradient or the update must arrive there"
UNDECIDED = (
    "step %d did more work than the step before, and only a rerun could tell whether %s is an "
    "error. So it is not saved. Start the job again: it will then wait for each tally"
)

log = logging.getLogger("replayaudit")


@dataclass(slots=True)
class Untold:
    """This rank's part of the tally that an update did not wait for."""

    exchange: Exchange
    #: Only if it has raised an alarm, and then with the memory that its calls may have misread.
    recorder: Recorder | None
    unsteady: set[UntypedStorage]
    changed: list[Recheck]
    #: Why the script may have to be refused.
    misuse: str
    #: The tally's sums, which its thread is making.
    told: Future[dict[str, int]] = field(init=False)
    #: Whether a case about it has gone to the service.
    is_recorded: bool = False
    _own: dict[str, int] = field(default_factory=dict)
    _pid: int = field(default_factory=os.getpid)

    def completed(self, fields: dict[str, int]) -> dict[str, int]:
        """This rank's fields, once its sums' checksums are compared. It is for the thread."""
        if (sums := self.exchange.sums).checksums.are_late:
            sums.compare_late_checksums()
        # Work after the early tally has had checksums, as in a job without reruns. So here too, a
        # recomputation that the script may have changed is no alarm.
        recorder = self.recorder
        self._own = fields | {
            "alarms": bool(recorder and recorder.alarm(guesses=False)),
            "guesses": bool(recorder),
            "inexact": self.exchange.has_inexact_sum(),
            "unclear": any(sums.checksums.unclear),
        }
        return self._own

    def has_news(self) -> bool:
        """It waits until all ranks have ended that gradient. Any thread may ask."""
        return any(value for name, value in self.told.result().items() if name != "logged")

    def may_be_wrong(self) -> bool:
        """Also if the ranks cannot tell any more. A rank may ask alone, and waits likewise."""
        with contextlib.suppress(Exception):  # A forked child has no such thread.
            sums = self.told.result(None if os.getpid() == self._pid else 0)
            doubts = "unclear", "outliers", "misuse", "unvoted"
            return _has_failed(sums) or any(sums[each] for each in doubts)
        return True

    def is_known_to_be_wrong(self) -> bool:
        """For a rank that is leaving the job alone."""
        with contextlib.suppress(Exception):
            return _has_failed(self.told.result(PATIENCE_S))
        return False

    def judge(self, parts: Parts) -> tuple[Grade, Exchange | None]:
        """Acts on that tally, and raises StoppedError if the step was wrong. All ranks call it.

        Returns the best grade that it may have, and its exchange if that has left anything out.
        """
        world, runner, exchange = parts.world, parts.runner, self.exchange
        sums = runner.without_unfinished(exchange, self.told.result())
        sums = runner.with_plans(exchange, sums)
        is_one_ranks = sums["rewritten"] == 1
        if sums["misuse"] or sums["unanswered"] or (sums["unvoted"] and not is_one_ranks):
            parts.writer.exports.doubt_update()
            refuse(world, UNANSWERED if sums["unanswered"] else self.misuse)
        has_changed = sums["changed"] or is_one_ranks
        if sums["unclear"] and not (sums["alarms"] or has_changed or exchange_failed(sums)):
            if (is_wrong := sum_unclear_again(world, exchange)) is None:
                self._give_up(parts, "unclear", "the rounding of a sum")
            sums["inexact"] = bool(is_wrong)
        signs = {"alarms": sums["alarms"] or has_changed, "exchange": exchange_failed(sums)}
        if reasons := reasons_in(signs):
            parts.writer.exports.doubt_update()
            finding = self._inquest(parts, reasons[0], bool(has_changed), bool(signs["exchange"]))
            self.is_recorded = True
            parts.response.to(finding, repairable=False)
        if 0 < 2 * sums["outliers"] <= world.group.size:  # Otherwise most gradients have grown.
            self._give_up(parts, "outliers", "a huge gradient")
        if self.recorder:
            log.warning(UNTOLD, world.chip.name, world.step, self.recorder.alarm())
        parts.coverages.missed_a_message |= bool(sums["misfit"])
        if sums["outliers"] or sums["infinite"] or sums["owed"] or sums["guesses"]:
            parts.gradients.owe_a_sample()
        grade = Grade.sampled if sums["unseen"] or sums["owed"] else Grade.clean
        return grade, exchange if exchange.left_out else None

    def _give_up(self, parts: Parts, sign: str, what: str) -> None:
        """Stops the job and accuses nobody. A start that comes to this step has no early tally."""
        world = parts.world
        parts.writer.exports.doubt_update()
        hosts = world.side_channel.union([world.chip.host] * bool(self._own[sign]))
        if world.rank == 0:
            world.folder.note_suspects_until({min(hosts): world.step})
        finding = Finding(spoiled=True, unresolved=UNDECIDED % (world.step, what))
        parts.response.to(finding, repairable=False)

    def _inquest(self, parts: Parts, reason: str, has_changed: bool, wrong_sum: bool) -> Finding:
        """As for a gradient that cannot be run again."""
        calls, recorder = CallInquest(parts.witness, reason), self.recorder
        changed = self.changed if has_changed else []
        calls.unsteady = self.unsteady
        calls.examine_calls(recorder.evidence if recorder and not changed else ())
        both = recorder.contradictions if recorder and not changed else []
        for turn in range(2 * calls.anyone(both)):
            is_known = parts.world.chip.serial in calls.convicted
            calls.examine_calls(() if is_known else both[turn:][:1])
        if has_changed:  # All else may follow from that.
            calls.examine_memory(changed)
        elif wrong_sum:
            calls.blame_exchange(self.exchange)
            calls.beyond_gradient = True
            calls.by_sample |= self.exchange.only_a_sample_sees_it(calls.anyone)
        else:
            is_known = parts.world.chip.serial in calls.convicted
            unexplained = recorder and self._own["alarms"] and not recorder.evidence_is_complete
            calls.suspect(recorder.alarm() if recorder else "", when=unexplained and not is_known)
        finding = parts.response.close(calls)
        finding.spoiled = True
        return finding


def _has_failed(sums: dict[str, int]) -> bool:
    return bool(
        sums["alarms"] or sums["changed"] or sums["rewritten"] == 1 or exchange_failed(sums)
    )
