"""The audit as a PyTorch job sees it: count steps with `steps`, and mark the `gradient`."""

import atexit
import contextlib
import functools
import json
import logging
import subprocess
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any, ParamSpec, TypeVar

import torch
from torch import nn
from torch.optim import Optimizer

from replayaudit import joining, reporting
from replayaudit.board import Board
from replayaudit.crew import Crew, Observer
from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Chip, Grade, Lineage
from replayaudit.files import write_file
from replayaudit.folder import RunFolder
from replayaudit.inquest import Finding
from replayaudit.job import PeerLostError
from replayaudit.spool import Spool, find_command
from replayaudit.steward import StoppedError
from replayaudit.torch import preflight
from replayaudit.torch.check import compiled
from replayaudit.torch.check.levels import NO_CHECKS, Coverage, level_of
from replayaudit.torch.checkpoint import saving
from replayaudit.torch.checkpoint.state import State
from replayaudit.torch.group import GlooGroup
from replayaudit.torch.int8 import Int8Linear
from replayaudit.torch.peer.step import PeerStepper
from replayaudit.torch.replay import trail
from replayaudit.torch.replay.trail import Trail
from replayaudit.torch.replay.verify import Proof, Verifier
from replayaudit.torch.replay.witness import Beneath
from replayaudit.torch.settings import TorchSettings, this_chip
from replayaudit.torch.step import Stepper

P = ParamSpec("P")
T = TypeVar("T")

log = logging.getLogger("replayaudit")


class Audit:
    """Make it on every rank, once the model is wrapped or sharded and has its optimizer.

    `extra` holds what else a restart needs, such as a scheduler: anything with `state_dict` and
    `load_state_dict`. `options` are the fields of `TorchSettings`, of which `run` is required.
    """

    def __init__(
        self,
        model: nn.Module | Sequence[nn.Module],
        optimizer: Optimizer | Sequence[Optimizer],
        *,
        folder: Path | str,
        extra: Mapping[str, Any] | None = None,
        chip: Chip | None = None,
        observer: Observer = lambda _kind, _fields: None,
        beneath: Beneath = lambda _step, _during: contextlib.nullcontext(),
        **options: Any,
    ) -> None:
        models = [model] if isinstance(model, nn.Module) else list(model)
        optimizers = list(optimizer) if isinstance(optimizer, Sequence) else [optimizer]
        self._state = state = State(models, optimizers, extra or {})
        self._group = group = GlooGroup(options.get("deadline_s", TorchSettings.deadline_s))
        chip = chip or this_chip(state.device)
        settings = TorchSettings.of(group, chip, folder, options)
        self._crew = crew = _form_crew(group, chip, settings, observer)
        self._settings = settings = _with_default_peer(settings, crew, models)
        if settings.peer:
            crew.lineage.grade = Grade.clean
        preflight.refuse(crew, preflight.unsupported(state))
        preflight.refuse(crew, preflight.clash(crew, state))
        # What an operator leaves unwritten is fingerprinted too, so it must be the same everywhere.
        torch.utils.deterministic.fill_uninitialized_memory = True  # type: ignore[attr-defined]
        compiled.install()
        level = NO_CHECKS if settings.peer else level_of(settings.screen)
        setup = preflight.environment(state.device) | {"the level": repr(level)}
        first = json.loads(crew.board.meet(json.dumps(setup).encode() * (crew.rank == 0)))
        preflight.refuse(crew, preflight.difference(setup, first, crew.roster.chips[0].name))
        setup |= _program(models)

        self._proof = (
            Proof(crew, Path(settings.verify).absolute(), setup) if settings.verify else None
        )
        start = self._proof.start if self._proof else saving.resume(crew, state, self._resume_point)
        if start and self._proof:
            crew.lineage, problem = saving.load(crew, state, start)
            if problem and start.name.endswith(trail.VERIFIED):
                problem += ". If it is damaged, remove it, and the proof will begin earlier"
            preflight.refuse(crew, problem)
        if self._proof:
            preflight.refuse(crew, self._proof.gap(crew.lineage.state))
        crew.named.update(crew.lineage.convicted)
        if chip.serial in crew.named:
            log.warning("%s has been named; replace its host", chip.name)
        parts = crew, state, settings, level, beneath
        since = Trail(start.name if start else "", crew.lineage.state, chip, setup)
        self._stepper: Stepper
        if self._proof:
            self._stepper = Verifier(*parts, since, self._proof)
        else:
            self._stepper = (PeerStepper if settings.peer else Stepper)(*parts, since)
        with self._stepper.checker:
            self._stepper.tally_state()
        self._due = False  # the step has begun, and its gradient is still to come
        self._depth = 0  # a subclass's step may call its parent's, which runs the hooks too
        for each in state.optimizers:
            each.register_step_pre_hook(self._stepping)
            each.register_step_post_hook(self._stepped)

    @property
    def lineage(self) -> Lineage:
        """The last state that a tally vouched for. It may be one step behind the job."""
        return self._crew.lineage

    @property
    def report(self) -> Coverage | None:
        """The coverage and tolerance of the last step's self-check on this rank."""
        return self._stepper.coverage

    def steps(self, count: int) -> Iterator[int]:
        """Like `range(count)`, but it starts where the job resumes, and writes the checkpoints."""
        crew, stepper, proof = self._crew, self._stepper, self._proof
        if not proof:
            joining.begin_attempt(crew)
            reporting.start_heartbeat(crew)
            self._checkpoint_if_due(crew.lineage.step)
        for done in range(crew.lineage.step, proof.lineage.step if proof else count):
            stepper.rest, self._due = self._state.rest(), True
            with stepper.checker:
                try:
                    yield done
                except GeneratorExit:  # The script has left its loop, or has raised an error.
                    if not proof:
                        atexit.register(self._end_unless_crashed)
                    raise
                finally:
                    stepper.end_update()
            if self._due:
                raise RuntimeError("call the function marked with audit.gradient in every step")
            if not proof:
                self._checkpoint_if_due(done + 1)
        with self._stopping():
            with stepper.checker:
                stepper.tally_state()
            if proof:
                self._certify(proof)
        self._finish()
        if proof:
            raise SystemExit(0)  # the rest of the script is for the end of training

    def gradient(self, function: Callable[P, T]) -> Callable[P, T]:
        """Marks the function that runs forward and backward over all of a step's micro-batches.

        The audit may call it again with the same arguments. Raises `StoppedError` on every rank if
        the step is wrong and is not to be applied.
        """

        @functools.wraps(function)
        def audited(*args: P.args, **kwargs: P.kwargs) -> T:
            if not self._due:
                raise RuntimeError(
                    "call the audited function once in each turn of audit.steps; "
                    "accumulate micro-batches inside it"
                )
            self._due = False
            with self._stopping():
                result: T = self._stepper.gradient(function, (args, kwargs))
            if not self._proof:
                self._stepper.steward.end_window()
            return result

        return audited

    def _stepping(self, *_: Any) -> None:
        self._depth += 1

    def _stepped(self, optimizer: Optimizer, *_: Any) -> None:
        self._depth -= 1
        if not self._depth:
            self._stepper.stepped(optimizer)

    @contextlib.contextmanager
    def _stopping(self) -> Iterator[None]:
        try:
            yield
        except StoppedError as stop:
            chips = {c.serial: c for c in self._crew.roster.chips if c.name in stop.convicted}
            if chips and not self._proof:
                newest = self._stepper.trail.previous
                stop.add_note(trail.advice(self._crew, self._settings.run, newest, chips))
            with contextlib.suppress(PeerLostError):
                self._finish()
            raise
        except PeerLostError:
            self._crew.board.close()  # so that peers who wait for this worker fail at once
            raise

    def _finish(self) -> None:
        if not self._proof:
            reporting.report_end(self._crew)
        if self.report and self._crew.rank == 0 and not self._settings.peer:
            log.warning("replayaudit: in the last step, the screen %s", self.report.describe())
        self._crew.part()
        with contextlib.suppress(PeerLostError):
            self._group.settle()

    def _end_unless_crashed(self) -> None:
        """The service takes silence for trouble, unless the job has said that it ended."""
        if not (hasattr(sys, "last_value") or self._crew.board.closed):
            reporting.report_own_end(self._crew, chips_counted=0)

    def _checkpoint_if_due(self, step: int) -> None:
        stepper = self._stepper
        if stepper.steward.checkpoint_is_due(step):
            stepper.rest = self._state.rest()
            with self._stopping(), stepper.checker:
                stepper.tally_state()
                stepper.steward.save()

    def _certify(self, proof: Proof) -> None:
        """Writes the state that both runs reached, beside the original and under its lineage."""
        crew, rest = self._crew, self._state.rest()
        alike = saving.rest_print(rest) == proof.trails[-1].rest
        if (
            crew.tally.take(differs=not alike)["differs"]
            or crew.lineage.state != proof.lineage.state
        ):
            reason = (
                "all steps match, but not the random state, learning rates or `extra` after them"
            )
            raise StoppedError(Finding(unresolved=reason))
        crew.lineage.CopyFrom(proof.lineage)
        crew.lineage.grade = Grade.clean
        crew.lineage.ClearField("screening")
        path = proof.target.with_name(proof.target.name + trail.VERIFIED)
        if not saving.save(crew, self._state, self._stepper.held, rest, path, rescue=False):
            reason = f"{path} was written wrongly; verify a later checkpoint, on other machines"
            raise StoppedError(Finding(unresolved=reason))
        if crew.rank == 0:
            write_file(path / trail.PROVED, b"")

    def _resume_point(self) -> Path | None:
        crew, settings, path, problem = self._crew, self._settings, "", ""
        if settings.resume != "recommended":
            return Path(settings.resume).absolute() if settings.resume else None
        if crew.rank == 0 and any(crew.folder.path.glob("attempt-*-step-[1-9]*")):
            path, problem = _recommendation(settings)
        preflight.refuse(crew, problem)
        path = crew.board.meet(path.encode()).decode()
        return Path(path) if path else None


def _form_crew(group: GlooGroup, chip: Chip, settings: TorchSettings, observer: Observer) -> Crew:
    spool = Spool.of(settings, chip)
    spool.ensure_agent()
    board = Board(settings.listen_host, RunFolder(settings.folder).secret(), settings.deadline_s)
    lineage = Lineage(grade=Grade.screened if settings.screen else Grade.sampled)
    return joining.form_crew(group, board, spool, chip, settings, observer, lineage)[0]


def _with_default_peer(
    settings: TorchSettings, crew: Crew, models: Sequence[nn.Module]
) -> TorchSettings:
    """A collective. A peer is cheap only where it can check the products without redoing them."""
    if settings.peer != "default":
        return settings
    mine = any(isinstance(each, Int8Linear) for model in models for each in model.modules())
    exact = bool(crew.board.meet(b"y" * mine, max))
    peer = "other host" if exact and settings.screen and crew.roster.host_count > 1 else None
    return replace(settings, peer=peer, ordered_sums=settings.ordered_sums or exact)


def _program(models: Sequence[nn.Module]) -> dict[str, str]:
    """Changed code would differ from the trail on a healthy chip."""
    script = Path(getattr(sys.modules["__main__"], "__file__", ""))
    return {
        "the training script": digest(script.read_bytes() if script.is_file() else b"").hex(),
        "the model": digest(*(type(each).__name__ for m in models for each in m.modules())).hex(),
    }


def _recommendation(settings: TorchSettings) -> tuple[str, str]:
    """The path that the service recommends, or why there is none."""
    how = "give resume=PATH, or resume=None to start again"
    if not settings.service:
        return "", f"{settings.folder} has checkpoints, but no service is set to choose one; {how}"
    command = [find_command(), "resume", str(settings.folder), "--accept", settings.accept]
    try:
        asked = subprocess.run([*command, "--service", settings.service], capture_output=True)
    except OSError as error:
        return "", f"cannot ask the service where to resume: {error}; {how}"
    said = asked.stderr.decode().strip()
    if not asked.stdout:
        return "", f"{said}. Set REPLAYAUDIT_ACCEPT=screened, run `replayaudit verify`, or {how}"
    log.warning("%s", said)
    return asked.stdout.decode().strip(), ""
