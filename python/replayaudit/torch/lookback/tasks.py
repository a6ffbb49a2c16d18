"""Takes stretches of steps from `replayaudit look-back`, and reports on each step.

proto/replayaudit/replayer.proto describes the folder that they share.
"""

import itertools
import logging
from collections.abc import Iterator
from pathlib import Path
from zipfile import BadZipFile

from google.protobuf import json_format

from replayaudit.evidence_pb2 import Chip, Point
from replayaudit.record.files import ABSENT, files_in
from replayaudit.replayer_pb2 import ReplayResult, ReplayTask
from replayaudit.torch import preflight
from replayaudit.torch.history.log_files import LogError
from replayaudit.torch.lookback.between import check_work_around
from replayaudit.torch.lookback.board import Board
from replayaudit.torch.lookback.posing import Pose
from replayaudit.torch.lookback.reading import AttemptLog
from replayaudit.torch.lookback.repeating import Repeater
from replayaudit.torch.lookback.team import RanOtherwiseError, UnmatchedError
from replayaudit.torch.lookback.updating import Updates
from replayaudit.torch.replay import bundle

#: How many ranks it tries as the control, since another chip may have erred in the same step.
CONTROLS = 2
#: How often a host that was once named repeats each call that convicted it, before any step.
CALL_RUNS = 100


class Tasks:
    """`chip` is the replayer's own. All of a team make the same calls, and one speaks for it."""

    def __init__(self, pose: Pose, chip: Chip, only_reports: bool) -> None:
        self._only_reports = only_reports
        self._folder, self._order, self._chip = pose.folder, pose.order, chip
        self._team, self._speaks = pose.team, pose.rank == pose.order.rank or pose.team.problem
        #: The whole team's, by seat.
        self.chips = [Chip(**each) for each in self._team.gather(json_format.MessageToDict(chip))]
        self._board = Board(pose.folder)
        #: Whether its last control matched. If not, it may have the very fault that the chip had,
        #: and so a match counts only with a control.
        self._is_trusted = False
        self._updates = Updates()
        #: What has matched of the step in hand. It clears nothing, but outvotes a faulty spare.
        self._so_far = ReplayResult()

    def work(self, repeater: Repeater, setup: dict[str, str]) -> None:
        """Returns once no task is left. `setup` describes this process, as `preflight` does."""
        if problem := max(self._team.gather(self._old_fault())):
            self.report(ReplayResult(problem=problem, ran_otherwise=True))
            return
        log = None
        for task in self._taken():
            steps = task.steps
            for step in range(steps.after + 1, steps.through + 1):
                at, self._so_far = Point(attempt=steps.attempt, step=step), ReplayResult()
                try:
                    with self._team.agreeing():
                        if not log or log.attempt != steps.attempt:
                            log = AttemptLog(self._order, steps.attempt, self._folder)
                    result = self._replay(repeater, log, step, setup)
                except LogError as error:
                    (result := self._so_far).problem = _text(error) or repr(error)
                    result.ran_otherwise = isinstance(error, RanOtherwiseError)
                    result.unmatched = isinstance(error, UnmatchedError)
                except Exception as error:  # The model may be in mid-step, so no other can follow.
                    self.report(ReplayResult(at=at, problem=_text(f"its replay raised {error!r}")))
                    raise
                result.at.CopyFrom(at)
                if self._speaks:
                    self.report(result)

    def refuse(self, reason: str) -> None:
        """Says that this process can replay nothing."""
        self.report(ReplayResult(problem=_text(reason)))

    def report(self, result: ReplayResult) -> None:
        result.replayer.CopyFrom(self._chip)
        result.partners.extend(self.chips)
        del result.partners[self._team.seat]
        self._board.add(result)

    def _old_fault(self) -> str:
        host = self._chip.host
        for path in files_in(Path(self._order.folder) / "evidence", "*.call"):
            try:
                if operator := bundle.still_wrong(path, host, CALL_RUNS):
                    return f"it still gets the call of {operator} wrong that {host} was named for"
            except (*ABSENT, ValueError, KeyError, BadZipFile) as error:
                logging.getLogger("replayaudit").warning("%s is not tried: %s", path, error)
        return ""

    def _replay(
        self, repeater: Repeater, log: AttemptLog, step: int, setup: dict[str, str]
    ) -> ReplayResult:
        with self._team.agreeing():
            log.frames(step)
            chip = log.chip(rank := self._order.rank)
            hosts = {log.chip(each).host for each in log.replica_of(rank, step) if each != rank}
        found = repeater.compare(log, rank, step)
        matches = found.claimed == found.got
        result = ReplayResult(chip=chip, claimed=found.claimed, got=found.got)
        result.partner_hosts.extend(sorted(hosts))
        with self._team.agreeing():
            if matches:
                log.check_after_sums(rank, step)
            if matches and self._speaks and not found.beyond_the_log:
                self._updates.check(log, rank, step)
                self._so_far.CopyFrom(result)
                check_work_around(log, rank, step, repeater.set_up, self._only_reports)
                self._so_far.Clear()
            needs_one = not (matches and self._is_trusted)
            controls = [*itertools.islice(log.controls(rank, step), CONTROLS)] if needs_one else []
        for control in controls:
            result.control_claimed, result.control_got, *_ = repeater.compare(log, control, step)
            self._is_trusted = result.control_claimed == result.control_got
            if self._is_trusted:
                break
        if controls and matches and not self._is_trusted:
            raise RanOtherwiseError(f"this replayer cannot repeat step {step} of any other host")
        if not matches:  # A control's data may not reach the code that differs.
            with self._team.agreeing():
                heading = log.heading(self._team.ranks[self._team.seat])
                theirs, is_controlled = dict(heading["setup"]), controls and self._is_trusted
                if is_controlled:  # It has shown that the audit's own checks change no bit.
                    theirs.pop("the level", None)
                if unlike := preflight.difference(setup, theirs, "the job"):
                    kind = UnmatchedError if is_controlled else RanOtherwiseError
                    raise kind(f"this replayer cannot repeat the job: {unlike}")
        result.compared_all_it_left = matches and not found.beyond_the_log
        result.logged_all_it_read = not (matches or found.beyond_the_log)
        result.problem = _text(found.beyond_the_log)
        return result

    def _taken(self) -> Iterator[ReplayTask]:
        while text := max(self._team.gather(self._await_task() if self._speaks else "")):
            yield json_format.Parse(text, ReplayTask())

    def _await_task(self) -> str:
        task = self._board.await_task({each.host for each in self.chips})
        return json_format.MessageToJson(task) if task else ""


def _text(problem: object) -> str:
    """A path in it may not be valid UTF-8."""
    return str(problem).encode(errors="replace").decode()
