"""`FrameworkAudit`: the entry point for a job whose framework owns the loop and the checkpoints.

The framework writes checkpoints in its own format. The audit has other hosts read them back, so
that they can be certified. adapters/ has the ready-made users. See docs/frameworks.md.
"""

import contextlib
import copy
import logging
import os
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import Future
from pathlib import Path
from typing import Any, ClassVar

import torch
from torch.distributed.checkpoint.api import CheckpointException

from replayaudit.evidence_pb2 import Grade, Lineage
from replayaudit.group import rendezvous
from replayaudit.group.world import World
from replayaudit.job import PeerLostError
from replayaudit.manager import StoppedError
from replayaudit.paths import as_path, unserved_among, url_among
from replayaudit.record import checkpoint
from replayaudit.record.files import same_place, write_file
from replayaudit.record.lineage import led_to
from replayaudit.store import FAILURES
from replayaudit.torch.checkpoint import failures, foreign, relaunch, restart, unread
from replayaudit.torch.checkpoint.foreign import Framework, Pending
from replayaudit.torch.checkpoint.keeping import Keeper
from replayaudit.torch.history import private_files, step_log
from replayaudit.torch.internals import unwatched
from replayaudit.torch.kernels.fingerprint import Fingerprint, local
from replayaudit.torch.preflight import SetupError, refuse
from replayaudit.torch.state.training import leaves_of, resolved
from replayaudit.torch.step_audit import Models, StepAudit
from replayaudit.torch.verify.framework_proof import CopyToProve, folder_for

_SECOND_FIT = (
    "this process has trained before, and its next model would be replaced by a checkpoint of that "
    "training. Give each model an output folder of its own, and set neither REPLAYAUDIT_RESUME nor "
    "REPLAYAUDIT_FOLDER. To go on with the same model, have the script ask for its checkpoint"
)
#: In a run's folder: an empty file for each restart that `note_inexact_start` was told of. Its
#: name has the suffix if nothing was lacking.
_INEXACT_STARTS, _EXACT = "inexact-starts", ".exact"
#: A save waits if this many earlier ones are still to be read back.
MAX_UNREAD = 4

log = logging.getLogger("replayaudit")


class FrameworkAudit(StepAudit):
    """Audits a job whose framework runs the loop and writes the checkpoints.

    On every rank, once `torch.distributed` is initialised:

    1. Construct it, and ask it for the `resume_point`.
    2. Let the framework load that checkpoint, and call `start`.
    3. Mark out each step as `StepAudit` describes, and write every checkpoint within `saving`.

    Args:
        framework: Describes the framework's checkpoints.
        device: The device that this rank computes on.
        folder: A folder for the audit's own small files. Every host must see it.
        **options: The fields of `TorchSettings`, of which only `run` is required, and the `chip`,
            `observer` and `inner_mode` of `StepAudit`.

    Raises:
        ValueError: If a setting is invalid, or differs between ranks.
    """

    #: The run folders that this process has audited in, and the checkpoints that it resumed from.
    _taken: ClassVar[frozenset[Path | None]] = frozenset()

    def __init__(
        self, framework: Framework, device: torch.device, *, folder: Path | str, **options: Any
    ) -> None:
        self._framework, self._device, self._rescuing = framework, device, False
        self._taken_before = FrameworkAudit._taken
        self._has_chosen = False
        self._told_to_resume = "resume" in options or "REPLAYAUDIT_RESUME" in os.environ
        #: Whether a person has named the checkpoint that the job resumes from.
        self._was_given = False
        self._resumed: Path | None = None
        #: Whether this is a verifier that has found its target to be right. `finish` certifies it.
        self.has_matched = False
        #: The checkpoints that have yet to be handed to the background, and those that have been.
        self._unwritten: list[Pending] = []
        self._unread: list[Pending] = []
        self._written: tuple[Path, int] | None = None
        #: The step of the last save, and how many saves that step has had.
        self._saves = 0, 0
        #: The attempt and step of the last checkpoint that was read back intact.
        self._intact: tuple[int, int] | None = None
        #: Whether this job's last checkpoint was still in its place when the next save began.
        self._stayed = False
        #: Whether the last save was written beside training. The next one's stall is then so short
        #: that a pass over the state, or writing the step log, would show in it.
        self._saves_aside = False
        if type(framework).rescue is Framework.rescue:
            options["rescue"] = False
        super().__init__(device, folder=folder, **options)
        if self._joined:
            self._keeper = Keeper(self._world, self._settings)
            self._refuse_url(self._settings.folder, "folder")
        if self.verifying:
            unable = "" if private_files.is_on() else "start a verifier with `replayaudit verify`"
            self.refuse(unable if framework.verifiable else "this framework cannot be verified")
            for name in "key", "attempts", "batches", "trails":  # They may be hidden, or wiped.
                private_files.share(self._world.folder.path / name, writable=False)

    @property
    def verifying(self) -> bool:
        """Whether this job is run by `replayaudit verify`, and so must write no checkpoint."""
        return self._joined and bool(self._settings.verify)

    @property
    def newest_good(self) -> Path | None:
        """The newest checkpoint that this job loaded or read back intact, and is not tainted.

        It waits for any that is being read back.
        """
        if self._unread:
            self._stepper.writer.background.join()
        return self._keeper.newest if self._joined else None

    def refuse(self, reason: str) -> None:
        """Lets an adapter reject a job that it cannot audit. All ranks must call it together.

        Args:
            reason: What the user must change, or "" if this rank has no objection.

        Raises:
            SetupError: On every rank, if any gave a reason.
        """
        if not self.failure:
            with self._auditing():
                refuse(self._world, reason)

    def resume_point(self, asked: Path | str | None = None, newest: bool = True) -> Path | None:
        """Chooses the checkpoint that the framework must load, and checks its files for damage.

        Call it on every rank, before `start`. With `report_only` the script's own choice stands.

        Args:
            asked: The checkpoint that the script would load, if any.
            newest: Whether `asked` is merely the newest one, and not the user's explicit choice. If
                so, or if `asked` is None, the service's recommendation replaces it.

        Returns:
            The checkpoint's path, or None to start from step 0. On a store, `str` gives its URL.

        Raises:
            SetupError: If the run has begun before, but has no checkpoint that can be trusted.
        """
        self._has_chosen = True
        self._refuse_url(asked)
        self._resumed = asked = as_path(asked).resolve() if asked else None
        if not self._may_go_on("resume_point", "not started"):
            return asked
        with self._auditing():
            if not self.verifying:
                self._finish_last_read_back()
            world, path = self._world, self._choose(asked, newest)
            while (
                path
                and foreign.has_manifest(self._world, path)
                and (damage := foreign.find_damage(world, path))
            ):
                older = self._choose(asked, newest)
                refuse(world, damage if older in (path, None) else "")
                if world.rank == 0:
                    log.warning("%s. Falling back to %s", damage, older)
                path = older
            self._resumed = path
        return self._resumed

    def start(
        self,
        model: Models,
        optimizer: Any,
        step: int,
        extra: Mapping[str, Any] | None = None,
        weights_from: Sequence[Path | str] = (),
    ) -> None:
        """Begins the audit. Call it on every rank once the framework has loaded the `resume_point`.

        Args:
            model: The model, or a list of modules, as the framework has wrapped or sharded it.
            optimizer: Its optimizer, a wrapper that holds one, or a list of those.
            step: How many steps the framework says are done.
            extra: Other objects, by name, whose `state_dict` has tensors that last between steps,
                or values that the ranks share and should vote on.
            weights_from: Checkpoints whose weights alone the job has loaded. If it is at step 0, it
                inherits what their own runs' audits say of them.

        Raises:
            SetupError: If the job cannot be audited, or its state is not that of the checkpoint.
                Also if nobody asked for the `resume_point`, and there is one.
        """
        if not self._has_chosen:
            missed = self.resume_point()
            problem = (
                f"the script must resume, from {missed}, but it has loaded nothing. Have it load, "
                "as by naming that checkpoint in its own record of the latest. Or set "
                "REPLAYAUDIT_RESUME to from-scratch to start again"
            )
            self.refuse(problem if missed else "")
        if not self._may_go_on("start", "not started"):
            return
        with self._auditing():
            world, path, name = self._world, self._resumed, ""
            self._inspect(model, optimizer, extra)
            self._setup[step_log.FRAMEWORK] = type(self._framework).__name__
            if self.verifying:
                self._proof = self._copy.begin(path, step, self._setup)
                self._proof.lost_position = self._framework.lost_position
            unseen = f"the framework has resumed after step {step} without the audit. {restart.HOW}"
            refuse(world, unseen, when=bool(step and not path and not self.report_only))
            tainted = path and not self._proof and restart.taints(world, self._settings, path)
            if path and foreign.has_manifest(world, path):
                world.lineage = self._lineage_of(path, step)
                name = world.folder.checkpoint_path(world.lineage.attempt, step).name
                self._keeper.note_good(world, path)
            elif path or step:
                self._adopt(path, step)
            if tainted:
                world.lineage.grade = Grade.tainted
            self._first_step = step
            if self._framework.guessed_folder and world.rank == 0 and not self._proof:
                relaunch.note_start(world.folder.path)
            # A script may resume from a checkpoint, and take only its weights.
            self._start(name, [*weights_from, path] if path and not name else weights_from)
            self._stepper.writer.rescue = self._rescue
            if self._framework.reruns_lack_hooks:
                self._stepper.never_train_on_reruns()
            if path and not name and world.lineage.grade != Grade.tainted and not self._proof:
                self._keeper.certify_origin(path)
            if self._proof:
                if not (path or step) and not self._proof.step_logs[0].previous:
                    differs = world.lineage.state != self._proof.step_logs[0].began
                    self._proof.compare_starts(world, "the weights" * differs, suspect=False)
                refuse(world, self._proof.gap(world.lineage.state))

    def note_inexact_start(self, lacks: str) -> None:
        """Keeps a job or a proof from going on otherwise than the run. Call it after `start`.

        All ranks call it. A proof whose start lacks something never dissents.

        Args:
            lacks: What the loaded checkpoint lacks that an unbroken job had, or "".

        Raises:
            SetupError: If it lacks something, and no person gave that checkpoint's path. In a
                verifier, if either it or the run lacked something here, but not both.
        """
        if self.failure or not (lacks or self._first_step):
            return
        notes, step = self._world.folder.path / _INEXACT_STARTS, self._first_step
        if not self._proof:
            other = f"{lacks}, so this job may differ from an unbroken one"
            if lacks and not (self._was_given or self.report_only):
                self.refuse(f"{other}. To accept that, set REPLAYAUDIT_RESUME to that path")
            if lacks and self._world.rank == 0:
                log.warning("replayaudit: %s", other)
            with contextlib.suppress(OSError):
                if self._world.rank == 0:
                    notes.mkdir(exist_ok=True)
                    name = f"attempt-{self.lineage.attempt}-step-{step}"
                    write_file(notes / (name if lacks else name + _EXACT), b"")
            return
        run, reason, self._proof.lacks = self._proof.lineage, "", lacks
        if self._world.rank == 0:
            attempts = run.attempt, *(each.attempt for each in run.ancestors)
            names = [f"attempt-{each}-step-{step}" for each in attempts]
            with private_files.real_files():
                inexact = any((notes / each).exists() for each in names)
                exact = any((notes / (each + _EXACT)).exists() for each in names)
            if lacks and not inexact:
                if not self._proof.begins_at_a_restart:
                    reason = f"{lacks}. Remove that copy, so that the proof begins earlier"
                elif exact:  # An older version left no note, and most steps have only one save.
                    reason = f"{lacks}. Remove that copy, and verify the save that the run was "
                    reason += "restarted from"
            elif inexact and not lacks:
                reason = f"the run was restarted from an earlier save of step {step} than "
                reason += f"{self._resumed}. Remove that copy, and verify the earlier save"
        self.refuse(reason)

    def begin_step(self) -> None:
        """As `StepAudit.begin_step`."""
        if self.has_matched:
            self.finish()
        if self._at_target:
            self._framework.rescue()  # The script saves nothing here, so the target is a rescue.
            self.refuse("the script no longer saves a checkpoint at this step")
        super().begin_step()

    @property
    def _at_target(self) -> bool:
        """Whether this is a verifier that has run all of its steps."""
        return bool(self._proof and self._first_step + self._steps_run == self._proof.lineage.step)

    @contextlib.contextmanager
    def saving(self, path: Path | str) -> Iterator[Pending]:
        """Wraps the framework's writing of a checkpoint, so that it can be certified.

        Enter it on every rank, between steps. On leaving it, other hosts read the files back, and
        the checkpoint is reported to the service. Training goes on meanwhile if the framework
        `reads_in_background`. If `path` holds a good checkpoint, that is first moved into a folder
        `replayaudit-previous` beside it, since the new one may be bad.

        Args:
            path: Where the framework will write: a folder or a single file.

        Yields:
            A handle. If the files are written in the background, set its `future` to anything with
            `done()` and `result()`. They are then read back in the background too, once all ranks
            are done.

        Raises:
            StoppedError: On every rank, if the last update was wrong. Nothing is written then.
            SetupError: If `path` is a URL other than s3://.
            SystemExit: Under `replayaudit verify`, once the checkpoint is proved.
        """
        self._refuse_url(path)
        path = _place_to_write(path)
        pending = Pending(path, Lineage(), [], self._rescuing)
        if self.verifying:
            sound = self._stage in ("between steps", "begun") and not self.failure
            if sound and self._at_target and not self.has_matched:
                with self._auditing():
                    self._stepper.committed.small = self._state.small_state()
                    self._stepper.tally_state()
                    with self._stepper.committed.held.reading():
                        self._expect(pending, self._framework.contents())
                        device = self._state.device
                        self.has_matched = self._copy.compare(pending, self._framework, device)
                if self.has_matched and not self._framework.proves_to_step_end:
                    self.finish()
            yield pending
            return
        # A framework may save as it handles an error. That checkpoint gets no certificate.
        between_steps = self._rescuing or self._stage in ("between steps", "begun")
        audited = between_steps and not (self.failure or self._finished)
        if audited:
            with self._auditing():
                self._prepare(pending)
                self._keeper.make_room(path, together=True)
            if self._world.rank == 0 and not self.failure:
                foreign.forget(path)
        if self.failure or not audited:
            self.make_room(path)
            if self._watching and self._world.rank == 0:
                log.warning("replayaudit: %s is written within a step, so it gets no grade", path)
            yield pending
            return
        self._unwritten.append(pending)
        with self._stepper.committed.held.reading():
            yield pending
        with self._auditing():
            self._certify(wait=self._rescuing)
            if self._unwritten:
                unread.note_expected(self._world, pending)

    def note_complete(self, pending: Pending) -> None:
        """Lets a restart go on from an asynchronous save, even if the job is killed at once.

        Call it before a script can learn that the save has ended, if that script may delete older
        checkpoints without asking `protects`. It uses no collective, and only rank 0's call counts.

        Args:
            pending: What `saving` yielded. All ranks must have finished writing its files.
        """
        if any(each is pending for each in self._unwritten) and self._world.rank == 0:
            unread.note_complete(self._world, pending)

    def make_room(self, path: Path | str) -> None:
        """Moves a good checkpoint aside, before something that gets no grade is written over it.

        Call it on every rank in place of `saving`, as for weights alone. It uses no collective.

        Args:
            path: Where the framework will write.

        Raises:
            OSError: If the checkpoint cannot be moved, or too few hosts make this call. With
                `report_only` the framework may write all the same.
        """
        if self.verifying or unserved_among(path=path):  # No audited checkpoint lies there.
            return
        path = _place_to_write(path)
        if any(each.path == path for each in self._unread):
            self._stepper.writer.background.join()
        try:
            if self._joined:
                self._keeper.make_room(path, together=False)
        except OSError as error:
            if not self.report_only:
                raise
            log.error("replayaudit: %s is overwritten, as it cannot be moved: %s", path, error)
        if not self._joined or self._world.rank == 0:
            foreign.forget(path)

    def protects(self, path: Path | str) -> bool:
        """Says whether a checkpoint must be kept. Call it before the framework deletes an old one.

        Any rank may call it alone.

        Args:
            path: The checkpoint.

        Returns:
            True for the newest certified checkpoint of each grade, for the one that would replace
            it if a sample failed, for any newer one that may yet be certified or proved, for the
            one that `replayaudit verify` is proving, for the one that the run began from, and for
            those of other lineages and runs.
        """
        path = as_path(path).resolve()
        if not self._joined:
            return False
        # In mid-step, the checkpoint that replaces it will get no certificate.
        ungraded = self._watching and self._stage in ("gradient", "update") and not self._rescuing
        is_pending = any(each.path == path for each in self._unwritten + self._unread)
        if is_pending or (ungraded and self._settings.honour_pin):
            return True
        return self._keeper.protects(path)

    def why_not_to_load(self, path: Path | str) -> str:
        """Checks an earlier checkpoint that the framework will load once training is over.

        Call it on every rank, after the last step and before `finish`.

        Args:
            path: The checkpoint, such as the one with the best metric.

        Returns:
            What is wrong with it, or "" if its files hold a state that led to the job's own.
        """
        if not self._may_go_on("why_not_to_load", "between steps", "begun"):
            return ""
        with self._auditing():
            world, path = self._world, as_path(path).resolve()
            self._certify(wait=True)
            if not foreign.has_manifest(world, path):
                # What was written before the audit began is taken as given.
                untainted = foreign.earlier_grade(world, path) != Grade.tainted
                given = untainted and self._keeper.origin()
                return "" if given else f"{path} was not audited as part of this run"
            if foreign.find_damage(world, path):
                return f"{path} does not hold the state that the ranks verified"
            saved, job = checkpoint.read_lineage(foreign.sidecar_folder(path)), world.lineage
            forgotten = len(job.ancestors) == rendezvous.MAX_ANCESTORS
            if not (led_to(saved, job) or (forgotten and saved.attempt < job.ancestors[0].attempt)):
                return f"{path} is of an attempt that this job does not go on from"
        return ""

    def end_step(self) -> None:
        """As `StepAudit.end_step`.

        It also begins to read back the checkpoints that the framework has finished meanwhile.
        """
        super().end_step()
        if self._unwritten and not self.failure:
            with self._auditing():
                self._certify(wait=False)

    def finish(self) -> None:
        """As `StepAudit.finish`. It first waits for checkpoints that are still being written.

        Raises:
            SystemExit: Under `replayaudit verify`, once the checkpoint is proved.
        """
        if self.has_matched and not self.failure:
            with self._auditing(), self._stepper.committed.held.reading():
                self._copy.certify(self._framework, self._state.device)
        # Ending the audit takes its kernels out of the dispatcher, which a writer may be using.
        if (self._unwritten or self._unread) and not self.failure:
            with self._auditing():
                self._certify(wait=True)
        super().finish()
        if self.has_matched:
            raise SystemExit(0)  # Skip the rest of the script, which may publish a model.

    def _unwatch(self) -> None:
        # As in `finish`. After any other failure, the writer's peers may be gone.
        for pending in self._unwritten if isinstance(self.failure, StoppedError) else ():
            with contextlib.suppress(Exception):  # `_certify` reports it.
                pending.future and pending.future.result()
        super()._unwatch()

    def _shut_down(self) -> None:
        with contextlib.suppress(PeerLostError) if self.failure else contextlib.nullcontext():
            self._certify(wait=True)
        if self._resumed and not self._steps_run and self._world.rank == 0:
            log.warning(
                "replayaudit: NO STEP WAS TRAINED, since the job resumed from %s, where its run "
                "had ended. To train again from the start, use a new output folder",
                self._resumed,
            )
        super()._shut_down()

    def _refuse_url(self, path: Path | str | None, name: str = "checkpoint") -> None:
        """It uses no collective, since one rank alone may save as it handles an error."""
        problem = (unserved_among if self._framework.uses_stores else url_among)(**{name: path})
        if problem and not (self.failure or self._finished):
            with self._auditing():
                raise SetupError(problem)

    def _finish_last_read_back(self) -> None:
        """Has a complete save certified, if the last start was killed before it could."""
        world, settings, read = self._world, self._settings, self._framework.read
        for pending in unread.finish(world, read, self._device, settings.embedded):
            self._note_reported(world, pending)
            if world.rank == 0 and not (restart.is_ordered(settings) or settings.report_only):
                restart.await_grade(world, settings, pending.lineage)

    def _choose(self, asked: Path | None, newest: bool) -> Path | None:
        settings = self._settings
        if self.verifying:
            target = as_path(settings.verify).resolve()
            self._proof_folder = folder_for(self._world, target)
            self._copy = CopyToProve(self._world, target, self._proof_folder, self._framework)
            return self._copy.start
        world, ordered = self._world, restart.is_ordered(settings)
        guarded, folder = not (ordered or settings.report_only), settings.folder.resolve()
        if guarded and not asked:
            again = folder in self._taken_before and world.rank == 0
            refuse(world, _SECOND_FIT if again and restart.has_checkpoints(world) else "")
        if guarded:
            refuse(world, restart.settle_saves(world, settings) if world.rank == 0 else "")
        origin = self._keeper.origin() if world.rank == 0 and world.folder.has_begun() else None
        began_from = origin[1] if origin and origin[1].is_absolute() else None
        path = restart.choose(world, settings, asked, newest, began_from)
        homes, other = self._framework.saves_in() if world.rank == 0 else None, ""
        if homes is not None:
            unasked = None if path in (asked, began_from) else path
            guessed = guarded and self._framework.guessed_folder
            other = restart.other_experiment(world, homes, unasked, guessed)
            if guessed and path and not self._told_to_resume and self._framework.looks_new():
                other = other or relaunch.objection(world.folder.path)
        refuse(world, other)
        self._was_given = ordered or (path == asked and not newest)
        if path and ordered:
            refuse(world, _SECOND_FIT if path != asked and path in self._taken_before else "")
        elif guarded and not path:
            found = self._existing(asked) if world.rank == 0 else None
            with contextlib.suppress(ValueError, OSError):  # What cannot be read may be sound.
                while found and restart.make_way(world, found):
                    found = self._existing(asked)
            problem = f"this job would begin at step 0, but its folder holds {found}. {restart.HOW}"
            refuse(world, problem if found else "")
        FrameworkAudit._taken |= {folder, path}
        return path

    def _existing(self, failed: Path | None) -> Path | None:
        """Earlier training in the job's way. `failed` is a failed save that it asked to load."""
        framework = self._framework
        if type(framework).existing is not Framework.existing or not failed:
            return framework.existing()
        if failed.exists():
            return failed
        patterns = framework.compared_files
        alike = (p for p in failed.parent.glob("*/") if any(any(p.glob(n)) for n in patterns))
        return max(alike, default=None)

    def _lineage_of(self, path: Path, step: int) -> Lineage:
        """The lineage of the checkpoint that the framework has just loaded."""
        world, notes = self._world, foreign.sidecar_folder(path)
        lineage = checkpoint.read_lineage(notes)
        said = f"{path} is of step {lineage.step}, but the framework goes on after step {step}"
        refuse(world, said * (lineage.step != step))
        if checkpoint.read_manifest(notes)["ranks"] != world.group.size:
            # The number of ranks has changed, and the state's fingerprint depends on its sharding.
            # So compare the loaded tensors with the files, whose digests have been checked, and let
            # the first tally take a new fingerprint.
            expected = foreign.expect(self._framework.contents(), world.rank)
            loaded = [each for each in expected if each.dtype and "rng" not in each.key.lower()]
            read, device = self._framework.read, self._state.device
            problem = foreign.mismatch(path, world.rank, loaded, read, device)
            saved = checkpoint.read_manifest(notes)["ranks"]
            refuse(
                world,
                problem and f"{path} is of {saved} ranks, and does not fit this job: {problem}",
            )
            # That misses tensors which are saved in another form, so it is not enough for `clean`.
            lineage.state, lineage.grade = "", min(lineage.grade, Grade.screened)
        elif key := foreign.misloaded_setting(
            world, path, self._framework.contents(), self._framework.read
        ):
            refuse(world, f"only some ranks have loaded {key} as it is in {path}; start again")
        return lineage

    def _adopt(self, path: Path | None, step: int) -> None:
        """Starts from a checkpoint that the audit has no manifest for.

        A new run may do that, and the checkpoint is then taken on trust. In a run that has begun,
        such a checkpoint may be one that failed the audit, so it is refused.
        """
        world, known = self._world, False
        if world.rank == 0:
            if not world.folder.has_begun():
                world.folder.note_origin(step, path)
            origin = self._keeper.origin()
            known = bool(origin and origin[0] == step and same_place(origin[1], str(path)))
        known = bool(world.side_channel.all_reduce(b"y" * known))
        unknown = f"{path} was not audited as part of this run, which has begun. {restart.HOW}"
        refuse(world, "" if known or self.report_only else unknown)
        world.lineage.step = step
        # `clean` would say that every step before it had passed its audit.
        grade = min(Grade.screened, foreign.earlier_grade(world, path)) if known else Grade.tainted
        world.lineage.grade = min(world.lineage.grade, grade)
        if world.rank == 0:
            tainted = grade == Grade.tainted
            what = "it is taken as given" if not tainted else "all later checkpoints are tainted"
            why = "is tainted" if known and tainted else "was not audited as part of this run"
            log.warning("replayaudit: %s %s, so %s", path, why, what)

    def _prepare(self, pending: Pending) -> None:
        """Verifies the state, and fingerprints what the framework is about to write."""
        world, stepper = self._world, self._stepper
        self._watch()
        # The framework may be about to replace files that are still to be read back.
        earlier = self._unwritten + self._unread
        self._certify(wait=self._rescuing or any(each.path == pending.path for each in earlier))
        if not self._rescuing:
            stepper.committed.small = self._state.small_state()
            stepper.tally_state(rechecks=not self._saves_aside)
        # A script may delete an earlier step's checkpoint, if its save has returned.
        returned = (each.lineage.step for each in self._unread if not each.future)
        if len(self._unread) >= MAX_UNREAD or any(step != world.lineage.step for step in returned):
            stepper.writer.background.settle()
        if self._framework.script_owns_files and self._written:
            self._stayed = False
            with contextlib.suppress(*FAILURES, ValueError):
                self._stayed = world.rank > 0 or foreign.is_sound(self._written[0])
        voted = self._still_as_voted()
        with self._stepper.committed.held.reading():
            contents = self._framework.contents()
        if not self._rescuing:
            self._vote_on_shared_values(stepper.committed.small, contents)
            if self._written == (pending.path, world.lineage.step):
                # The same checkpoint is written twice. In one attempt, the service would take the
                # new files for damage to the old.
                rendezvous.begin_attempt(world)
            self._note_failed(world, pending.path)  # until it is complete
            if not stepper.manager.save():
                pending.problem = "the state is not as it was verified"
            if self._saves_aside:
                pending.write_log = stepper.writer.take_log()
            else:
                stepper.writer.take_log()(world)
        self._written = pending.path, world.lineage.step
        pending.lineage = copy.deepcopy(world.lineage)
        with self._stepper.committed.held.reading():
            self._expect(pending, contents, voted)

    def _still_as_voted(self) -> dict[foreign.Place, Fingerprint]:
        """The fingerprints of the state's tensors that no software has written since the tally."""
        committed, tensors = self._stepper.committed, self._state.tensors().values()
        now = resolved(committed.held.peek(list(map(local, tensors))))
        compared = zip(tensors, now, committed.fingerprints, strict=True)
        return {foreign.place_of(tensor): each for tensor, each, was in compared if each == was}

    def _note_failed(self, world: World, path: Path) -> None:
        """A step's save has not failed if it lies intact under another name."""
        if self._intact != (world.lineage.attempt, world.lineage.step):
            restart.note_failed(world, world.lineage, path)

    def _expect(
        self,
        pending: Pending,
        contents: Mapping[str, Any],
        known: Mapping[foreign.Place, Fingerprint] = {},
    ) -> None:
        step = self.lineage.step
        pending.nth = self._saves[1] + 1 if self._saves[0] == step else 1
        self._saves = step, pending.nth
        pending.expected = foreign.expect(contents, self._world.rank, known)
        listed = (each for _, each in leaves_of("", contents) if isinstance(each, torch.Tensor))
        as_voted = known.keys() & map(foreign.place_of, listed)
        voted = self._stepper.committed.fingerprints, self._stepper.committed.small["buffers"]
        unsaved = foreign.unsaved(self._state, *voted, pending.expected, self._framework, as_voted)
        pending.problem = pending.problem or unsaved

    def _rescue(self, small_state: Mapping[str, Any]) -> None:
        """The framework starts all other saves."""
        state = self._state
        if self.lineage.step == self._first_step:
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
        """Hands the checkpoints that are written to the background, in order. All ranks call it.

        If told to `wait`, it returns once all checkpoints are reported.
        """
        while self._unwritten and self._hand_over(self._unwritten[0], wait):
            pass
        if wait and self._unread:
            self._stepper.writer.background.settle()

    def _hand_over(self, pending: Pending, wait: bool) -> bool:
        """Returns False if it must wait for the framework first."""
        world, future, background = self._world, pending.future, self._stepper.writer.background
        read: foreign.Reader = self._framework.read
        may_move = self._framework.script_owns_files and not (future or self._stayed)
        ranks = world.tally.take(
            writing=bool(future and not wait and not future.done()),
            has_future=bool(future),
            # Only of a real future is it known that another thread may wait for it.
            lacks_real_future=not isinstance(future, Future),
            reads_here=may_move or not self._framework.reads_in_background,
        )
        waits_here = bool(ranks["reads_here"] or ranks["lacks_real_future"])
        self._saves_aside = not waits_here
        if waits_here:
            if ranks["writing"]:
                return False
            with self._stepper.committed.held.reading():
                _await_files(world, pending)
                if ranks["reads_here"]:
                    read = foreign.opened_now(world, pending.path, read)

        def work(frozen: World) -> list[int] | None:
            frozen.lineage = pending.lineage
            if not waits_here:
                _await_files(frozen, pending)
            return self._read_back(frozen, pending, read)

        self._unread.append(self._unwritten.pop(0))
        background.start(work, self._act_on_read_back)
        if ranks["reads_here"] and not ranks["has_future"]:
            background.settle()
        return True

    def _read_back(self, world: World, pending: Pending, read: foreign.Reader) -> list[int] | None:
        """Runs in the background. Returns None if the checkpoint is right, or else the suspects."""
        if not foreign.certify(world, pending, read, self._state.device):
            is_intact = self._intact == (pending.lineage.attempt, pending.lineage.step)
            restart.note_failed(world, pending.lineage, None if is_intact else pending.path)
            unread.forget(world, pending, with_earlier=False)
            return self._suspects(world, pending)
        self._note_reported(world, pending)
        if pending.lineage.grade != Grade.tainted:
            self._keeper.note_good(world, pending.path)
        return None

    def _note_reported(self, world: World, pending: Pending) -> None:
        world.side_channel.barrier()  # Until all hosts have reported it, it is unfinished.
        self._intact = pending.lineage.attempt, pending.lineage.step
        restart.note_failed(world, pending.lineage, None)
        unread.forget(world, pending, with_earlier=True)

    def _act_on_read_back(self, suspects: list[int] | None) -> None:
        pending, failed = self._unread.pop(0), self._stepper.writer.failures
        if suspects is not None:
            failed.note(pending.lineage, suspects, pending.path.name)
            return
        failed.note_good(pending.lineage.step)
        if pending.lineage.grade != Grade.tainted and self._world.rank == 0:
            self._keeper.prune(beside=pending.path)

    def _suspects(self, world: World, pending: Pending) -> list[int]:
        """The ranks that may have written wrong values into a checkpoint. All ranks call it."""
        # A state that the script had changed, or that was not written, says nothing of a chip.
        if failures.gather(world, [world.rank] if pending.problem else []):
            return []
        holders = failures.gather(world, [world.rank] if pending.has_other_values else [])
        if holders and self._framework.rank_0_writes:
            return sorted({0, *holders}) if len(holders) == 1 else [0]
        return holders


def _await_files(world: World, pending: Pending) -> None:
    """Waits until every rank has written its part, and lists the files. All ranks call it."""
    unread.note_expected(world, pending)
    try:
        pending.future and pending.future.result()
    except (Exception, CheckpointException) as error:
        pending.problem = f"writing it failed: {error!r}"
    if not world.side_channel.all_reduce(b"y" * bool(pending.problem), max) and world.rank == 0:
        unread.note_complete(world, pending)
    world.side_channel.barrier()


def _place_to_write(path: Path | str) -> Path:
    """Resolves a path. But a link to a single file is replaced by a save, and not followed."""
    path = as_path(path)
    return path.resolve() if path.is_dir() else path.parent.resolve() / path.name
