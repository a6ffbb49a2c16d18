"""Runs one rank's logged step in this process, as the job ran it. It never updates a weight."""

import contextlib
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, NamedTuple

from torch import Tensor

from replayaudit.digest import draw
from replayaudit.torch.capture.leftovers import Place, Value
from replayaudit.torch.capture.transcript import Outcome, path_of
from replayaudit.torch.history.log_files import LogError
from replayaudit.torch.history.logged_weights import LoggedWeights
from replayaudit.torch.history.replay_log import NO_FUNCTION
from replayaudit.torch.history.sources import made_by_the_set_up
from replayaudit.torch.history.variables import name_of
from replayaudit.torch.kernels.fingerprint import local
from replayaudit.torch.lookback.answering import Answering
from replayaudit.torch.lookback.beyond_the_log import (
    NATIVE_READ,
    OutsideReads,
    uncompared_write,
    unlogged_read,
)
from replayaudit.torch.lookback.posing import Pose
from replayaudit.torch.lookback.reading import AttemptLog
from replayaudit.torch.lookback.setting import Setting, Vouched
from replayaudit.torch.lookback.team import RanOtherwiseError
from replayaudit.torch.replay.batch import Batch
from replayaudit.torch.replay.rerun import Gradient
from replayaudit.torch.replay.runner import Runner
from replayaudit.torch.screen.held import Held
from replayaudit.torch.screen.levels import Shed
from replayaudit.torch.screen.recomputation import Recomputation
from replayaudit.torch.state.training import State


class Example(NamedTuple):
    """A micro-batch of the script's own first step. Logged arguments are made in its likeness."""

    function: Callable[..., Any]
    batch: Batch


class Comparison(NamedTuple):
    #: Digests of what a replica claimed, and of what this team got.
    claimed: str
    got: str
    #: Why their being equal does not clear the step, or their differing proves no error. Or "".
    beyond_the_log: str


class _Replay(NamedTuple):
    claimed: Outcome
    got: Outcome
    #: The names in `got.left` that stand for a tensor.
    tensors: set[str]
    #: Something that the step may have read, and the log lacks. And the same for what it left.
    unlogged: str
    uncompared: str
    #: Something that it began with, and that rests on the chip's word.
    unvouched: str
    #: Whether it compiled a graph, whose kernels are then missing from its path, or may have read
    #: a file only since a library was first used.
    was_cold: bool


class Repeater:
    def __init__(self, pose: Pose, state: State, runner: Runner) -> None:
        self._pose, self._state, self._runner = pose, state, runner
        self._weights = LoggedWeights(state, pose.replicas)
        self._setting, self._shared = Setting(state, self._weights), set[int]()
        runner.logged_leftovers, self._outside = self._look, OutsideReads()
        #: The fingerprints of what the script has made before the audit.
        self.set_up = made_by_the_set_up(state)
        #: The micro-batches of the script's first step, and the first batch that one of them drew.
        self.examples: list[Example] = []
        self.drawn_example: Batch | None = None
        #: Of the step that is being replayed: how many micro-batches it has, and whether the job
        #: went on with a rerun of it.
        self.micro_batches, self.is_rerun, self.is_first = 0, False, False
        #: Something that it has read, and that the log lacks.
        self.unlogged = ""
        #: The names of plain numbers that come out otherwise in every run, as timers do.
        self._timers = set[str]()
        self._rest: Iterator[dict[str, Any]] = iter(())
        #: All values that the run's leftovers have had.
        self._looked_at: list[tuple[Place, Value]] = []

    def add_example(self, function: Callable[..., Any], call: Any) -> None:
        """Call it just before the script runs that micro-batch."""
        if not self.examples:
            self._setting.note_start(function)
        self.examples.append(Example(function, Batch(call, self._state.holders)))

    def compare(self, log: AttemptLog, rank: int, step: int) -> Comparison:
        """Replays that rank's replica. Raises LogError, on all members alike."""
        team, has_ddp = self._pose.team, bool(self._state.ddps)
        replay = self._replay(log, rank, step, keeps_buckets=False)
        alike = replay.claimed[:2] == replay.got[:2]
        keeps_buckets = has_ddp and alike and replay.claimed.sent != replay.got.sent
        if any(team.gather(keeps_buckets or (replay.was_cold and replay.claimed != replay.got))):
            replay = self._replay(log, rank, step, keeps_buckets)
        if any(team.gather(bool(self._left_otherwise(replay) - replay.tensors))):
            more = [self._replay(log, rank, step, keeps_buckets) for _ in range(2)]
            self._timers |= _timers_in([replay, *more])
        claimed, got = (self._without_timers(each, replay) for each in replay[:2])
        unlogged, numbers = replay.unlogged, self._left_otherwise(replay)
        if numbers and claimed[:4] == got[:4] and numbers.isdisjoint(replay.tensors):
            unlogged = unlogged or f"the source of {min(numbers)}"  # A clock may be coarse.
        if_unlike = unlogged and f"its replay differs, but the log lacks {unlogged}"
        if_alike = (what := replay.uncompared) and f"the step leaves {what}, which is not compared"
        if_alike = if_alike or (replay.unvouched and f"the step rests on {replay.unvouched}")
        mine = [claimed.digest(), got.digest(), if_unlike, if_alike]
        claims, results, *problems = zip(*team.gather(mine), strict=True)
        digests = f"{draw(*claims):016x}", f"{draw(*results):016x}"
        return Comparison(*digests, max(problems[claims == results]))

    def drawn(self) -> Any:
        """What the job's micro-batch drew at this point."""
        logged = next(self._rest, None)
        if not (logged and logged["drawn"] and self.drawn_example):
            raise LogError("the script draws other batches than the job did")
        with self.unclaimed():
            return self._setting.begin_micro_batch(self._vouched, logged, self.drawn_example)[0][0]

    @contextlib.contextmanager
    def unclaimed(self) -> Iterator[None]:
        self._runner.in_micro_batch(False)
        self._runner.note_leftovers(self._gradient, counts=True)
        try:
            yield
        finally:
            self._runner.in_micro_batch(True)

    def _replay(self, log: AttemptLog, rank: int, step: int, keeps_buckets: bool) -> _Replay:
        team, runner = self._pose.team, self._runner
        with team.agreeing():
            # What went to a rank outside the team would never be compared.
            if len(ranks := log.replica_of(rank, step)) != len(team.ranks):
                raise LogError(f"in step {step}, other ranks exchanged activations than usual")
            shards = log.shards(ranks[team.seat], step, self._weights)
            self._vouched = Vouched(log, ranks[team.seat], step, self._shared)
            if "variables" not in self._vouched.record.details:
                raise LogError(NO_FUNCTION)
            self._setting.begin_step(self._vouched, shards)
        record, state, held = self._vouched.record, self._state, Held()
        details, unvouched = record.details, ""
        is_first = (record.rank, step) == (self._pose.rank, 1)  # A control need only match.
        if is_first and (weight := self._setting.wrong_first_weight(record)):
            unvouched = f"a first weight that the script does not make here: {weight}"
        answerer = partial(Answering, self._pose, state, self._weights, shards, record)
        if details.get("gathered"):
            with runner.watching(step, "replay", partial(answerer(False).on_call, _run)):
                self._setting.gather(record)
        answering = answerer(keeps_buckets)
        runner.transcribe, self._looked_at = lambda: answering, []
        self.is_rerun, self.unlogged = details["is rerun"], ""
        self.is_first = bool(details.get("is first")) and not self.is_rerun
        self._gradient = gradient = Gradient(state, held, step, wary=True)
        gradient.shed = Shed(details["shed"])
        gradient.began = held.peek(list(map(local, state.tensors().values())))
        with team.in_step(), contextlib.ExitStack() as stack:
            for place, (logged, (function, like)) in enumerate(self._micro_batches(details)):
                args, kwargs = self._setting.begin_micro_batch(self._vouched, logged, like)
                if name_of(function) != logged["function"]:
                    self.unlogged = f"the function {logged['function']}"
                gradient.add(function, (args, kwargs))
                if not place:
                    found = self._setting.variables.begin_step(gradient.snapshot)
                    changes = gradient.snapshot.mark()
                    learned = Recomputation.unpack(details["recomputation"])
                    run = stack.enter_context(runner.recording(gradient, recomputation=learned))
                    run.recorder.checks_all = details["checks all"]
                runner.note_leftovers(gradient, counts=False)
                with self._outside.noting(partial(setattr, self, "unlogged")):
                    gradient.results.append(function(*args, **kwargs))
                runner.note_leftovers(gradient, counts=True, returned=True)
                gradient.note_writes()
        gradient.close()
        run.recorder.resolve()
        runner.end_step()
        answering.seal(run.recorder.claim)
        claimed, got = answering.compared()
        with team.agreeing():
            if claimed != got and (alarm := run.recorder.alarm()):
                raise RanOtherwiseError(f"this replayer raised an alarm in step {step}: {alarm}")
        logged = details["variables"]
        unlogged = self.unlogged or unlogged_read(state, function, gradient.snapshot, found, logged)
        if answering.leftovers.beginnings() != details["began with"]:
            unlogged = unlogged or "a value that a module or a variable began with"
        if path_of(run.recorder.claim) != details["path"]:
            unlogged = unlogged or "the reason why the job ran other operators or kernels"
        tensors = {place[0] for place, each in self._looked_at if isinstance(each, Tensor)}
        uncompared = uncompared_write(gradient, changes, [each for _, each in self._looked_at])
        was_cold = run.compiled or unlogged == NATIVE_READ
        return _Replay(claimed, got, tensors, unlogged, uncompared, unvouched, was_cold)

    def _micro_batches(self, details: dict[str, Any]) -> Iterator[tuple[dict[str, Any], Example]]:
        """Each logged one, and the script's own that it is like. `drawn` takes those between."""
        self.micro_batches = count = sum(not each["drawn"] for each in details["micro-batches"])
        # A framework's last micro-batch is the one that sums the gradients.
        *earlier, last = self.examples
        examples = iter([*(earlier + (earlier[-1:] or [last]) * count)[: count - 1], last])
        self._rest = iter(details["micro-batches"])
        for logged in self._rest:
            if logged["drawn"]:
                raise LogError("the script draws other batches than the job did")
            yield logged, next(examples)

    def _look(self, gradient: Gradient, with_result: bool) -> dict[Place, Value]:
        values = self._setting.variables.left(gradient, with_result)
        self._looked_at += values.items()
        return values

    def _left_otherwise(self, replay: _Replay) -> set[str]:
        claimed, got = (self._without_timers(each, replay).left for each in replay[:2])
        return {name for name, _ in claimed.items() ^ got.items()}

    def _without_timers(self, outcome: Outcome, replay: _Replay) -> Outcome:
        timers = self._timers - replay.tensors
        return outcome._replace(left={n: v for n, v in outcome.left.items() if n not in timers})


def _run(_: Any, run: Callable[..., Any], args: Any, kwargs: dict[str, Any]) -> Any:
    return run(*args, **kwargs)


def _timers_in(replays: list[_Replay]) -> set[str]:
    """The numbers that each of these runs of one step left otherwise, if all else was alike.

    They follow from nothing that the step was given, so they have no right value.
    """
    first = replays[0]
    values = {name: {each.got.left.get(name) for each in replays} for name in first.got.left}
    timers = {name for name, each in values.items() if len(each) == len(replays)} - first.tensors
    is_steady = all(each.got[:4] == first.got[:4] for each in replays)
    is_steady &= all(len(values[name]) == 1 for name in first.tensors & values.keys())
    return timers if is_steady and not any(each.uncompared for each in replays) else set()
