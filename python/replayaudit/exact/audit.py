"""The audit as a trainer sees it: `join` a group, then `step` until done, then `finish`."""

import contextlib
from pathlib import Path

from replayaudit.doctor import check_set_up
from replayaudit.evidence_pb2 import Chip, Claim, Grade, Lineage
from replayaudit.exact import reopening
from replayaudit.exact.stepping import Stepper
from replayaudit.exact.world import ExactWorld, data_has_changed, share_state
from replayaudit.group import rendezvous
from replayaudit.group.side_channel import SideChannel
from replayaudit.group.world import Observer
from replayaudit.job import Group, Job, PeerLostError
from replayaudit.manager import StoppedError
from replayaudit.record import checkpoint, reporting
from replayaudit.record.folder import RunFolder
from replayaudit.record.spool import Spool
from replayaudit.replay.sampling import Sampling
from replayaudit.settings import Settings

_NEW, _LOADED, _TRAINED = range(3)


class Audit:
    """Runs a job's steps under audit. Every worker makes the same calls in the same order.

    Any call may raise `PeerLostError`. The job's committed state is then intact: form the group
    again and `join` it, and workers that were replaced get the state from their peers.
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
        folder = RunFolder(settings.folder)
        self._key, self._secret = folder.key(), folder.secret()
        check_set_up(settings, chip)
        self._spool = Spool.of(settings, chip)
        self._sampling = Sampling(
            self._key, job.micro_batches, settings.replay_share, settings.checkpoint_every
        )
        self._origin = _LOADED if resume else _NEW
        if resume:
            try:
                self._start = checkpoint.load(resume, job, self._key)
            except checkpoint.DamageError:
                checkpoint.report_damage(resume, chip.host)
                raise
        else:
            self._start = Lineage(state=job.adopt().hex(), grade=Grade.clean)
        if not self._start.state:
            raise ValueError(f"{resume} was written without the audit, so nothing vouches for it")
        self._side_channel: SideChannel | None = None
        self._stepper: Stepper | None = None

    @property
    def lineage(self) -> Lineage:
        """The committed state: its attempt and step, and the best grade that it can get."""
        return self._stepper.world.lineage if self._stepper else self._start

    def join(self, group: Group) -> None:
        """Agrees with the group on the state to go on from, and begins a new attempt."""
        world, on_disk = self._form(group)
        new_data = on_disk and data_has_changed(world)
        open_claims = reopening.reopen_cases(
            world, self._settings, self._sampling, trains_next=True
        )
        self._stepper = Stepper(world, self._settings, self._sampling, open_claims, on_disk)
        rendezvous.begin_attempt(world)
        reporting.start_heartbeat(world)
        if new_data:  # or the next restart would go back to the branch that was given up
            self._stepper.manager.save()
        self._checkpoint_if_due()  # the start, or one that the loss of a peer cut short

    def settle(self, group: Group) -> list[Claim]:
        """Hears the run's open cases, and trains nothing. Returns the claims that are still open.

        Call it in place of `join`, on any machines, with as many workers as the job had.
        """
        world, _ = self._form(group)
        open_claims = reopening.reopen_cases(
            world, self._settings, self._sampling, trains_next=False
        )
        world.leave()
        self.leave()
        return open_claims

    def step(self) -> None:
        """Trains one step, and checkpoints if that is due.

        Raises `StoppedError` on every worker if the step is wrong and is not to be applied.
        """
        stepper = self._joined()
        try:
            stepper.step()
        except StoppedError:
            with contextlib.suppress(PeerLostError):
                self.finish()
            raise
        self._checkpoint_if_due()
        stepper.manager.end_window()

    def finish(self) -> None:
        """Reports the last step, and waits until no peer needs this worker any more."""
        world = self._joined().world
        reporting.report_end(world)
        world.leave()
        self.leave()

    def leave(self) -> None:
        """Hangs up, so that peers who wait for this worker learn that the group is broken."""
        if self._side_channel:
            self._side_channel.close()
            self._side_channel = None

    def _form(self, group: Group) -> tuple[ExactWorld, bool]:
        """Also says whether the state has just come from a checkpoint."""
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
        world = ExactWorld.of(formed, job, settings.links_to_name)
        share_state(world, holders)
        world.named.update(world.lineage.convicted)
        world.note_replay_share(self._sampling.share)
        world.data_order = job.data_order
        self._start, self._stepper, self._origin = world.lineage, None, _TRAINED
        return world, max(holders)[0] == _LOADED

    def _joined(self) -> Stepper:
        if not (self._stepper and self._side_channel):
            raise PeerLostError("this worker is in no group; call join first")
        return self._stepper

    def _checkpoint_if_due(self) -> None:
        manager = self._joined().manager
        if manager.checkpoint_is_due(self.lineage.step):
            manager.save()
