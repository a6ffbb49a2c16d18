"""The audit of a job whose framework keeps the loop and the checkpoints. See docs/frameworks.md."""

import abc
import contextlib
import copy
import logging
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import torch

from replayaudit.evidence_pb2 import Grade, Lineage
from replayaudit.group import rendezvous
from replayaudit.job import PeerLostError
from replayaudit.record import checkpoint
from replayaudit.record.files import write_file
from replayaudit.torch.check import memory
from replayaudit.torch.check.fingerprint import Fingerprint, local, unwatched
from replayaudit.torch.checkpoint import foreign, restart
from replayaudit.torch.checkpoint.foreign import Pending
from replayaudit.torch.preflight import refuse
from replayaudit.torch.replay import step_log
from replayaudit.torch.step_audit import Models, StepAudit

log = logging.getLogger("replayaudit")


class Framework(abc.ABC):
    """What an adapter tells the audit about its framework's checkpoints."""

    @abc.abstractmethod
    def contents(self) -> Mapping[str, Any]:
        """What a checkpoint written now must hold of this rank: tensors, DTensors and plain values,
        in nested dicts and lists. All ranks call it together."""

    @abc.abstractmethod
    def read(self, path: Path, rank: int) -> Mapping[str, Any]:
        """The `contents` of any `rank`, as the files have them. It must not be a collective.

        It may give more than that. For a shard it may give the whole tensor, or a function of
        offsets and sizes. checkpoint/formats.py reads the usual formats without trusting a pickle.
        """

    def rescue(self) -> None:  # noqa: B027
        """Writes a checkpoint of the last finished step, within `FrameworkAudit.saving`.

        All ranks call it in the middle of the next step, with the random state and the buffers as
        they were at `begin_step`. The data's position must be saved as it was then, too.
        A framework that cannot do that leaves this out.
        """

    def derived(self, name: str) -> bool:
        """Whether a tensor of the state may be missing from `contents`, because it is there in
        another form or on another rank, or is rebuilt at a restart. docs/checkpoints.md has the
        names. Frozen weights need not be saved. Any other missing tensor taints the checkpoint."""
        return False


class FrameworkAudit(StepAudit):
    """Make it on every rank once torch.distributed is up. Ask it for the `resume_point`, let the
    framework load that, and call `start`. Then mark steps as `StepAudit` says, and write every
    checkpoint within `saving`.

    `folder` is for the audit's own small files. `StepAudit` describes the other arguments.
    """

    def __init__(
        self, framework: Framework, device: torch.device, *, folder: Path | str, **options: Any
    ) -> None:
        self._framework, self._rescuing = framework, False
        self._resumed: Path | None = None
        self._pending: list[Pending] = []
        #: The newest checkpoint that the job has no doubt of.
        self._good: Path | None = None
        self._written: tuple[Path, int] | None = None
        options.setdefault("peer", None)
        if type(framework).rescue is Framework.rescue:
            options["rescue"] = False
        super().__init__(device, folder=folder, **options)
        # No peer vouches for the small things in a framework's checkpoint, such as a scheduler.
        if not self.failure:
            peer = "`clean` needs the audit's own checkpoints, and so replayaudit.torch.Audit"
            self.refuse(peer * bool(self._settings.peer))

    def refuse(self, reason: str) -> None:
        """A collective. If any rank gives a reason why this job cannot be audited, all raise
        SetupError, or in report-only mode say so and go on unaudited."""
        if not self.failure:
            with self._auditing():
                refuse(self._world, reason)

    def resume_point(self, asked: Path | str | None = None, newest: bool = True) -> Path | None:
        """A collective. The checkpoint that the framework is to load, with its files checked.

        `asked` is the one that the script would load. If that is just the `newest`, or is None, a
        run that has begun before gets the one that the service recommends instead. In report-only
        mode the script always has its way.
        """
        self._resumed = asked = Path(asked).absolute() if asked else None
        if not self._may_go_on("resume_point", "not started"):
            return asked
        with self._auditing():
            world, path = self._world, self._choose(asked, newest)
            while (
                path and self._has_manifest(path) and (damage := foreign.find_damage(world, path))
            ):
                older = self._choose(asked, newest)
                refuse(world, damage if older in (path, None) else "")
                if world.rank == 0:
                    log.warning("%s. Falling back to %s", damage, older)
                path = older
            self._resumed = path
        return self._resumed

    def start(
        self, model: Models, optimizer: Any, step: int, extra: Mapping[str, Any] | None = None
    ) -> None:
        """A collective. Call it once the framework has loaded the `resume_point`, and has wrapped
        or sharded the model and the optimizer. `step` is how many steps it says are done."""
        if not self._may_go_on("start", "not started"):
            return
        with self._auditing():
            world, path, name = self._world, self._resumed, ""
            if self._settings.verify:
                refuse(world, "`replayaudit verify` cannot load a framework's checkpoints")
            self._inspect(model, optimizer, extra)
            self._setup[step_log.FRAMEWORK] = type(self._framework).__name__
            if path and self._has_manifest(path):
                world.lineage = self._lineage_of(path, step)
                name = world.folder.checkpoint_path(world.lineage.attempt, step).name
                self._good = path
            elif path or step:
                self._adopt(path, step)
            self._first_step = step
            self._start(name)
            self._stepper.save = self._save

    @contextlib.contextmanager
    def saving(self, path: Path | str) -> Iterator[Pending]:
        """A collective, around the framework's writing of a checkpoint: a folder or a single file.

        Use it between steps. The checkpoint is read back and reported as the context ends. If it
        is written in the background, set the `future` of what this gives, and it will be read back
        at the end of the first step by which that is done on all ranks.
        """
        path = Path(path).absolute()
        pending = Pending(path, Lineage(), [], self._rescuing)
        # A framework may save as it handles an error. That checkpoint gets no certificate.
        between_steps = self._rescuing or self._stage in ("between steps", "begun")
        audited = between_steps and not (self.failure or self._finished)
        if audited:
            with self._auditing():
                self._prepare(pending)
        if not self._joined or self._world.rank == 0:
            for name in checkpoint.MANIFEST, checkpoint.DAMAGED:
                with contextlib.suppress(OSError):  # It was about the files that are replaced now.
                    (foreign.sidecar_folder(path) / name).unlink()
        if self.failure or not audited:
            if self._watching and self._world.rank == 0:
                log.warning("replayaudit: %s is written within a step, so it gets no grade", path)
            yield pending
            return
        self._pending.append(pending)
        with self._untouched():
            yield pending
        with self._auditing():
            self._certify(wait=self._rescuing)

    def protects(self, path: Path | str) -> bool:
        """Whether the framework's retention must keep this checkpoint. It is no collective.

        It must keep the newest certified one of each grade, and any newer one whose certificate
        may be on its way.
        """
        path = Path(path).absolute()
        if not self._joined or not self._settings.honour_pin:
            return False
        feedback = self._world.spool.feedback()
        if path in (self._good, *(p.path for p in self._pending), *map(Path, feedback.pinned)):
            return True
        if self._watching and self._stage in ("gradient", "update") and not self._rescuing:
            return True  # The checkpoint that replaces it will get no certificate.
        # Without an answer from the service the disk would fill, and that would stop training.
        if self.report_only or not self._settings.has_service:
            return False
        try:
            manifest = checkpoint.read_manifest(foreign.sidecar_folder(path))
            lineage = checkpoint.read_lineage(foreign.sidecar_folder(path))
        except ValueError:
            return False
        newest = feedback.certified
        older = (lineage.attempt, lineage.step) < (newest.attempt, newest.step)
        overtaken = older and lineage.step <= newest.step
        return not (overtaken or manifest["problem"] or lineage.grade == Grade.tainted)

    def end_step(self) -> None:
        super().end_step()
        if self._pending and not self.failure:
            with self._auditing():
                self._certify(wait=False)

    def _shut_down(self) -> None:
        with contextlib.suppress(PeerLostError) if self.failure else contextlib.nullcontext():
            self._certify(wait=True)
        super()._shut_down()

    def _choose(self, asked: Path | None, newest: bool) -> Path | None:
        settings = self._settings
        if settings.resume != "recommended":
            return Path(settings.resume).absolute() if settings.resume else None
        if settings.report_only or (asked and not newest):
            return asked
        path = restart.recommended(self._world, settings)
        if not path and asked and self._has_manifest(asked):
            refuse(self._world, f"{asked} is tainted, and none is older. {restart.HOW}")
        return path or asked

    def _has_manifest(self, path: Path) -> bool:
        """A collective, so that all ranks act alike. One of another run does not count."""
        mine = b""
        if self._world.rank == 0 and (foreign.sidecar_folder(path) / checkpoint.MANIFEST).exists():
            mine = b"y"
            with contextlib.suppress(ValueError):  # If it is damaged, all ranks will say so.
                run = checkpoint.read_manifest(foreign.sidecar_folder(path)).get("run")
                mine *= run == foreign.run_of(self._world)
        return bool(self._world.side_channel.all_reduce(mine))

    def _lineage_of(self, path: Path, step: int) -> Lineage:
        world, notes = self._world, foreign.sidecar_folder(path)
        lineage = checkpoint.read_lineage(notes)
        said = f"{path} is of step {lineage.step}, but the framework goes on after step {step}"
        refuse(world, said * (lineage.step != step))
        if checkpoint.read_manifest(notes)["ranks"] != world.group.size:
            # A state's fingerprint depends on how it is sharded. So hold the tensors that were
            # loaded to the files, whose digests have been checked, and take it anew.
            expected = foreign.expect(self._framework.contents(), world.rank)
            loaded = [each for each in expected if each.dtype and "rng" not in each.key.lower()]
            read, device = self._framework.read, self._state.device
            problem = foreign.mismatch(path, world.rank, loaded, read, device)
            refuse(world, problem and f"{path} was not loaded rightly: {problem}")
            # That leaves out what the framework does not save as it is, so it is no proof.
            lineage.state, lineage.grade = "", min(lineage.grade, Grade.screened)
        return lineage

    def _adopt(self, path: Path | None, step: int) -> None:
        """A run may begin at a checkpoint from before the audit, which is then taken as given.

        Later, a checkpoint without a manifest may be one that the audit would not have certified.
        """
        world, origin, known = self._world, self._world.folder.path / "origin", False
        if world.rank == 0:
            if not world.folder.has_begun():
                write_file(origin, f"{step} {path}".encode())
            known = origin.exists() and origin.read_text() == f"{step} {path}"
        known = bool(world.side_channel.all_reduce(b"y" * known))
        unknown = f"{path} was not audited as part of this run, which has begun. {restart.HOW}"
        refuse(world, "" if known or self.report_only else unknown)
        world.lineage.step = step
        # `clean` would say that every step before it had passed its audit.
        world.lineage.grade = min(world.lineage.grade, Grade.screened if known else Grade.tainted)
        if world.rank == 0:
            what = "it is taken as given" if known else "all later checkpoints are tainted"
            log.warning("replayaudit: %s was not audited, so %s", path, what)

    def _prepare(self, pending: Pending) -> None:
        world, stepper = self._world, self._stepper
        self._watch()
        # The framework may be about to replace files that are still to be read back.
        self._certify(wait=any(each.path == pending.path for each in self._pending))
        if not self._rescuing:
            stepper.small_state = self._state.small_state()
            stepper.tally_state()
            if self._written == (pending.path, world.lineage.step):
                rendezvous.begin_attempt(world)  # or the service would hold it to the earlier files
            if not stepper.manager.save():
                pending.problem = "the state is not as it was verified"
        self._written = pending.path, world.lineage.step
        pending.lineage = copy.deepcopy(world.lineage)
        with self._untouched():
            pending.expected = foreign.expect(self._framework.contents(), world.rank)
            voted, derived = (
                (stepper.state_fingerprints, stepper.small_state["buffers"]),
                self._framework.derived,
            )
            unsaved = foreign.unsaved(self._state, *voted, pending.expected, derived)
        pending.problem = pending.problem or unsaved

    def _save(
        self, _fingerprints: list[Fingerprint], small_state: dict[str, Any], _: Path, rescue: bool
    ) -> None:
        """The stepper calls it for every checkpoint, but only a rescue is the audit's own idea."""
        state = self._state
        if not rescue or self.lineage.step == self._first_step:
            return
        with unwatched():
            buffers = {name: local(each).clone() for name, each in state.buffers().items()}
        rng_state, self._rescuing = state.rng_state(), True
        try:
            state.set_rng_state(small_state["chance"])
            state.set_buffers(small_state["buffers"])
            self._framework.rescue()
        finally:
            self._rescuing = False
            state.set_buffers(buffers)
            state.set_rng_state(rng_state)

    def _certify(self, wait: bool) -> None:
        """A collective. Reads back the pending checkpoints that are complete, oldest first."""
        world = self._world
        while self._pending:
            pending, future = self._pending[0], self._pending[0].future
            if world.side_channel.all_reduce(
                b"y" * bool(future and not wait and not future.done()), max
            ):
                return
            with self._untouched():
                try:
                    future and future.result()
                except Exception as error:
                    pending.problem = f"writing it failed: {error!r}"
                world.side_channel.barrier()
                good = foreign.certify(world, pending, self._framework.read, self._state.device)
            del self._pending[0]
            if good and pending.lineage.grade != Grade.tainted:
                self._good = pending.path

    @contextlib.contextmanager
    def _untouched(self) -> Iterator[None]:
        """For code that only reads the state, perhaps through pointers, and needs no check."""
        tensors = [local(each) for each in self._state.tensors().values()]
        with self._stepper.checker.paused(), memory.reading_by_pointer(tensors):
            yield
