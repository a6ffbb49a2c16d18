"""`StepAudit`: the calls that mark out the parts of a training step, in any PyTorch loop.

It sets the audit up, makes sure that the calls come in order, and decides what an error in the
audit means for the job. The work of a step is in step.py. `Audit` and `FrameworkAudit` build on it.
"""

import atexit
import contextlib
import json
import logging
import sys
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any, ClassVar, ParamSpec, TypeVar

import torch
from torch import nn
from torch.optim import Optimizer

from replayaudit.digest import digest
from replayaudit.doctor import check_set_up
from replayaudit.embedded import EmbeddedService
from replayaudit.evidence_pb2 import Chip, Grade, Lineage
from replayaudit.group import rendezvous
from replayaudit.group.side_channel import SideChannel
from replayaudit.group.world import Observer, World
from replayaudit.job import PeerLostError
from replayaudit.manager import StoppedError
from replayaudit.record import reporting
from replayaudit.record.folder import RunFolder
from replayaudit.record.spool import Spool
from replayaudit.torch import preflight
from replayaudit.torch.check import compiled
from replayaudit.torch.check.levels import NO_CHECKS, Coverage, level_of
from replayaudit.torch.checkpoint import buckets, restart
from replayaudit.torch.checkpoint.state import State
from replayaudit.torch.group import GlooGroup
from replayaudit.torch.int8 import Int8Linear
from replayaudit.torch.peer.step import PeerStepper
from replayaudit.torch.recovery import RecoveringStepper
from replayaudit.torch.replay import step_log
from replayaudit.torch.replay.step_log import StepLog
from replayaudit.torch.replay.verify import Proof, Verifier
from replayaudit.torch.replay.witness import InnerMode
from replayaudit.torch.settings import TorchSettings, is_report_only, this_chip
from replayaudit.torch.step import Stepper

P = ParamSpec("P")
T = TypeVar("T")
Models = nn.Module | Sequence[nn.Module]

log = logging.getLogger("replayaudit")


class StepAudit:
    """The lower-level API. Every rank makes the same calls, in this order:

        audit.begin_step()
        for batch in batches:
            audit.micro_batch(forward_backward, batch)
        losses = audit.end_gradient()
        optimizer.step()
        audit.end_step()

    and `finish` after the last step. Make an `Audit` or a `FrameworkAudit`, which both have them.

    Args:
        device: this rank's.
        folder: the run's folder, which every host must see.
        chip: how to name this rank's chip. By default its host's name and its UUID are used.
        observer: is told of alarms, replays and checkpoints as they happen.
        inner_mode: gives a context to enter beneath the checks. It is for a fault injector.
        options: the fields of `TorchSettings`, of which `run` is required.
    """

    #: The audits that this process has begun, and not finished.
    active: ClassVar[list["StepAudit"]] = []

    def __init__(
        self,
        device: torch.device,
        *,
        folder: Path | str,
        chip: Chip | None = None,
        observer: Observer = lambda _kind, _fields: None,
        inner_mode: InnerMode = lambda _step, _during: contextlib.nullcontext(),
        **options: Any,
    ) -> None:
        self.report_only, self._inner_mode = is_report_only(options), inner_mode
        #: What ended the audit early. In report-only mode training goes on without it.
        self.failure: Exception | None = None
        self._proof: Proof | None = None
        self._service: EmbeddedService | None = None
        self._joined = self._watching = self._finished = False
        self._stage = "not started"  # then "between steps", "begun", "gradient" and "update"
        self._depth = 0  # a subclass's step may call its parent's, which runs the hooks too
        self._steps_run, self._own_s = 0, 0.0
        StepAudit.active.append(self)
        with self._auditing():
            self._group = group = GlooGroup(options.get("deadline_s", TorchSettings.deadline_s))
            chip = chip or this_chip(device)
            self._settings = TorchSettings.of(group, chip, folder, options)
            self._level = level_of(self._settings.screen)
            self._world = _form_world(group, chip, self._settings, observer)
            self._joined = True
            if group.rank == 0 and self._settings.embedded:
                self._service = EmbeddedService(self._settings.folder)
            elif group.rank == 0 and not self._settings.service:
                log.warning("replayaudit: nothing is certified until REPLAYAUDIT_SERVICE is set")

    @property
    def lineage(self) -> Lineage:
        """The last state that a tally vouched for. It may be one step behind the job."""
        return self._world.lineage

    @property
    def report(self) -> Coverage | None:
        """The coverage and tolerance of the last step's self-check on this rank."""
        return None if self._stage == "not started" else self._stepper.coverage

    @property
    def replaying(self) -> bool:
        """Whether a micro-batch is being run again. It should then log and count nothing."""
        return self._watching and self._stepper.current.replaying

    def begin_step(self) -> None:
        """Call it when the job is as a checkpoint of the last step would have it, before the next
        batch is drawn. It may be called again, or be followed by `finish`, if no step came of it.
        """
        if self._may_go_on("begin_step", "between steps", "begun"):
            if not self._steps_run:
                self._started_at = self._logged_at = self._clocks()
            with self._auditing():
                self._watch()
                self._stepper.small_state, self._stage = self._state.small_state(), "begun"

    def micro_batch(self, function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> T:
        """Calls `function`, which runs forward and backward, and checks all that it computes.

        `end_gradient` may call all of the step's functions again, with the same arguments and
        random state, and with the parameters' `grad` as it was before the first.
        """
        self._begin_micro_batch(function, (args, kwargs))
        try:
            result = function(*args, **kwargs)
        except BaseException as error:
            self._fail(error)
            raise
        if not self.failure:
            self._stepper.current.results.append(result)
            self._stepper.end_micro_batch()
        return result

    def begin_gradient(self, *batch: Any) -> None:
        """Instead of `micro_batch`, for code that is in no function: checks all that is computed
        from here to `end_gradient`. It may be called again with each further `batch`.

        Such a step cannot be run again. So it cannot be repaired, and a fault whose evidence was
        not kept at once stops the job with a suspect and no verdict.
        """
        if self._stage == "begun" and not self.failure:
            with self._auditing(), self._stepper.checker.paused():
                if self._steps_run == 0 and self.lineage.step:
                    buckets.restore(self._world, self._state)
                elif self._steps_run == 2:
                    buckets.record(self._world, self._state)
        self._begin_micro_batch(None, (batch, {}))

    def end_gradient(self) -> list[Any]:
        """A collective. Call it when the gradients are summed over the ranks, before any clipping.

        Returns what each micro-batch's function returned, which after a repair is not what it did
        at first. Raises `StoppedError` on every rank if the step is wrong and must not be applied.
        """
        if not self._may_go_on("end_gradient", "gradient"):
            return []
        stepper, self._stage = self._stepper, "update"
        self._steps_run += 1
        with self._auditing():
            self._position.check(stepper.current)
            try:
                stepper.end_gradient()
            finally:  # Also after a stop, whose rescue checkpoint this batch follows.
                self._position.record(stepper.current, stepper.step_log.previous)
            if not self._proof:
                stepper.manager.end_window()
        return [] if self.failure else stepper.current.results

    def end_step(self) -> None:
        """Call it after the optimizer and the scheduler have stepped, or were skipped."""
        if self._may_go_on("end_step", "update"):
            with self._auditing():
                self._stepper.end_update()
                self._stage = "between steps"
                self._world.spool.audit_share = self._share_since(self._started_at)

    def finish(self) -> None:
        """A collective. Checks the last update, and tells the service that the job has ended."""
        if self._may_go_on("finish", "between steps", "begun"):
            with self._auditing():
                self._watch()
                self._stepper.tally_state()
                self._unwatch()
                self._conclude()
                self._shut_down()
        self._retire()

    def metrics(self) -> dict[str, float]:
        """Figures for the job's own logger. It is no collective.

        `audit_time_share` is the share of the time since the last call that this rank spent in
        the audit. `audit_coverage` is the share of the last step's arithmetic that was checked.
        `audit_certified_step` is the step of the newest certified checkpoint, or -1.
        """
        if self.failure or not self.report:
            return {"audit_coverage": 0.0}
        share, self._logged_at = self._share_since(self._logged_at), self._clocks()
        feedback = self._world.spool.feedback()
        return {
            "audit_time_share": share,
            "audit_coverage": self.report.arithmetic,
            "audit_certified_step": feedback.certified.step if feedback.pinned else -1,
        }

    def close(self) -> None:
        """Stops checking without a collective. For a job that leaves its loop early or fails."""
        self._unwatch()
        if self._joined and not (self._finished or self._proof):
            atexit.register(self._end_unless_crashed)
        self._retire()

    def _inspect(self, model: Models, optimizer: Any, extra: Mapping[str, Any] | None) -> None:
        """A collective. Finds the job's state, and refuses a job that cannot be audited."""
        world, models = self._world, as_list(model)
        optimizers = list(optimizer) if isinstance(optimizer, Sequence) else [optimizer]
        self._state = state = State(models, optimizers, extra or {})
        self._settings = _with_default_peer(self._settings, world, models)
        if self._settings.peer:
            world.lineage.grade, self._level = Grade.clean, NO_CHECKS
        preflight.refuse(world, preflight.unsupported(state))
        preflight.refuse(world, preflight.clash(world, state))
        # What an operator leaves unwritten is fingerprinted too, so it must be the same everywhere.
        torch.utils.deterministic.fill_uninitialized_memory = True  # type: ignore[attr-defined]
        compiled.install()
        setup = preflight.environment(state.device) | {"the level": repr(self._level)}
        first = json.loads(
            world.side_channel.all_reduce(json.dumps(setup).encode() * (world.rank == 0))
        )
        preflight.refuse(world, preflight.difference(setup, first, world.roster.chips[0].name))
        self._setup = setup | _program(models)

    def _start(self, checkpoint: str) -> None:
        """A collective, once the state and lineage are those of `checkpoint`, or are new."""
        world, chip = self._world, self._world.chip
        world.named.update(world.lineage.convicted)
        if chip.serial in world.named:
            log.warning("%s has been named; replace its host", chip.name)
        parts = world, self._state, self._settings, self._level, self._inner_mode
        since = StepLog(checkpoint, world.lineage.state, chip, self._setup)
        self._stepper: Stepper
        if self._proof:
            self._stepper = Verifier(*parts, since, self._proof)
        else:
            self._stepper = (PeerStepper if self._settings.peer else RecoveringStepper)(
                *parts, since
            )
        self._position = restart.DataPosition(world, self._settings, checkpoint)
        with self._stepper.checker:
            self._stepper.tally_state()
        for each in self._state.optimizers:
            each.register_step_pre_hook(self._stepping)
            each.register_step_post_hook(self._stepped)
        self._stage = "between steps"

    def _clocks(self) -> tuple[float, float]:
        """The time, and the seconds spent in the audit."""
        return time.perf_counter(), self._own_s + self._stepper.checker.own_s

    def _share_since(self, then: tuple[float, float]) -> float:
        now = self._clocks()
        return min(1.0, max(0.0, (now[1] - then[1]) / (now[0] - then[0])))

    def _watch(self) -> None:
        """Puts the checker on PyTorch's stack of modes, where it stays between steps too."""
        if not self._watching:
            if not self._proof:
                rendezvous.begin_attempt(self._world)
                reporting.start_heartbeat(self._world)
            self._stepper.checker.__enter__()  # type: ignore[no-untyped-call]
            self._watching = True

    def _unwatch(self) -> None:
        if self._watching:
            self._watching = False
            self._stepper.abandon()
            self._stepper.checker.__exit__(None, None, None)  # type: ignore[no-untyped-call]

    def _begin_micro_batch(self, function: Callable[..., Any] | None, call: Any) -> None:
        if self._may_go_on("a micro-batch", "begun", "gradient"):
            with self._auditing():
                self._stage = "gradient"
                self._stepper.begin_micro_batch(function, call)

    def _may_go_on(self, what: str, *stages: str) -> bool:
        """False once a report-only audit has given up. Any other never lets a job run unaudited."""
        with self._auditing():
            if not self.failure and (self._finished or self._stage not in stages):
                now = "finished" if self._finished else self._stage
                raise RuntimeError(f"{what} is out of order, since the audit's step is {now!r}")
        if self.failure and not self.report_only:
            raise self.failure
        return not self.failure

    @contextlib.contextmanager
    def _auditing(self) -> Iterator[None]:
        """Around the audit's own work: times it, and deals with its errors."""
        began_s, own_s = time.perf_counter(), self._own_s
        checker = self._stepper.checker if self._watching else None
        checks_s = checker.own_s if checker else 0.0
        try:
            yield
        except Exception as error:
            half_done = self.replaying  # then the gradients are not fit to be applied
            self._fail(error)
            if half_done or not self.report_only:
                raise
        finally:  # The checker counts its own time.
            checks_s = checker.own_s - checks_s if checker else 0.0
            self._own_s = own_s + time.perf_counter() - began_s - checks_s

    def _fail(self, error: BaseException) -> None:
        if self.failure:
            return
        self.failure = error if isinstance(error, Exception) else RuntimeError(repr(error))
        self._unwatch()
        if isinstance(error, StoppedError):
            chips = {c.serial: c for c in self._world.roster.chips if c.name in error.convicted}
            if chips and not self._proof:
                newest = self._stepper.step_log.previous
                error.add_note(step_log.advice(self._world, self._settings.run, newest, chips))
            with contextlib.suppress(PeerLostError):
                self._shut_down()
        elif isinstance(error, PeerLostError) or self.report_only:
            if self._joined:  # so that peers who wait for this rank fail at once
                self._world.side_channel.close()
            if self.report_only and hasattr(self, "_group"):
                self._group.close()
        if self.report_only:
            log.error("replayaudit: THE AUDIT HAS STOPPED, and training goes on: %r", error)

    def _conclude(self) -> None:
        """What is left to do once the last step is committed."""

    def _shut_down(self) -> None:
        self._finished = True
        if not self._proof:
            reporting.report_end(self._world)
        if self.report and self._world.rank == 0 and not self._settings.peer:
            log.warning("replayaudit: in the last step, the screen %s", self.report.describe())
        self._world.leave()
        with contextlib.suppress(PeerLostError):
            self._group.barrier()

    def _retire(self) -> None:
        if self._service:
            self._service.stop()
            self._service = None
        StepAudit.active = [each for each in StepAudit.active if each is not self]

    def _end_unless_crashed(self) -> None:
        """The service takes silence for trouble, unless the job has said that it ended."""
        if not (hasattr(sys, "last_value") or self._world.side_channel.closed):
            reporting.report_own_end(self._world, chips_counted=0)

    def _stepping(self, *_: Any) -> None:
        self._depth += 1

    def _stepped(self, optimizer: Optimizer, *_: Any) -> None:
        self._depth -= 1
        if self._watching and not self._depth:
            with self._auditing():
                self._stepper.stepped(optimizer)


def as_list(model: Models) -> list[nn.Module]:
    return [model] if isinstance(model, nn.Module) else list(model)


def _form_world(group: GlooGroup, chip: Chip, settings: TorchSettings, observer: Observer) -> World:
    check_set_up(settings, chip)
    spool = Spool.of(settings, chip)
    spool.ensure_agent()
    side_channel = SideChannel(
        settings.listen_host, RunFolder(settings.folder).secret(), settings.deadline_s
    )
    lineage = Lineage(grade=Grade.screened if settings.screen else Grade.sampled)
    return rendezvous.form_world(group, side_channel, spool, chip, settings, observer, lineage)[0]


def _with_default_peer(
    settings: TorchSettings, world: World, models: Sequence[nn.Module]
) -> TorchSettings:
    """A collective. A peer is cheap only where it can check the products without redoing them."""
    if settings.peer != "default":
        return settings
    mine = any(isinstance(each, Int8Linear) for model in models for each in model.modules())
    exact = bool(world.side_channel.all_reduce(b"y" * mine, max))
    peer = "other host" if exact and settings.screen and world.roster.host_count > 2 else None
    return replace(settings, peer=peer, ordered_sums=settings.ordered_sums or exact)


def _program(models: Sequence[nn.Module]) -> dict[str, str]:
    """Changed code would differ from the trail on a healthy chip."""
    script = Path(getattr(sys.modules["__main__"], "__file__", ""))
    return {
        "the training script": digest(script.read_bytes() if script.is_file() else b"").hex(),
        "the model": digest(*(type(each).__name__ for m in models for each in m.modules())).hex(),
    }
