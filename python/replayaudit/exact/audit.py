"""`Audit`: the entry point for an exact trainer.

It joins a group, steps until done, and finishes.
"""

import contextlib
import json
import logging
import os
from pathlib import Path

from replayaudit.doctor import check_set_up
from replayaudit.evidence_pb2 import Chip, Claim, Grade, Lineage
from replayaudit.exact import reopening
from replayaudit.exact.stepping import Stepper
from replayaudit.exact.world import ExactWorld, data_has_changed, share_state
from replayaudit.group import admission, rendezvous, reporting
from replayaudit.group.side_channel import SideChannel
from replayaudit.group.world import Observer
from replayaudit.job import Group, Job, PeerLostError
from replayaudit.manager import StoppedError, admit
from replayaudit.paths import refuse_urls
from replayaudit.record import checkpoint, marks
from replayaudit.record.folder import RunFolder, where_saved, written_on_one_host
from replayaudit.record.spool import Spool
from replayaudit.replay.inquest import Finding
from replayaudit.replay.links import AccusedLinks
from replayaudit.replay.sampling import Sampling
from replayaudit.settings import FROM_SCRATCH, Settings

_NEW, _LOADED, _TRAINED = range(3)

log = logging.getLogger("replayaudit")


class Audit:
    """Runs an exact job's steps under audit, and writes its checkpoints.

    Every rank makes the same calls, in the same order:

        audit = Audit(job, chip, settings)
        audit.join(group)
        while audit.lineage.step < steps:
            audit.step()
        audit.finish()

    Any of them may raise `PeerLostError`. The job's committed state is then intact. Call `leave`,
    form the group again for as long as `may_rejoin`, and `join` it. Workers that were replaced get
    the state from the others.

    Args:
        job: The trainer.
        chip: This worker's identity. Its `serial` must be unique, and follow the hardware.
        settings: How to audit.
        resume: A checkpoint to load into `job`. With None the job starts from its present state,
            but only in a folder without checkpoints, or if `REPLAYAUDIT_RESUME` is "from-scratch".
            That word may also stand in place of the path.
        observer: Is called with the kind and the fields of each event, such as an alarm, a replay
            or a checkpoint. scenarios/README.md lists them.

    Raises:
        ValueError: If `resume` is damaged, unaudited or of another model, or if this host could not
            send evidence to the service.
    """

    def __init__(
        self,
        job: Job,
        chip: Chip,
        settings: Settings,
        resume: Path | None = None,
        observer: Observer = lambda _kind, _fields: None,
    ) -> None:
        self._job, self._chip, self._settings, self._observer = job, chip, settings, observer
        refuse_urls(folder=settings.folder, resume=resume)
        folder = RunFolder(settings.folder)
        self._key, self._secret = folder.key(), folder.secret()
        check_set_up(settings, chip)
        self._spool = Spool.of(settings, chip)
        self._sampling = Sampling(
            self._key, job.micro_batches, settings.replay_share, settings.checkpoint_every
        )
        self._from_scratch = str(resume or os.environ.get("REPLAYAUDIT_RESUME")) == FROM_SCRATCH
        resume = where_saved(Path(resume)) if resume and not self._from_scratch else None
        self._origin = _LOADED if resume else _NEW
        self._from_one_host = False  # whether one host alone vouches for the state held here
        #: Why the checkpoint to load is gone. A replaced worker gets the state from the others.
        self._gone: ValueError | None = None
        if resume and folder.has_replaced(resume):
            self._gone, self._start = checkpoint.unusable(resume, "it is gone"), Lineage(state="?")
        elif resume:
            try:
                self._start = checkpoint.load(resume, job, self._key)
            except checkpoint.DamageError:
                checkpoint.report_damage(resume, chip.host)
                raise
            if problem := folder.take_in(resume):
                raise ValueError(problem)
            if marks.taints(resume, folder, admission.shared_service(settings, self._spool)):
                self._start.grade = Grade.tainted
            self._from_one_host = written_on_one_host(resume)
        else:
            self._start = Lineage(state=job.adopt().hex(), grade=Grade.clean)
        if not self._start.state:
            raise ValueError(f"{resume} was written without the audit, so it cannot be trusted")
        self._has_begun = False  # an attempt of its own
        self._side_channel: SideChannel | None = None
        self._stepper: Stepper | None = None
        self._world: ExactWorld | None = None  # the last that formed

    @property
    def lineage(self) -> Lineage:
        """The committed state's attempt and step, and the best grade that it can get."""
        return self._stepper.world.lineage if self._stepper else self._start

    def join(self, group: Group) -> None:
        """Agrees with the other ranks on the state to go on from, and begins a new attempt.

        Call it before the first step, and again after each `PeerLostError`.

        Args:
            group: A newly formed group of all ranks.

        Raises:
            PeerLostError: If a rank fails.
            ValueError: If the ranks differ in their settings or their initial state, if none has an
                intact state, or if the job would begin at step 0 beside checkpoints, unordered.
            StoppedError: If a chip is named and not repaired, and `on_error` is "stop".
            OSError: On every rank, if the run's folder cannot be read or written.
        """
        world, on_disk = self._form(group)
        # A job that has trained may have waited long for a lost host.
        if not on_disk and world.side_channel.all_reduce(b"!" * self._has_begun, max):
            world.stop_if_superseded(since=world.lineage.attempt)
        try:
            admit(world, self._settings)
        except StoppedError as stop:
            self._note_end(world, stop)
            raise
        world.links = AccusedLinks.load(world)  # Admission may have learnt of a repair.
        _refuse_to_start_over(world, self._from_scratch)
        new_data = on_disk and data_has_changed(world)
        barred = set(world.named)
        open_claims = reopening.reopen_cases(
            world, self._settings, self._sampling, trains_next=True
        )
        self._meet_convicted(world, world.named - barred)
        self._stepper = Stepper(world, self._settings, self._sampling, open_claims, on_disk)
        rendezvous.begin_attempt(world)
        self._has_begun = True
        reporting.start_heartbeat(world)
        # The data has changed since this checkpoint. Save it again under the new attempt, or the
        # next restart would go back to the abandoned branch.
        if new_data:
            self._stepper.manager.save()
        self._checkpoint_if_due()  # That of step 0, or one that the loss of a rank interrupted.

    def settle(self, group: Group) -> list[Claim]:
        """Decides the cases that a crash left open, without training any further.

        Call it in place of `join`, on any machines, with as many workers as the job had.

        Args:
            group: A newly formed group of all ranks.

        Returns:
            The claims that are still undecided.

        Raises:
            PeerLostError: If a rank fails.
        """
        world, _ = self._form(group)
        reopening.reopen_cases(world, self._settings, self._sampling, trains_next=False)
        open_claims = rendezvous.open_claims(world, every=True)
        world.leave()
        self.leave()
        return open_claims

    def step(self) -> None:
        """Trains one step, and writes a checkpoint if one is due. Call it after `join`.

        Raises:
            StoppedError: On every rank, if the step is wrong and was not applied, or if the service
                has named one of the job's chips. The audit has then finished.
            PeerLostError: If a rank fails.
        """
        stepper = self._joined()
        try:
            stepper.respond_to_bad_writers()  # only now, so that a job that is done can finish
            stepper.step()
            stepper.report_launch()
            self._checkpoint_if_due()
            stepper.manager.end_window()
        except StoppedError as stop:
            with contextlib.suppress(PeerLostError):
                stepper.save_again_if_spoilt()  # the rescue
                self._disband(stepper.world)
            self._note_end(stepper.world, stop)
            raise

    def finish(self) -> None:
        """Tells the service that the job has ended, and disconnects. Call it after the last step.

        Raises:
            PeerLostError: If a rank fails.
        """
        world = self._joined().world
        self._disband(world)
        self._note_end(world, None)

    def may_rejoin(self) -> bool:
        """Looks in the run's folder to see whether the other ranks have ended without this one.

        A stall or a cut can let some ranks reach the end while the rest lose touch with them. So
        after a `PeerLostError`, call it every few seconds while you wait for the group to form.

        Returns:
            False if the others have finished. No group will form, so exit.

        Raises:
            StoppedError: If they have stopped.
        """
        world = self._world
        if not (world and (noted := world.folder.end_of(world.roster.identity))):
            return True
        if why := json.loads(noted):
            reason, convicted, suspects = why
            chips = {name: Chip(name=name) for name in convicted}
            raise StoppedError(Finding(chips, unresolved=reason, suspects=set(suspects)))
        return False

    def leave(self) -> None:
        """Disconnects at once, so that other ranks stop waiting for this one.

        Call it after an error.
        """
        if self._side_channel:
            self._side_channel.close()
            self._side_channel = None

    def _meet_convicted(self, world: ExactWorld, serials: set[str]) -> None:
        """Treats the chips that reopened cases have convicted as the next start would."""
        ranks = world.roster.rank_of
        chips = {each: world.roster.chips[ranks[each]] for each in serials if each in ranks}
        if not chips:
            return
        heeds = world.from_storage(
            lambda: b"y" * admission.has_service(self._settings, self._spool)
        )
        if heeds and admission.meet_named(world, self._settings, sorted(chips)):
            world.leave()
            self._note_end(world, stop := StoppedError(Finding(chips)))
            raise stop

    def _disband(self, world: ExactWorld) -> None:
        reporting.report_end(world)
        world.leave()
        self.leave()

    def _note_end(self, world: ExactWorld, stop: StoppedError | None) -> None:
        if not world.all_left:
            why = [str(stop), stop.convicted, stop.suspects] if stop else []
            world.folder.note_end(world.roster.identity, json.dumps(why).encode())

    def _form(self, group: Group) -> tuple[ExactWorld, bool]:
        """Holds the rendezvous and shares the state.

        Also says whether that came from a checkpoint.
        """
        self.leave()
        self._spool.ensure_agent()
        job, chip, settings, held = self._job, self._chip, self._settings, self.lineage
        self._side_channel = side_channel = SideChannel(
            settings.listen_host, self._secret, settings.deadline_s
        )
        job.discard()
        intact = job.adopt().hex() == held.state
        holds = rendezvous.describe_state(self._origin, held) if intact else None
        parts = group, side_channel, self._spool, chip, settings, self._observer
        formed, holders = rendezvous.form_world(*parts, held, holds, job.assignment(1, 0))
        if self._gone and not any(origin == _TRAINED for origin, *_ in holders):
            raise self._gone
        self._world = world = ExactWorld.of(formed, job)
        share_state(world, holders)
        self._gone = None
        world.bar_convicted()
        is_newest = holds is not None and holds[:3] == max(holders)[:3]
        _taint_what_one_host_trained(world, is_newest and self._from_one_host)
        self._from_one_host = world.roster.host_count == 1
        world.note_replay_share(self._sampling.share)
        world.data_order = job.data_order
        self._start, self._stepper, self._origin = world.lineage, None, _TRAINED
        return world, max(holders)[0] == _LOADED

    def _joined(self) -> Stepper:
        if not (self._stepper and self._side_channel):
            raise PeerLostError("this worker is in no group; call join first")
        return self._stepper

    def _checkpoint_if_due(self) -> None:
        stepper = self._joined()
        if stepper.manager.checkpoint_is_due(self.lineage.step):
            stepper.manager.save()
        stepper.save_again_if_spoilt()


def _taint_what_one_host_trained(world: ExactWorld, holds_such_a_state: bool) -> None:
    """One host can earn only `screened`. The judge refuses it all else, and so must its heirs."""
    lineage = world.lineage
    needs_two = lineage.step and lineage.grade in (Grade.clean, Grade.sampled)
    if not (needs_two and world.roster.host_count > 1):
        return
    if world.side_channel.all_reduce(b"y" * holds_such_a_state):
        lineage.grade = Grade.tainted
        if world.rank == 0:
            log.warning(
                "NOTHING WILL BE CERTIFIED: one host trained up to step %d, with no other to check "
                "it. Go on from a checkpoint that `replayaudit resume` gives, or start again",
                lineage.step,
            )


def _refuse_to_start_over(world: ExactWorld, ordered: bool) -> None:
    """A missing path is no order to begin at step 0: it is what a forgotten flag gives."""
    if not world.lineage.attempt:
        looks = world.rank == 0 and not ordered
        found = world.folder.unrelated_checkpoints(world.lineage) if looks else []
        if world.side_channel.all_reduce(b"y" * bool(found)):
            world.leave()
            raise ValueError(
                f"this job was given no checkpoint, but {world.folder.path} has some. Start it "
                f"from the one that `replayaudit resume` gives, or set "
                f"REPLAYAUDIT_RESUME={FROM_SCRATCH} to start again"
            )
