"""Runs one audited step of an exact job. See proto/README.md.

A healthy step computes its gradient, exchanges it, and computes the next state. One tally then
covers all of that, and the next state is committed. If the tally fails, the job goes back to the
old state, and the next one is set aside while an inquest finds the error (disputes.py).
"""

import logging
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np

from replayaudit.digest import digest, draw
from replayaudit.evidence_pb2 import Chip, Claim, Grade
from replayaudit.exact import saving
from replayaudit.exact.disputes import ExactInquest, own_alarm, with_sum_checked
from replayaudit.exact.world import ExactWorld
from replayaudit.group import rendezvous, reporting
from replayaudit.group.world import StorageError
from replayaudit.job import Array, Gradient, Outcome, PeerLostError, Update
from replayaudit.manager import Manager, StoppedError
from replayaudit.record import checkpoint
from replayaudit.replay.inquest import Finding, raise_alarm, reasons_in
from replayaudit.replay.links import PROBES
from replayaudit.replay.sampling import Sampling
from replayaudit.settings import Settings

#: If no rank has more than this to write, the rescue checkpoint is written before the replays, and
#: otherwise after them.
QUICK_RESCUE_BYTES = 32 << 20

log = logging.getLogger("replayaudit")


@dataclass(frozen=True, slots=True)
class Draft:
    """A step that is computed and tallied, but not committed."""

    sent: Array  #: this rank's gradient
    sent_checksum: int
    total: Array
    update: Update
    sums: dict[str, int]
    sum_is_right: bool  #: every copy of the total is the sum of what was claimed
    updates_agree: bool

    @property
    def claimed(self) -> int:
        return self.sums["claimed"]


class Stepper:
    """Every rank makes the same calls, in the same order."""

    def __init__(
        self,
        world: ExactWorld,
        settings: Settings,
        sampling: Sampling,
        open_claims: list[Claim],
        saved: bool,
    ) -> None:
        self.world, self._settings, self._sampling = world, settings, sampling
        self._saver = saving.Saver(world)
        self.manager = Manager(world, settings, self._saver.save, open_claims, saved)
        self._checks_were_exact = False  # in the last step, on every rank
        self._has_reported_launch = False
        #: The last step's gradient and its total's checksum, if this step begins with probes.
        self._to_probe_with: tuple[Array, int] | None = None

    def step(self) -> None:
        """Runs a step. If it is sound, the audit makes ranks wait only once, at the tally."""
        world, job, step = self.world, self.world.job, self.world.step
        world.side_channel.expire_old_posts()
        self._probe_links()
        world.links.arrange_relays(world, world.step)
        gradient = with_sum_checked(job.gradient(step, world.rank))
        micro_batches = len(gradient.parts)
        self._sampling = self._sampling.for_micro_batches(micro_batches)
        whole, failed = gradient.whole, gradient.whole.checks == Claim.failed
        world.spool.note(f"{world.lineage.attempt} {step} {world.rank} {whole.fingerprint.hex()}\n")
        if failed and not self.manager.inquests_paused:
            raise_alarm(world, own_alarm(world, gradient))
        sampled, mismatch = self._replay_sample(gradient)
        try:
            draft = self._draft(
                world.group.exchange(step, gradient.values),
                gradient.values,
                whole.checksum,
                alarms=failed,
                disputes=mismatch,
                unchecked=whole.checks == Claim.unchecked,
                tolerant=whole.checks == Claim.within_tolerance,
                micro_batches=(count := draw(micro_batches)),
            )
        except PeerLostError:
            if not self.manager.inquests_paused:
                ExactInquest(world, "", self._rescue_first).preserve(gradient)
            raise
        if not world.tally.unanimous(draft.sums["micro_batches"], count):
            job.discard()
            raise ValueError(f"the workers differ in the micro_batches of step {step}")
        world.note_replay_share(self._sampling.share)
        grade = Grade.screened if draft.sums["tolerant"] else Grade.clean
        if draft.sums["unchecked"] and self._sampling.share < 1:
            grade = Grade.sampled
        self._checks_were_exact = grade == Grade.clean
        reopened = self.manager.take_open_claims()
        reasons = reasons_in(
            {**draft.sums, "exchange": not draft.sum_is_right, "reopened": reopened}
        )
        if not reasons:
            if sampled:
                self.manager.sample_passed()
            if step < world.links.probed_until_step:
                self._to_probe_with = gradient.values.copy(), draft.claimed
            self._commit(draft, grade)
            return

        state, inquest = self._set_aside(), self._open_inquest(reasons[0])
        if inquest:
            inquest.examine_gradients(
                gradient, sampled, reopened, draft.total, draft.claimed, draft.sum_is_right
            )
            # No case explains the wrong sum. Checksum it again: if it now matches, only a checksum
            # was wrong.
            if not inquest.finding.spoiled:
                again = world.tally.take(copy=draw(job.checksum(draft.total)))["copy"]
                if not world.tally.unanimous(again, draw(draft.claimed)):
                    inquest.blame_exchange()
        total_is_wrong = not inquest or inquest.finding.spoiled
        # Otherwise a chip that was fed a bad total would be blamed for its update.
        given = draft.update.total_checksum if total_is_wrong else draft.claimed
        voted = self._agree(inquest, state, draft, given, reopened)
        self._conclude(inquest, state, voted, draft, grade, total_is_wrong)

    def report_launch(self) -> None:
        """Lists the job's chips after its first unproved step, without waiting for a heartbeat.

        The next group may take that step over from memory. The service counts a step whose chips
        it never heard of as the work of every accused chip.
        """
        world = self.world
        if not self._has_reported_launch and world.lineage.grade in (Grade.sampled, Grade.screened):
            self._has_reported_launch = True
            if reporting.has_heartbeat(world):
                reporting.report(world, chips_counted=0)

    def save_again_if_spoilt(self) -> None:
        """Call it wherever a new attempt may begin, before the committed state is replaced."""
        for _ in range(saving.MAX_REWRITES):
            spoilt = self._saver.spoilt and self._saver.folder_is_writable
            if spoilt and rendezvous.try_to_begin_attempt(self.world):
                self.manager.save(self._saver.was_rescue)

    def respond_to_bad_writers(self) -> None:
        """Treats a chip that spoilt a checkpoint like any other that is convicted."""
        if convicted := self._saver.convicted:
            self._saver.convicted = {}
            self.manager.respond(Finding(convicted), repairable=True)

    def _probe_links(self) -> None:
        """Repeats the last step's exchange, which was sound, to bring a link's next fault sooner.

        It repeats all of it. More traffic on the suspects' links alone would draw a faulty
        network's errors to them, and make a healthy host the lone suspect.
        """
        world, probe, self._to_probe_with = self.world, self._to_probe_with, None
        if probe is None:
            return
        values, claimed = probe
        for _ in range(PROBES):
            total = world.group.exchange(world.lineage.step, values)
            if world.tally.take(wrong=world.job.checksum(total) != claimed)["wrong"]:
                break
        else:
            return
        if inquest := self._open_inquest("probe"):
            inquest.examine_probe()
            if inquest.finding.singled_out:
                self.manager.respond(inquest.finding, repairable=True)
                self.save_again_if_spoilt()  # the rescue
            # A case spoils its step. Training came to no harm, so it goes on in another attempt.
            if inquest.finding.spoiled:
                self._begin_attempt(inquest.finding)

    def _replay_sample(self, gradient: Gradient) -> tuple[list[Claim], int]:
        """Returns this worker's replays, and a number that sums to 0 if everyone's match."""
        world = self.world
        verified = self._checks_were_exact and world.lineage.grade == Grade.clean
        sample = self._sampling.at(world.step, verified)
        if sample is None:
            return [], 0
        audited, replays, mismatch = world.roster.audited_by(world.rank, sample.pairing), [], 0
        for part in sample.parts:
            outcome = world.job.replay_part(world.step, audited, part)
            replays.append(world.claim(world.gradient_work(audited, part), outcome, replay=True))
            own = gradient.parts[part]
            mismatch += draw(world.rank, part, own.fingerprint, own.checksum)
            mismatch -= draw(audited, part, outcome.fingerprint, outcome.checksum)
        return replays, mismatch

    def _draft(self, total: Array, sent: Array, claimed: int, **more: int) -> Draft:
        """Computes the next state, and then takes the step's only tally."""
        world = self.world
        update = world.job.update(world.step, total)
        vote, failed = draw(update.outcome.fingerprint), update.outcome.checks == Claim.failed
        if failed and not self.manager.inquests_paused:
            # The total's checksum identifies this claim's inputs. If that is wrong too, no
            # replica's claim would ever be compared with it.
            if world.job.checksum(total) != update.total_checksum:
                update = replace(update, total_checksum=world.job.checksum(total))
            state = digest(*world.job.proposed().values())
            raise_alarm(world, self._update_claim(state, update.total_checksum, update))
        sums = self.manager.tally_step(
            world.job.assignment(world.step, 0),
            claimed=claimed,
            copy=draw(update.total_checksum),
            state=vote,
            bad_updates=failed,
            # The total shows any one gradient that changed, but two such errors can cancel.
            changed=world.job.checksum(sent) != claimed,
            **more,
        )
        unanimous = world.tally.unanimous
        return Draft(
            sent,
            claimed,
            total,
            update,
            sums,
            sum_is_right=unanimous(sums["copy"], draw(sums["claimed"])),
            updates_agree=unanimous(sums["state"], vote) and not sums["bad_updates"],
        )

    def _commit(self, draft: Draft, grade: Grade) -> None:
        """Ends a step whose total is the sum of the claimed gradients."""
        if draft.updates_agree:
            state = draft.update.outcome.fingerprint
            self.world.job.commit()
            self.world.advance(state.hex(), grade, draft.claimed, state)
        else:
            aside, inquest = self._set_aside(), self._open_inquest("replicas")
            voted = self._agree(inquest, aside, draft, draft.claimed)
            self._conclude(inquest, aside, voted, draft, grade, total_is_wrong=False)

    def _conclude(
        self,
        inquest: ExactInquest | None,
        state: Mapping[str, Array],
        voted: bytes,
        draft: Draft,
        grade: Grade,
        total_is_wrong: bool,
    ) -> None:
        """Installs the majority's next state, unless the job repairs and its total was wrong."""
        if (
            inquest
            and inquest.finding.spoiled
            and self._settings.on_error == "repair"
            and (inquest.damage_reached_total(draft.update, draft.sent_checksum) or total_is_wrong)
        ):
            self._commit(self._repair(inquest, draft), grade)
        else:
            self._install(inquest, state, voted, draft, grade)

    def _begin_attempt(self, finding: Finding | None) -> None:
        """Leaves a spoiled step behind. Raises StoppedError if the run's folder prevents that."""
        try:
            rendezvous.begin_attempt(self.world)
        except StorageError as error:
            reason = f"the step cannot be repaired, as {error}"
            if self.world.rank == 0:
                log.warning("%s", reason)
            raise StoppedError(replace(finding or Finding(), unresolved=reason)) from error

    def _set_aside(self) -> Mapping[str, Array]:
        """Takes the next state out of the job, as replays and a rescue need the old one."""
        state = {name: array.copy() for name, array in self.world.job.proposed().items()}
        self.world.job.discard()
        return state

    def _agree(
        self,
        inquest: ExactInquest | None,
        state: Mapping[str, Array],
        draft: Draft,
        given: int,
        reopened: Sequence[Claim] = (),
    ) -> bytes:
        """Makes `state` the majority's and ends the inquest. Returns its digest.

        `given` is the checksum of the total that `state` was made from.
        """
        world, mine, reference = self.world, digest(*state.values()), 0
        if inquest:
            inquest.examine_update(self._update_claim(mine, given, draft.update), given, reopened)
            reference = inquest.reference
        world.offer(f"next/{world.step}", state)
        voted = world.side_channel.all_reduce(mine * (world.rank == reference))
        if mine != voted:
            world.take(reference, f"next/{world.step}", state)
        if digest(*state.values()) != voted:
            raise PeerLostError("the next state changed after the vote on it")
        world.side_channel.barrier()
        if inquest:
            self.manager.respond(inquest.finding, repairable=not inquest.finding.unresolved)
        return voted

    def _install(
        self,
        inquest: ExactInquest | None,
        state: Mapping[str, Array],
        voted: bytes,
        draft: Draft,
        grade: Grade,
    ) -> None:
        """Commits a state that was set aside, after an inquest."""
        world, spoiled = self.world, not inquest or inquest.finding.spoiled
        if spoiled:
            self.save_again_if_spoilt()  # the rescue
        if spoiled and self._settings.on_error == "repair":
            self._begin_attempt(inquest.finding if inquest else None)
        elif spoiled:
            grade = Grade.tainted
        for name, array in world.job.state().items():
            array[...] = state[name]
        adopted = world.job.adopt()  # the next tally compares it, as part of the lineage
        # A rank may be lost before that tally, and this state is then handed to the others.
        if digest(*(world.job.state()[name] for name in state)) != voted:
            raise PeerLostError("the next state changed after the vote on it")
        world.advance(adopted.hex(), grade, draft.claimed, adopted)

    def _repair(self, inquest: ExactInquest, wrong: Draft) -> Draft:
        """Sums the right gradients over the side channel, so that no suspect hop is used again."""
        world, right = self.world, inquest.right_gradient(wrong.sent, wrong.sent_checksum)
        if right is None:
            raise StoppedError(inquest.finding)
        (values, claimed), dtype = right, wrong.total.dtype

        def add(items: list[bytes]) -> bytes:
            return np.sum([np.frombuffer(each, dtype) for each in items], 0, dtype).tobytes()

        summed = world.side_channel.all_reduce(np.asarray(values, dtype).tobytes(), add)
        total = np.frombuffer(summed, dtype).copy()
        self.save_again_if_spoilt()  # the rescue
        self._begin_attempt(inquest.finding)
        draft = self._draft(total, values, claimed)
        if not draft.sum_is_right:
            world.job.discard()
            raise StoppedError(inquest.finding)
        return draft

    def _update_claim(self, state: bytes, checksum: int, update: Update) -> Claim:
        """This replica's claim for the update. `state` is a digest of the next state's bytes.

        So a replica does not differ merely because it took a sketch wrongly. One that read a
        damaged state does differ, even if its result came out right.
        """
        work = self.world.update_work(checksum)
        fingerprint = digest(state, update.damage) if update.damage else state
        return self.world.claim(work, Outcome(fingerprint, 0, update.outcome.checks))

    def _open_inquest(self, reason: str) -> ExactInquest | None:
        return (
            None
            if self.manager.inquests_paused
            else ExactInquest(self.world, reason, self._rescue_first)
        )

    def _rescue_first(self, accused: list[Chip]) -> None:
        """Saves the state early if that is quick, so that the case can be decided after a crash."""
        world = self.world
        size_bytes = sum(array.nbytes for array in world.job.state().values())
        if size_bytes <= QUICK_RESCUE_BYTES * min(world.group.size, checkpoint.MAX_SHARDS):
            self.manager.rescue(accused)
