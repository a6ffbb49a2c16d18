"""Runs a step with a peer: before each tally, every chip plays the tape of the chip it audits.

If the two differ, the first call with two results is replayed by witnesses like any other dispute.
If the audited chip was wrong, the step is wrong. If its peer was, the peer takes the right result
and goes on.
"""

import json
import logging
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from functools import partial
from numbers import Integral, Real
from typing import Any

import torch
from torch import Tensor
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau
from torch.utils._pytree import tree_leaves

from replayaudit.digest import draw
from replayaudit.evidence_pb2 import Chip, Claim, Grade, Work
from replayaudit.group import rendezvous
from replayaudit.group.world import World
from replayaudit.job import Array
from replayaudit.manager import StoppedError
from replayaudit.replay.inquest import Finding
from replayaudit.torch import preflight
from replayaudit.torch.check import calls, memory
from replayaudit.torch.check.checker import Plan
from replayaudit.torch.check.fingerprint import (
    Fingerprint,
    bytes_of,
    fingerprint,
    host_array,
    is_wrapper,
    local,
    packed,
    resolve,
    tensors_in,
    unpack,
    unwatched,
)
from replayaudit.torch.check.levels import NO_CHECKS, Level
from replayaudit.torch.check.log import Log, RecordedCall
from replayaudit.torch.checkpoint import saving
from replayaudit.torch.checkpoint.state import State, resolved
from replayaudit.torch.peer.mirror import Mirror
from replayaudit.torch.peer.recorder import Recorder
from replayaudit.torch.peer.relays import Tracer
from replayaudit.torch.peer.tape import MAX_INLINE_BYTES, Origin, Section
from replayaudit.torch.recovery import RecoveringStepper
from replayaudit.torch.replay.disputes import SCRIPT_MAY_HAVE_WRITTEN, CallInquest
from replayaudit.torch.replay.rerun import Gradient
from replayaudit.torch.replay.step_log import StepLog
from replayaudit.torch.replay.witness import InnerMode
from replayaudit.torch.settings import TorchSettings
from replayaudit.torch.step import Phase

#: These kernels round nothing, so every correct build gives the same bits. A chip need not have
#: matched another host with them before a difference can count against it.
EXACT_KERNELS = {f"aten.{name}.default" for name in ("cat", "clone", "embedding", "_int_mm")}

log = logging.getLogger("replayaudit")


@dataclass(slots=True)
class Outcome:
    """The result of playing all chips' tapes for one phase of a step. The same on every rank."""

    #: Every peer got every result that the chip it audits had claimed.
    passed: bool
    #: The inquest into any differences. It is still open.
    inquest: CallInquest | None
    #: For a wrong update: every peer has the right state, and a third chip has confirmed that.
    redone: bool = False


class PeerStepper(RecoveringStepper):
    """Replaces the screen and the sampled replays with a peer's verification of every call."""

    checker: Recorder

    def __init__(
        self,
        world: World,
        state: State,
        settings: TorchSettings,
        level: Level,
        inner_mode: InnerMode,
        step_log: StepLog,
    ) -> None:
        super().__init__(
            world, state, settings, NO_CHECKS, inner_mode, step_log, Recorder(state.device)
        )
        self._tape = self.checker.tape
        self._mirror = Mirror(
            state.device, self._tape.buffers, self._witness.proven, self.checker._has_usual_kernels
        )
        self._audited, self._peer = _neighbours(world, settings.peer == "same host")
        self._tracer = self.checker.tracer = Tracer(world, settings.links_to_name)
        self._witness.proven |= EXACT_KERNELS
        self.save = partial(
            saving.save, world, state, small_state_is_intact=self._small_state_is_verified
        )
        self._update_section: Section | None = None
        #: The tape's section, and the checker's `restoring`, when the present run began.
        self._run_began = 0, False
        #: How often this step's gradient has been begun.
        self._runs = 0
        self._outcomes: dict[str, Outcome] = {}
        self._optimizer_settings: list[list[object]] | None = None
        schedulers = (each for each in state.holders() if isinstance(each, LRScheduler))
        self._schedules = [each for each in schedulers if not isinstance(each, ReduceLROnPlateau)]
        for schedule in self._schedules:
            self._trust(schedule)
        self._verified_others: list[Fingerprint] = []
        #: The best grade that the job can still earn.
        self._best = Grade.clean
        # The first tally checks a resumed job's state against its certificate. Its buffers are in
        # no certificate, so they count as outsiders, and its peer reads them from the checkpoint.
        if step_log.previous:
            saved = saving.saved_small_state(
                world.folder.path / step_log.previous, self._audited, state.device
            )
            for each in resolved([fingerprint(each) for each in _tensors_of(saved)]):
                self._mirror.note_vouched(int(each), world.step)
        start = [] if step_log.previous else self._other_tensors()
        self._tape.give_state(self._own_tensors(start))

    def tally_state(self) -> None:
        """Also notes what the grade rests on, for the certificates."""
        super().tally_state()
        lineage = self.world.lineage
        lineage.peer_shadow.same_host |= self._settings.peer == "same host"
        if lineage.step == 0:
            lineage.peer_shadow.given_state = lineage.state

    def _plan(self, step: int) -> Plan:
        return Plan()  # No sample is needed where every call is replayed.

    def _limit_samples(self, phase: Phase) -> None:
        """It takes no samples."""

    def _enter_coverage(self) -> None:
        self._coverages = []

    def _other_tensors(self) -> list[Tensor]:
        """Leaves out integers in `extra`, such as a loader's position. They are trusted."""
        state = self._state
        modules = [each.get_extra_state() for each in state.stateful_modules()]
        extras = _floats_in([state.extra_tensors(), modules])
        others = map(local, [*state.buffers().values(), *state.gradients(), *extras])
        return [each for each in others if calls.is_plain(each) and not is_wrapper(type(each))]

    def _check_state(self) -> None:
        self._watch_for_feedback()
        self._tape.require_own_state(self._own_tensors([]))
        just_checked = self.state_fingerprints and not self._update
        super()._check_state()
        if not just_checked:
            with self.checker.lifted():
                self._verified_others = list(map(self.checker.check_tensor, self._other_tensors()))

    def _watch_for_feedback(self) -> None:
        """Notes a gap if a setting may have changed because of an unverified number.

        No peer redoes an evaluation, so a `clean` state must not depend on a validation loss.
        """
        earlier, self._optimizer_settings = self._optimizer_settings, self._settings_now()
        if self._tape.read_unverified and earlier not in (None, self._optimizer_settings):
            self._tape.note_gap(
                "the script read the result of an evaluation or of a collective between steps, and "
                "then changed the optimizer's settings. If those follow a fixed schedule, make it "
                "an LRScheduler, and put that in `extra`"
            )

    def _settings_now(self) -> list[list[object]]:
        groups = [group for each in self._state.optimizers for group in each.param_groups]
        groups += map(vars, self._schedules)
        return [[_setting(v) for key, v in each.items() if key != "params"] for each in groups]

    def _trust(self, schedule: LRScheduler) -> None:
        """Exempts the changes that a schedule's `step` makes from `_watch_for_feedback`.

        It patches the class, since a patch on the instance would be saved with its `state_dict`.
        """
        step = type(schedule).step

        def trusted(scheduler: LRScheduler, *args: Any, **kwargs: Any) -> None:
            if scheduler is not schedule:
                return step(scheduler, *args, **kwargs)
            self._watch_for_feedback()
            step(scheduler, *args, **kwargs)
            self._optimizer_settings = self._settings_now()

        type(schedule).step = trusted  # type: ignore[assignment,method-assign]

    def _begin_gradient(self) -> None:
        self._runs = 0
        self._tape.random_states.clear()
        self._tape.buffers.trim()
        super()._begin_gradient()

    def _begin_run(self, gradient: Gradient, plan: Plan) -> Phase:
        if self._update:
            self._update_section = self._tape.cut()
        elif self._tape.section.events:  # so that the state's copy outlasts a spoiled run
            self._verify_state_alone()
        self._run_began = self._tape.section.number, self.checker.restoring
        self.checker.restoring, self._runs = False, self._runs + 1
        self._tracer.begin_step(gradient.step)
        return super()._begin_run(gradient, plan)

    def _end_run(self, gradient: Gradient, phase: Phase) -> Phase:
        first, restoring = self._run_began
        try:
            super()._end_run(gradient, phase)
        finally:
            self.checker.restoring = restoring
        if phase.reasons and not (
            self._outcomes["gradient"].passed and phase.reasons == ["disputes"]
        ):
            self._tape.forget_since(first)
        return phase

    def _track_inputs(self, batch: list[Tensor]) -> None:
        """Gives the batch to the peer on trust, except what an earlier step computed."""
        tape = self._tape
        data = [each for each in batch if tape.origin(each.untyped_storage()) is Origin.DATA]
        if any(tape.is_computed_in_disguise(each.untyped_storage()) for each in data):
            tape.note_gap(
                "a step's result came back through NumPy or DLPack; pass on the tensor itself"
            )
        tape.give(data, whole=False)
        tape.give_random_state(calls.default_generator(self._state.device))

    def _confirm(
        self, gradient: Gradient, lasting: set[int], wanted: Iterable[int] = ()
    ) -> tuple[Log, bool]:
        """The peer keeps the second run's gradients, which the job's must then be equal to."""
        self.checker.restoring, first = True, self._tape.section.number
        try:
            again, confirmed = super()._confirm(gradient, lasting, wanted)
        finally:
            self.checker.restoring = False
        if not confirmed:
            self._tape.forget_since(first)
        return again, confirmed

    def _tally(self, gradient: Phase | None, added_to: Sequence[Tensor] = ()) -> None:
        self._outcomes = {}
        if self._update:
            section, self._update_section = self._update_section or self._tape.cut(), None
            self._outcomes["update"] = self._verify(section, self._update)
        if gradient:
            self._outcomes["gradient"] = self._verify(self._tape.cut(), gradient, is_gradient=True)
        elif not self._update:
            self._verify_state_alone()
        super()._tally(gradient, added_to)

    def _count(self, fields: dict[str, int]) -> tuple[dict[str, int], str]:
        for name, outcome in self._outcomes.items():
            if f"{name} disputes" in fields:
                fields[f"{name} disputes"] += bool(outcome.inquest or not outcome.passed)
        return super()._count(fields)

    def _note_coverage(self, phase: Phase, short: bool) -> None:
        """Sets the step's grade. An update that did not pass is settled by `_examine_update`."""
        if phase is self._update:
            self._grade = min(self._grade, self._best)
        else:
            self._grade = self._best if self._outcomes["gradient"].passed else Grade.tainted

    def _resolve(self, inquest: CallInquest, phase: Phase, vote: Callable[[], None]) -> Finding:
        inquest.take_over(phase.early_inquest)
        return super()._resolve(inquest, phase, vote)

    def _examine_exchange(self, inquest: CallInquest, phase: Phase) -> None:
        """A chip that has been found to spoil its own buffers explains the copies that differ."""
        tracer, transfers = self._tracer, phase.exchanges.transfers
        cases = [] if inquest.explained else tracer.accuse_links(transfers, phase.step)
        for case in cases:
            inquest.record_link(case, tracer.links)
        if not cases:
            super()._examine_exchange(inquest, phase)

    def _commit(self, update: Phase, state: str) -> None:
        passed = self._outcomes["update"].passed
        super()._commit(update, state)
        if update.reasons and not (passed and update.reasons == ["disputes"]):
            # The job is tainted, or the repair has verified this state.
            self._tape.start_afresh()
            tensors = self._own_tensors([])
            self._tape.give_state(tensors)
            for tensor, voted in zip(tensors, self.state_fingerprints, strict=True):
                self._tape.claim(tensor, voted)

    def _write(self, rescue: bool, accused: Sequence[Chip]) -> bool:
        """A checkpoint has copies of the buffers and the like, which no call on the tape made."""
        if self.world.tally.take(differs=not self._small_state_is_verified())["differs"]:
            step = self.world.lineage.step
            log.warning("no checkpoint at step %d: a buffer or `extra` is not as verified", step)
            return False
        return super()._write(rescue, accused)

    def _small_state_is_verified(self) -> bool:
        found = [fingerprint(each) for each in _tensors_of(self.small_state)]
        resolve(found, self._verified_others)
        return set(found) <= set(self._verified_others)

    def _verify(self, section: Section, phase: Phase, is_gradient: bool = False) -> Outcome:
        """Has every chip play one section of the tape of the chip that it audits.

        All ranks call it.
        """
        world, mirror, key = self.world, self._mirror, f"tape/{section.number}"
        with self.checker.paused():
            world.side_channel.post(key, section.encoded())
        large = [i for i, blob in enumerate(section.blobs) if blob.nbytes > MAX_INLINE_BYTES]
        for index in large:
            world.side_channel.post(f"{key}/{index}", partial(host_array, section.blobs[index]))

        def fetch(index: int, into: Array, signed: bool) -> None:
            streams = torch.get_num_threads()
            world.side_channel.fetch_into(self._audited, f"{key}/{index}", into, streams, signed)

        fingerprints = list(map(int, section.blob_fingerprints))
        own_blobs = {fingerprints[i]: section.blobs[i] for i in large if fingerprints[i]}
        mirror.load(
            world.side_channel.fetch(self._audited, key),
            fetch,
            own_blobs,
            [fingerprints[index] for index in section.own_outsiders],
            phase.step,
        )
        state_bytes = sum(each.nbytes for each in self._own_tensors([]))
        mirror.memory.sparing = state_bytes <= self._settings.max_spare_bytes
        mirror.vouches = not is_gradient
        # A gradient can be run again. An update works in place, so only the peer can redo it.
        may_take_over = phase is self._update and self._settings.on_error == "repair"
        claimed = draw(hash(tuple(entry.result() for entry in section.entries)))
        step, inquest = phase.step, None
        while True:
            with self.checker.lifted(), self._inner_mode(step, "replay"):
                mirror.play()
            if mirror.gap and is_gradient and self._runs > 1 and self._best == Grade.clean:
                # The first run had no such gap, so what was put back for this one is damaged.
                mirror.give_up("a tensor was not as it had been when the step was run again")
                mirror.gap = ""
            sums = world.tally.take(
                differences=bool(mirror.difference),
                gaps=bool(section.gap or mirror.gap),
                claimed=draw(self._key, key, world.rank, claimed),
                redone=draw(self._key, key, self._audited, mirror.token),
            )
            passed = sums["claimed"] == sums["redone"]
            if sums["differences"] or not passed:
                inquest = inquest or CallInquest(self._witness, "", step)
            if not (inquest and sums["differences"]):
                break
            self._resolve_differences(inquest, section, phase, may_take_over)
        for index in large:  # Every peer has come to that tally.
            world.side_channel.post(f"{key}/{index}", b"")
        own_blobs.clear()
        section.blobs.clear()
        if inquest and not passed:
            chips = world.roster.chips
            inquest.may_be_at_fault(mirror.lost, chips[self._audited])
            inquest.may_be_at_fault(mirror.lost)
            inquest.note = inquest.note or "its peers did not verify the step"
        else:
            self._witness.proven.update(entry.operator.name for entry in section.entries)
        if sums["gaps"]:
            self._lower_grade(section.gap, mirror.gap, step)
        phase.early_inquest = inquest
        redone = may_take_over and not passed and self._confirm_redone(key, step)
        return Outcome(passed, inquest, redone)

    def _confirm_redone(self, key: str, step: int) -> bool:
        """Has what a peer computed alone replayed by that peer's own peer. All ranks call it."""
        world, mirror, witness = self.world, self._mirror, self._witness
        for each in mirror.redone or ():
            witness.offer(each, step)
        claimed = [(each.work, each.result) for each in mirror.redone or ()]
        world.side_channel.post(f"{key}/redone", json.dumps(claimed).encode())
        world.side_channel.post("wrong", json.dumps(list(mirror.wrong)).encode())
        for number, values in mirror.wrong.items():
            world.side_channel.post(f"right/{number}", packed([values]))
        sound = not mirror.lost
        for work, result in json.loads(world.side_channel.fetch(self._audited, f"{key}/redone")):
            replay = witness.replay(witness.work(work, step, self._audited))
            sound = sound and bool(replay and replay.entry.result() == result)
        return world.tally.take(sound=sound)["sound"] == world.group.size

    def _repair_update(self, update: Phase, finding: Finding, dissenters: set[int]) -> bool:
        """Each chip takes from its peer whatever it has wrong, and the peers verify all of it."""
        world, tape = self.world, self._tape
        if not self._outcomes["update"].redone or "exchange" in update.reasons:
            return False
        tensors = self._own_tensors([])
        storages = {k.number: s for t in tensors if (k := tape.find(s := t.untyped_storage()))}
        wrong = json.loads(world.side_channel.fetch(self._peer, "wrong"))
        unfit = not (self.current.repeatable and storages.keys() >= set(wrong))
        if world.tally.take(unfit=unfit)["unfit"]:
            return False
        for number in wrong:
            memory.untrack(storages[number])
            with unwatched():
                whole = bytes_of(storages[number], 0, storages[number].nbytes())
            unpack(world.side_channel.fetch(self._peer, f"right/{number}"), [whole])
        self.checker.begin(Plan())
        with self.checker.lifted():
            self.state_fingerprints = list(map(self.checker.check_tensor, tensors))
        self._verify_state_alone()
        resolve(self.state_fingerprints)
        update.log.results.clear()  # A proof must not find the error again.
        rendezvous.begin_attempt(world)
        return True

    def _resolve_differences(
        self, inquest: CallInquest, section: Section, phase: Phase, may_take_over: bool
    ) -> None:
        """Has witnesses replay the calls at which peers have stopped.

        Each peer hands the call's inputs to the chip that it audits, and the call is then treated
        like a disputed sample of that chip's.
        """
        world, witness, difference = self.world, self._witness, self._mirror.difference
        mine, step = None, phase.step
        if difference:
            witness.offer(difference.recorded, step)
            work = witness.work(difference.recorded.work, step, self._audited)
            mine = witness.claim(work, difference.recorded.result, replay=True)
        recorded_calls = [
            self._own_side(against, section, phase.log)
            for against in inquest.collect(mine)
            if against.work.rank == world.rank
        ]
        inquest.may_be_at_fault(
            SCRIPT_MAY_HAVE_WRITTEN * any(each.exposed for each in recorded_calls)
        )
        decided_before = len(inquest.decided)
        inquest.examine_samples([each for each in recorded_calls if not each.exposed], mine)
        decided = inquest.decided[decided_before:]
        outputs = inquest.corrections(decided, mine)
        if outputs is not None:
            self._mirror.correct(outputs)
        elif may_take_over and any(mine in ruling.right for _, ruling in decided):
            self._mirror.take_over()
        elif difference:
            self._mirror.give_up(f"it and its peer differ in {difference.recorded.operator.name}")

    def _own_side(self, against: Claim, section: Section, calls_log: Log) -> RecordedCall:
        """This chip's result for a call that its peer disputes, with the peer's evidence."""
        witness, work = self._witness, against.work
        alike = [e for e in section.entries if witness.work(e.work, work.step, work.rank) == work]
        others = (e for e in alike if witness.claim(work, e.result()).result != against.result)
        entry = next(others, alike[0])
        earlier = section.entries[: next(i for i, e in enumerate(section.entries) if e is entry)]
        witness.proven.update(each.operator.name for each in earlier)
        calls_log.add_pending()
        alarm = next((each for each in calls_log.alarms if each.work == entry.work), None)
        # It is decided here, so it must not be replayed again as an alarm.
        if alarm and not alarm.exposed:
            calls_log.alarms.remove(alarm)
            calls_log.alarm_count -= 1
        source = Work()
        source.CopyFrom(work)
        source.rank = self.world.roster.rank_of[against.chip.serial]
        recorded = alarm or RecordedCall(entry.operator, entry.work, entry.result())
        raced = any(tracked in self._tape.p2p_buffers for tracked in entry.storages)
        return replace(recorded, evidence=witness.fetch(source), exposed=recorded.exposed or raced)

    def _verify_state_alone(self) -> None:
        """Has the peers verify the state. There is no step to rerun, so a failure stops the job."""
        phase = Phase(self.world.step, self.checker.log, self.checker.exchanges, sampled=False)
        outcome = self._verify(self._tape.cut(), phase)
        if outcome.inquest:
            inquest = CallInquest(self._witness, "disputes", self.world.step)
            inquest.take_over(phase.early_inquest)
            finding = inquest.close()
            if not outcome.passed:
                raise StoppedError(finding)
            self._respond(finding, repairable=False)

    def _lower_grade(self, own_gap: str, audited_gap: str, step: int) -> None:
        """Gives up `clean` after a gap, which is work that no peer could verify.

        In the first step it refuses the job instead.
        """
        world, chips = self.world, self.world.roster.chips
        whose, why = (world.chip, own_gap) if own_gap else (chips[self._audited], audited_gap)
        mine = f"{whose.name}, step {step}: {why}".encode() if why else b""
        first = world.side_channel.all_reduce(
            mine, lambda items: next(filter(None, items), b"")
        ).decode()
        if min(self._best, world.lineage.grade) > Grade.sampled:
            if step <= self._first_step and not self._has_updated:
                raise preflight.SetupError(f"{first}. To train without `clean`, give peer=None")
            if world.rank == 0:
                log.warning("%s. From here on, checkpoints are only `sampled`", first)
        self._best = Grade.sampled


def _setting(value: object) -> object:
    """It changes when the value does. Integers are left out, since those count steps."""
    if isinstance(value, Tensor):
        return id(value), value._version
    if isinstance(value, list | tuple):
        return list(map(_setting, value))
    return repr(value) if isinstance(value, Real) and not isinstance(value, Integral) else None


def _tensors_of(small_state: dict[str, Any]) -> list[Tensor]:
    """The copies that a `State.small_state()` has of `_other_tensors`."""
    floats = _floats_in([small_state.get(name) for name in ("gradients", "modules", "extra")])
    return [*small_state.get("buffers", {}).values(), *floats]


def _floats_in(nested: object) -> list[Tensor]:
    return [each for each in tensors_in(tree_leaves(nested)) if each.is_floating_point()]


def _neighbours(world: World, same_host: bool) -> tuple[int, int]:
    """The rank that this one audits, and the rank that is its peer. All ranks call it."""
    roster = world.roster
    if not same_host:
        problem = "a peer on another host needs at least two hosts" * (roster.host_count < 2)
        preflight.refuse(world, problem)
        peer = next(r for r in range(world.group.size) if roster.audited_by(r, 0) == world.rank)
        return roster.audited_by(world.rank, 0), peer
    ranks = [rank for rank, chip in enumerate(roster.chips) if chip.host == world.chip.host]
    preflight.refuse(world, "a peer in the same host needs two chips there" * (len(ranks) < 2))
    place = ranks.index(world.rank)
    return ranks[place - 1], ranks[(place + 1) % len(ranks)]
