"""The exact workload as a `replayaudit.Job`: the network, its checks, and their shared state."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import replace
from functools import partial
from typing import TypeVar

import numpy as np

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Claim
from replayaudit.exact import (
    ALL,
    Check,
    Findings,
    Kernels,
    Keyed,
    KeyGuard,
    Requantise,
    RunningSketch,
    checksum,
)
from replayaudit.job import PRIME, Array, Gradient, Outcome, Update
from replayaudit.standin.buffers import catalogue
from replayaudit.standin.checks import (
    DataSums,
    Keys,
    PartCheck,
    PartOps,
    Readers,
    StateSketch,
    UpdateCheck,
    WeightsCheck,
)
from replayaudit.standin.chip import Chip, Descent, IdleChip, allocate
from replayaudit.standin.config import ANOMALIES, Config
from replayaudit.standin.data import Batch, Dataset
from replayaudit.standin.injector import FaultyKernels, Injector
from replayaudit.standin.layout import Layout
from replayaudit.standin.network import Network, Propagation
from replayaudit.standin.scales import Scales, input_exponent
from replayaudit.standin.state import State, initial_state

_NO_OUTCOME = Outcome(bytes(16), 0, Claim.unchecked)

#: Raise it when the same work gets another fingerprint. It is part of every assignment, so a claim
#: is never compared with a replay by another version.
_FINGERPRINT_FORMAT = 2
#: So many buffers take turns to hold the weights as used, the momentum and a gradient.
_TURNS = 3
#: The scales move among a few values, and each needs a check of its own for each turn.
_MAX_KEPT_CHECKS = 16 * _TURNS

T = TypeVar("T")


def _keep(kept: dict[object, T], key: object, value: T, limit: int) -> T:
    """Stores the value, and forgets the oldest if there are too many."""
    if len(kept) == limit:
        del kept[next(iter(kept))]
    kept[key] = value
    return value


class Model:
    """`state()` gives other arrays after each `update`, so do not keep them.

    A check that fails is run a second time over the stored buffers. If all of it then passes, the
    work was right and the fault was in the check's own arithmetic, so the second outcome stands.

    The checks' keys and tables are verified after every use, and restored if they are damaged. The
    chip's replays then fail, and so does its next gradient, for which it is named.
    """

    def __init__(self, config: Config, key: bytes, injector: Injector | None = None) -> None:
        self.micro_batches = config.micro_batches
        self.loss = 0.0  #: as read from the total in the last update
        self._config, self._injector = config, injector
        self._audited = config.audit != "off"
        self._layout = layout = Layout(config)
        self._data = Dataset(config, 1 << input_exponent(config))
        self._keys = Keys(config, layout, key)
        self._sums = DataSums(self._data, self._keys.inputs[0])
        tables = self._keys.arrays() | self._sums.arrays() if self._audited else {}
        self._key_guard = KeyGuard(tables)
        occasional = {f"sums_{kind}" for kind in ANOMALIES}  # a resumed job may have other ones
        shape = config.width, config.layers, config.rows, config.micro_batches, config.chips
        #: All that an assignment depends on and that stays the same from step to step.
        self._settings_digest = digest(
            repr((_FINGERPRINT_FORMAT, shape, sorted(config.features), config.model_seed)),
            *(d for name, d in self._key_guard.digests.items() if name not in occasional),
        )
        self._state = initial_state(config, layout)
        self._network = Network(config, layout, self._data)
        self._chip = Chip(injector.wrote, injector.reading) if injector else Chip()
        self._idle = IdleChip()
        self._kernels = FaultyKernels(injector) if injector else Kernels()
        if injector:
            injector.attach(config, catalogue(config), tables)
        self._used, self._gradient = self._buffer(), self._buffer()
        self._spare_exponents = self._state.exponents.copy()
        #: Between `update` and `commit`, `_state` is the next one, and this leads back.
        self._old: tuple[State, StateSketch, list[Descent]] | None = None
        self._ahead: Iterator[bool] | None = None  # the rest of a cast that has been begun
        #: The step and rank of the last gradient.
        self._last = 0, 0
        #: The next step's first micro-batch, if that has been begun too, and its assignment.
        self._begun: tuple[Propagation, bytes] | None = None
        #: The rows of the old momentum that it overwrites, since `part` holds that until `commit`.
        self._lent: list[tuple[Array, Array]] = []
        self._scales: Scales | None = None  # None when `_used` is not the state's weights.
        self._weights_check: WeightsCheck | None = None
        # Describing a check costs more than running it on a small model, so they are kept.
        self._kept_checks: dict[object, WeightsCheck] = {}
        self._kept_update_checks: dict[object, UpdateCheck] = {}
        if self._audited:
            self._network.probe(self._chip, self._used)
        self.adopt()

    @property
    def data_order(self) -> str:
        return str(self._data.seed)

    @data_order.setter
    def data_order(self, order: str) -> None:
        self._data.seed = int(order)

    def state(self) -> Mapping[str, Array]:
        assert not self._old, "the weights are the next state's until commit or discard"
        return self._state.tensors(self._layout)

    def proposed(self) -> Mapping[str, Array]:
        assert self._old, "there is a next state only between update and commit"
        return self._state.tensors(self._layout)

    def export(self, step: int, piece: Array) -> Array:
        return self._injector.exported(step, piece) if self._injector else piece

    def fingerprint(self) -> bytes:
        return (
            self._key_guard.with_intact_keys(self._sketch_state)
            .outcome(Findings(Kernels()), self._sums)
            .fingerprint
        )

    def adopt(self) -> bytes:
        self.discard()
        self._scales = self._ahead = self._begun = None
        self._accepted = self._key_guard.with_intact_keys(self._sketch_state)
        if not self._key_guard.intact:
            raise RuntimeError("this chip's memory does not keep the audit's keys; replace it")
        return self._accepted.outcome(Findings(Kernels()), self._sums).fingerprint

    def assignment(self, step: int, rank: int) -> bytes:
        anomaly = self._config.anomalies.get(step)
        table = self._key_guard.digests.get(f"sums_{anomaly}") if anomaly else None
        return digest(self._settings_digest, f"{self._data.seed} {anomaly} {table} {step} {rank}")

    def gradient(self, step: int, rank: int) -> Gradient:
        self.discard()
        self._last = step, rank
        if self._injector:
            self._injector.begin_step(step, rank)
            for name, buffer in self._state.buffers(self._layout).items():
                self._injector.inherited(name, buffer)
            if self._injector.watches_checks:  # This step's faults must be able to hit all of it.
                self._ahead = self._begun = None
        self._cast()
        gradient = self._all_parts(step, rank, self._gradient)
        self._key_guard.forget_damage()
        self._chip.reads(ALL, gradient.values)  # by the exchange
        return gradient

    def replay_part(self, step: int, rank: int, part: int) -> Outcome:
        self._cast_for_replay()
        with self._replaying(step, rank, "part", [part]):
            [outcome] = self._fail_if_keys_damaged([self._part(step, rank, part, None, ())])
            return outcome

    def replay_gradient(self, step: int, rank: int) -> Gradient:
        self._cast_for_replay()
        with self._replaying(step, rank, "gradient", range(self.micro_batches)):
            return self._all_parts(step, rank, self._buffer())

    def checksum(self, values: Array) -> int:
        take = partial(checksum, self._kernels, values, self._keys.parameters, self._keys.outputs)
        return self._stored(self._key_guard.with_intact_keys(take))

    def add(self, step: int, pieces: Sequence[Array]) -> Array:
        with self._replaying(step, None, "hop", [0]):
            total: Array = np.array(pieces[0], np.int32)
            for piece in pieces[1:]:
                total += piece
            self._chip.wrote("reduction_sum", total, ALL)
            return total

    def update(self, step: int, total: Array) -> Update:
        given, total, state = total, total.reshape(self._gradient.shape), self._state
        used = (
            self._weights_check.checks_before_overwrite()
            if self._scales and self._weights_check
            else []
        )
        self._scales = None
        scales = Scales(self._config, state.exponents.tolist())
        self.loss = scales.loss(self._network.statistics(total).tolist())
        if not self._audited:
            self._network.descend(self._chip, None, total, state, None)
            return Update(_NO_OUTCOME, 0)
        # The weights as used are dead by now, so keeping the old momentum takes no memory.
        after, descents = State(state.weights, self._used, self._spare_exponents), []
        for chip in self._chip, self._idle:
            check = self._update_check(given, state, after)
            check.begin(used)
            descents.append(self._network.descend(chip, check, total, state, after))
            statistics = self._network.statistics(total)
            sketch, update = check.finish(self._accepted, self._sums, statistics, state, after)
            if self._key_guard.restore():
                update = replace(update, outcome=self._key_guard.fail_if_damaged(update.outcome))
            if update.outcome.checks != Claim.failed:
                break
            self._kept_update_checks = {}
        self._old = state, self._accepted, descents[0]
        self._replace_state(after, sketch)
        return Update(update.outcome, self._stored(update.total_checksum), update.damage)

    def work_ahead(self) -> bool:
        """Does a little of the next step, if there is any to do. Call it while a tally is taken.

        That is the cast, and then the first micro-batch as far as its weights' gradients. So a
        worker loses no time there. It leaves all evidence as it is, and can be discarded with the
        update. Its checks count in the next gradient.
        """
        if not self._old or (self._injector and self._injector.watches_checks):
            return False
        self._ahead = self._ahead or self._casting()
        if next(self._ahead, False):
            return True
        if not self._begun:
            step, rank = self._last[0] + 1, self._last[1]
            lent = (self._network.part[rows] for rows in self._layout.biases)
            self._lent = [(rows, rows.copy()) for rows in lent]
            self._begun = self._propagate(step, rank, 0), self.assignment(step, rank)
        return next(self._begun[0].rest, False)

    def commit(self) -> None:
        self._old = None

    def discard(self) -> None:
        if self._old:
            (state, sketch, descents), self._old = self._old, None
            for rows, old in self._lent if self._begun else ():
                rows[:] = old
            for descent in descents:
                descent.undo()
            self._replace_state(state, sketch)

    def _sketch_state(self) -> StateSketch:
        keys, state = self._keys, self.state()
        weights, momentum = (
            checksum(Kernels(), state[name], keys.parameters, keys.outputs)
            for name in ("weights", "momentum")
        )
        return StateSketch(weights, momentum, state["scales"].tolist())

    def _replace_state(self, state: State, sketch: StateSketch) -> None:
        """The buffers of the state that it replaces become scratch space, but not for the cast."""
        network, spent = self._network, self._state
        free = self._used if state.momentum is not self._used else network.part.view(np.int32)
        self._used, network.part = free, spent.momentum.view(np.float32)
        self._state, self._accepted, self._spare_exponents = state, sketch, spent.exponents
        self._scales = self._ahead = self._begun = None

    def _buffer(self) -> Array:
        return allocate(self._layout.rows, self._config.width, np.int32)

    def _stored(self, checksum: int) -> int:
        self._chip.wrote("checksum", stored := np.array([checksum], np.uint64), ALL)
        return int(stored.item()) % PRIME

    def _check(self) -> Check:
        return Check(self._kernels, relations=self._config.audit == "full")

    def _replaying(
        self, step: int, rank: int | None, work: str, parts: Sequence[int]
    ) -> AbstractContextManager[None]:
        return self._injector.replay(step, rank, work, parts) if self._injector else nullcontext()

    def _cast(self) -> None:
        casting, self._ahead = self._ahead or self._casting(), None
        all(casting)

    def _casting(self) -> Iterator[bool]:
        scales = Scales(self._config, self._chip.fetch(self._state.exponents))
        ops = self._network.casts(self._state.weights, scales, self._used.view(np.float32))
        if not self._audited:
            yield from self._network.cast(self._chip, None, ops)
        else:
            yield from self._cast_on(self._chip, scales, ops, check := self._kept_check(ops))
            if check.outcome.checks == Claim.failed:
                self._check_cast_again(scales)
        self._scales = scales

    def _cast_on(
        self, chip: Chip, scales: Scales, ops: list[Requantise], check: WeightsCheck
    ) -> Iterator[bool]:
        self._weights_check = check
        check.begin()
        yield from self._network.cast(chip, check, ops)
        check.finish(self._accepted, scales)

    def _check_cast_again(self, scales: Scales) -> bool:
        """With a new check, as the fault may have been in one that was kept."""
        self._kept_checks = {}
        ops = self._network.casts(self._state.weights, scales, self._used.view(np.float32))
        all(self._cast_on(self._idle, scales, ops, check := self._new_check(ops)))
        return check.outcome.checks != Claim.failed

    def _kept_check(self, ops: list[Requantise]) -> WeightsCheck:
        key = id(self._used.base), id(self._network.part.base), *self._accepted.exponents
        kept = self._kept_checks
        return kept.get(key) or _keep(kept, key, self._new_check(ops), _MAX_KEPT_CHECKS)

    def _update_check(self, total: Array, state: State, after: State) -> UpdateCheck:
        key = id(total), id(state.momentum.base), id(after.momentum.base)
        kept = self._kept_update_checks
        if key not in kept:
            check = UpdateCheck(self._check(), self._keys, self._config, total, state, after)
            _keep(kept, key, check, _TURNS)
        return kept[key]

    def _new_check(self, ops: list[Requantise]) -> WeightsCheck:
        return WeightsCheck(self._check(), self._keys, self._config, self._accepted.exponents, ops)

    def _cast_for_replay(self) -> None:
        assert not self._old, "a replay would overwrite the next state"
        check, self._begun = self._weights_check, None
        if not self._scales or (check and check.outcome.checks == Claim.failed):
            self._cast()

    def _all_parts(self, step: int, rank: int, into: Array) -> Gradient:
        parts, keys, last = [], self._keys, self.micro_batches - 1
        summed = RunningSketch(self._kernels, Keyed(into, keys.parameters, keys.outputs))
        for part in range(self.micro_batches):
            parts.append(self._part(step, rank, part, into, [summed] if part == last else []))
        if not self._audited:
            return Gradient(into.reshape(-1), parts, _NO_OUTCOME)
        claimed, expected = summed.value, sum(part.checksum for part in parts) % PRIME
        if claimed != expected:
            claimed = self.checksum(into)
        findings = Findings(self._kernels, self._config.audit == "full")
        findings.failed = claimed != expected
        for outcome in parts:
            findings.include(outcome)
        findings.record(claimed)
        *parts, whole = self._fail_if_keys_damaged([*parts, findings.outcome(claimed)])
        return Gradient(into.reshape(-1), parts, whole)

    def _fail_if_keys_damaged(self, outcomes: list[Outcome]) -> list[Outcome]:
        """Call it when work is done. Checks that may have used damaged keys prove nothing."""
        self._key_guard.restore()
        if self._key_guard.damage:
            self._scales = None  # so that a replay projects the weights afresh
            self._kept_checks = {}
            return [self._key_guard.fail_if_damaged(outcome) for outcome in outcomes]
        return outcomes

    def _propagate(self, step: int, rank: int, part: int) -> Propagation:
        assert self._scales
        batch, used = self._data.batch(step, rank, part), self._used.view(np.float32)
        return self._network.propagate(self._chip, batch, self._scales, used)

    def _part(self, step: int, rank: int, part: int, into: Array | None, more: Readers) -> Outcome:
        assert self._scales
        if self._injector:
            self._injector.part = part
        ahead, self._begun = self._begun, None
        fits = ahead and ahead[1] == self.assignment(step, rank)
        begun = ahead[0] if ahead and fits else self._propagate(step, rank, part)
        self._network.differentiate(self._chip, begun)
        batch, ops = begun.batch, begun.ops
        if not self._audited:
            self._network.collect(self._chip, None, into, part == 0, ())
            return _NO_OUTCOME
        outcome = self._collect(batch, ops, into, part == 0, more)
        if outcome.checks == Claim.failed and self._check_cast_again(self._scales):
            again = self._collect(batch, ops, None, False, ())
            if again.checks != Claim.failed:
                return again
        return outcome

    def _collect(
        self, batch: Batch, ops: PartOps, into: Array | None, first: bool, more: Readers
    ) -> Outcome:
        """Checks the micro-batch that was just computed, and adds its gradient to `into`."""
        weights, key = self._weights_check, (len(ops.errors[0].result), batch.weightless)
        assert weights
        if not (check := weights.parts.get(key)):
            check = PartCheck(self._check(), self._keys, weights, ops, self._network.part)
            weights.parts[key] = check
        check.read(batch, self._sums)
        self._network.collect(self._chip, check, into, first, more)
        return check.outcome(weights)
