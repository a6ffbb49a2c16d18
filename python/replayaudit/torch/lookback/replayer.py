"""`Replayer`: what a script gets in place of its audit, under `replayaudit look-back`.

It lets the script run up to the end of its first gradient, to learn the functions of a step. It
then replays logged steps with those until no task is left, and ends the process. It loads no
checkpoint, and tells neither the service nor a spool anything.
"""

import contextlib
import functools
import inspect
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from types import SimpleNamespace
from typing import Any, NoReturn, cast

import torch
import torch.distributed as dist
from torch import nn

from replayaudit.evidence_pb2 import Chip, Lineage
from replayaudit.group.roster import Roster, greeting
from replayaudit.group.side_channel import SideChannel
from replayaudit.group.tally import Tally
from replayaudit.group.tree import TreeGroup
from replayaudit.group.world import World
from replayaudit.record.folder import RunFolder
from replayaudit.torch import internals, preflight
from replayaudit.torch.checkpoint.foreign import Framework
from replayaudit.torch.history import scores, script_code, set_up
from replayaudit.torch.history.replay_log import FRAMEWORKS, NO_FUNCTION, OTHER_FRAMEWORK
from replayaudit.torch.lookback.posing import Pose, pose
from replayaudit.torch.lookback.repeating import Repeater
from replayaudit.torch.lookback.tasks import Tasks
from replayaudit.torch.replay.batch import Batch
from replayaudit.torch.replay.runner import Runner
from replayaudit.torch.screen.levels import DEFAULT_LEVEL, level_of
from replayaudit.torch.settings import TorchSettings, this_chip
from replayaudit.torch.state.training import State

_ADAPTERS = "replayaudit.torch.adapters."


class Replayer:
    """Has the public members of `Audit` and `FrameworkAudit`. Most have nothing to do."""

    failure: Exception | None = None
    report = newest_good = target = log_of_next_step = None
    report_only = has_matched = run_was_restarted_here = run_skipped_epoch_end = False
    restart_is_report_only = restart_is_the_frameworks = False
    #: So that an adapter writes no checkpoint.
    verifying = True

    def __init__(
        self, pose: Pose, device: torch.device, options: dict[str, Any], is_own_loop: bool
    ) -> None:
        self._pose, self._options, self._is_own_loop = pose, options, is_own_loop
        if not dist.is_initialized():  # A job of one rank needs no group.
            dist.init_process_group("fake", "env://")
        self._chip: Chip = options.get("chip") or this_chip(device, pose.own_rank)
        self._tasks = Tasks(pose, self._chip, scores.are_declared(options))
        self._is_working = False
        problem, host = pose.team.problem, pose.order.chip.host
        if any(each.host == host for each in self._tasks.chips):
            problem = f"{host} is the host in doubt; replay on another"
        if problem:
            if not pose.team.is_spare:
                self._tasks.refuse(problem)
            raise SystemExit(0)  # A failure would have the launcher end the other replayers.
        pose.join_team()

    @property
    def replaying(self) -> bool:
        """The script must leave what it left in the job, so it is told what it was told then."""
        if not self._is_working:
            return False
        asker = getattr(inspect.currentframe(), "f_back", None)
        is_adapter = asker and asker.f_globals.get("__name__", "").startswith(_ADAPTERS)
        return bool(is_adapter) or self.repeats_a_rerun

    @property
    def repeats_a_rerun(self) -> bool:
        """Whether the job went on with a rerun of this step, as after a repair."""
        return self._repeater.is_rerun

    @property
    def repeats_a_first_run(self) -> bool:
        """Whether this was the first gradient that the job's process ever computed."""
        return self._repeater.is_first

    @property
    def lineage(self) -> Lineage:
        if self._is_working:
            self._repeater.unlogged = "audit.lineage"
        return Lineage()

    def refuse(self, reason: str) -> None:
        if reason:
            self._tasks.refuse(reason)
            raise preflight.SetupError(reason)

    def start(
        self,
        model: Any,
        optimizer: Any,
        step: int,
        extra: Mapping[str, Any] | None = None,
        weights_from: Sequence[Path | str] = (),
    ) -> None:
        order, options = self._pose.order, self._options
        models = [model] if isinstance(model, nn.Module) else list(model)
        optimizers = list(optimizer) if isinstance(optimizer, Sequence) else [optimizer]
        self._state = state = State(models, optimizers, extra or {})
        self.refuse(preflight.unsupported(state))
        if self._is_own_loop:
            state.find_other_ddps()
        if self._pose.threads:  # A launcher sets their number by how many processes it starts.
            torch.set_num_threads(self._pose.threads)
        if state.device.type == "cuda":
            internals.pin_launch_configurations()
        level = level_of(options.get("screen", os.environ.get("REPLAYAUDIT_SCREEN", DEFAULT_LEVEL)))
        self._setup = preflight.environment(state.device) | preflight.program(models)
        self._setup["the level"] = repr(level)
        inner_mode = options.get("inner_mode", lambda *_: contextlib.nullcontext())
        self._runner = Runner(
            world := _lone_world(self._chip, Path(order.folder)),
            state,
            level,
            lambda step, _: inner_mode(step, "replay"),
            TorchSettings.deadline_s,
            report_only=False,
        )
        world.side_channel.shared.settle()
        self._runner.sums_twice = False
        try:
            self._repeater = Repeater(self._pose, state, self._runner)
        except ValueError as error:
            self.refuse(str(error))

    def steps(self, count: int) -> Iterator[int]:
        yield 0
        self.refuse("the script's loop did not call the function marked with audit.gradient")

    def gradient(self, function: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(function)
        def first_step(*args: Any, **kwargs: Any) -> NoReturn:
            self.micro_batch(function, *args, **kwargs)
            self.end_gradient()

        return first_step

    def micro_batch(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        set_up.stop()
        self._repeater.add_example(function, (args, kwargs))
        return function(*args, **kwargs)

    @property
    def micro_batches(self) -> int:
        """How many the step that is being replayed has. The script's first may have had more."""
        return self._repeater.micro_batches

    def draw(self, batches: Iterator[Any]) -> Any:
        if self._is_working:
            return self._repeater.drawn()
        batch = next(batches)
        self._repeater.drawn_example = Batch(([batch], {}), self._state.holders)
        return batch

    def unclaimed(self) -> contextlib.AbstractContextManager[None]:
        return self._repeater.unclaimed() if self._is_working else contextlib.nullcontext()

    def begin_gradient(self, *batch: Any) -> None:
        self.refuse(NO_FUNCTION)

    def end_gradient(self) -> NoReturn:
        self._is_working = True
        self._tasks.work(self._repeater, self._setup | script_code.digests())
        raise SystemExit(0)  # Skip the rest of the script, which may publish a model.

    def saving(self, path: Path | str) -> contextlib.AbstractContextManager[Any]:
        return contextlib.nullcontext(SimpleNamespace())

    def protects(self, path: Path | str) -> bool:
        return True

    def metrics(self) -> dict[str, float]:
        return {"audit_coverage": 0.0}

    def any_rank(self, flag: bool) -> bool:
        return flag

    def may_be_signalled(self) -> bool:
        return True

    def proved_random_state(self) -> dict[str, Any]:
        return {}

    def note_on_loader(self, saved: object = None) -> Path:
        return Path(os.devnull)

    def why_not_to_load(self, path: Path | str) -> str:
        return ""

    def end_step(self) -> None:
        self.refuse("the script ended its first step without a gradient")

    def finish(self) -> None:
        self.refuse("the script ended without a step, so it may have resumed by itself")

    def _do_nothing(self, *_: Any, **__: Any) -> None:
        pass

    begin_step = resume_point = note_inexact_start = close = _do_nothing
    check_update = finish_saves = make_room = note_weights = _do_nothing


def replayer_for(args: Sequence[Any], options: dict[str, Any]) -> Replayer | None:
    """Takes the arguments of `Audit` or of `FrameworkAudit`. None unless this process replays."""
    if not (posed := pose()):
        return None
    first = args[0] if args else options.get("framework") or options["model"]
    if isinstance(first, Framework):
        replayer = Replayer(posed, args[1] if args[1:] else options["device"], options, False)
        replayer.refuse("" if type(first).__name__ in FRAMEWORKS else OTHER_FRAMEWORK)
        return replayer
    weight = next((first if isinstance(first, nn.Module) else first[0]).parameters())
    replayer = Replayer(posed, internals.local(weight).device, options, True)
    replayer.start(first, args[1] if args[1:] else options["optimizer"], 0, options.get("extra"))
    return replayer


def _lone_world(chip: Chip, folder: Path) -> World:
    """A job of one rank, for the `Runner`. It has no spool, so it can report nothing."""
    channel = SideChannel("127.0.0.1", os.urandom(32), TorchSettings.deadline_s)
    group, roster = TreeGroup(channel), Roster([greeting(chip, channel.address, "")])
    tally, spool = Tally(group, channel, b""), cast(Any, None)
    quiet = RunFolder(folder), b"", lambda *_: None
    return World(group, channel, tally, roster, spool, *quiet, Lineage(), set())
