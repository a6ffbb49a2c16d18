"""Injects faults into a PyTorch job, from a dispatch mode beneath the audit's.

Like real hardware, it knows nothing of the checks or of why an operator runs. A fault that is due
picks one of the step's distinct pieces of work at random, and *strikes* (corrupts) its first
execution. If the same operator later gets the same input bits, whether for a check or a replay, the
plan's `on_recompute` decides whether the fault repeats.
"""

import json
import os
import re
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.multiprocessing.reductions import StorageWeakRef

from replayaudit.job import Array
from replayaudit.standin import torch_memory as memory
from replayaudit.standin.plan import Corruption, Fired, load_plan, seeded
from replayaudit.standin.torch_work import Work, is_listening, listening, reach_compiled_kernels

#: A step's work is known only once it has run, so a target is picked from this many earlier steps.
STEPS_OBSERVED = 2
#: How many of these a step has depends on its checkpoints, so a fault always takes the first.
_IRREGULAR = ("tally", "checkpoint")


@dataclass(slots=True)
class _Buffer:
    """One result of a distinct piece of work. Time is counted in starts and ends of such work."""

    operator: str
    names: set[str]  #: the values of a corruption's `output` that cover it
    output: str  #: the most exact of them
    position: int  #: among that work's results
    state_index: int | None  #: if it is a weight or optimizer state, which
    written_at: int
    #: When it was read, and which bytes of its storage.
    reads: list[tuple[int, range]] = field(default_factory=list)

    @property
    def last_read_at(self) -> int:
        return self.reads[-1][0] if self.reads else 0

    def bytes_read_from(self, time: int) -> range:
        """The stretch of its storage that is still to be read at that time."""
        later = [span for at, span in self.reads if at >= time]
        return range(min(span.start for span in later), max(span.stop for span in later))

    def fits(self, corruption: Corruption) -> bool:
        narrowed = not corruption.buffer or re.fullmatch(corruption.buffer, self.operator)
        return corruption.output in self.names and bool(narrowed)


class _Strike(NamedTuple):
    """Enough to do the same damage again, also after a restart."""

    id: str
    step: int
    during: str
    operator: str
    key: str
    position: int
    output: str


@dataclass(slots=True, eq=False)
class _Fault:
    """A corruption that is due, and has not struck yet."""

    corruption: Corruption
    skip: int = 0  #: pieces of work of its kind to let by
    choice: int = 0  #: which of that work's fitting results
    #: At rest: the buffer that was drawn in an earlier step, and the time from write to strike.
    like: _Buffer | None = None
    delay: int = 0
    # The rest is for a fault at rest, once its buffer has been written.
    strike: _Strike | None = None
    victim: _Buffer | None = None
    place: memory.Place | None = None
    moment: int = 0

    def rests_in(self, buffer: _Buffer) -> None:
        """Sets the buffer to strike. If it is not the one that was expected, `like` is no guide."""
        like, self.victim, self.moment = self.like, buffer, buffer.written_at + self.delay
        if like and (like.operator, like.written_at) != (buffer.operator, buffer.written_at):
            self.like = None

    def is_due(self, time: int) -> bool:
        """Whether to strike now.

        It strikes by the last read at the latest, or without `like` the first.
        """
        if not self.victim:
            return self.moment <= time
        if not self.like:
            return bool(self.victim.reads)
        return self.moment <= time or len(self.victim.reads) >= len(self.like.reads)

    def live_bytes(self) -> range | None:
        """The part of its buffer that is still to be read. None for the training state."""
        if self.victim and self.like:
            return self.like.bytes_read_from(self.moment)
        return self.victim.bytes_read_from(0) if self.victim else None


@dataclass(slots=True)
class _Round:
    """One step's training and update, or one job done for another chip."""

    step: int
    during: str
    faults: list[_Fault] = field(default_factory=list)
    observed: bool = False  #: a later fault's target will be picked from it
    time: int = 0
    seen: set[tuple[str, str]] = field(default_factory=set)  #: pairs of an output and a work's key
    results: list[list[_Buffer]] = field(default_factory=list)  #: of each distinct piece of work
    live: dict[StorageWeakRef, _Buffer] = field(default_factory=dict)
    #: Products whose float32 sums are rounded out of sight. The buffer that then holds one is
    #: known by its first bytes, when something reads it.
    unrounded: dict[bytes, _Buffer] = field(default_factory=dict)
    values: dict[str, list[Array]] = field(default_factory=lambda: defaultdict(list))  #: for stale


class TorchInjector:
    """Follows the plan of scenarios/README.md. `emit` gets the fields of each `injected` line.

    `optimizer` tells it which buffers are weights and optimizer state.
    """

    def __init__(
        self,
        plan_path: str | os.PathLike[str] | None,
        chip: str,
        host: str = "",
        emit: Callable[..., object] = lambda **fields: None,
        optimizer: torch.optim.Optimizer | None = None,
    ) -> None:
        self._chip, self._host, self._emit, self.optimizer = chip, host or chip, emit, optimizer
        self._round, self._replays = _Round(0, "train"), 0
        self._past: dict[str, deque[_Round]] = defaultdict(lambda: deque(maxlen=STEPS_OBSERVED))
        self._state_at: dict[StorageWeakRef, tuple[int, str]] = {}
        self._state_as_of = -1, 0
        self._stale: dict[_Strike, Array] = {}
        self.follow(plan_path)

    def follow(self, plan_path: str | os.PathLike[str] | None) -> None:
        """Takes up a plan. The first with a corruption must come before anything is compiled."""
        self._seed, corruptions = load_plan(plan_path, self._chip) if plan_path else (0, [])
        self._corruptions = {each.id: each for each in corruptions}
        self._fired = Fired(plan_path, self._chip)
        self._repeating: dict[str, set[_Strike]] = defaultdict(set)  # by operator
        for record in map(json.loads, self._fired):
            if len(record) == len(_Strike._fields):
                self._remember(_Strike(*record))
        if corruptions:
            reach_compiled_kernels()

    @contextmanager
    def working(self, step: int, during: str = "train") -> Iterator[None]:
        """Enter this before the audit's own modes. `during` is "replay" in another chip's work."""
        if not self._corruptions:
            yield
            return
        outer = self._round
        if during == "replay":
            self._replays += 1
            self._round = self._begin(step, "replay")
        elif step != outer.step or outer.during == "replay":
            self._round = self._training(step)
        try:
            with listening(self._before):
                yield
        finally:
            if during == "replay" and self._round.results:
                self._past["replay"].append(self._round)
            # The newest step's faults stay armed, for its update and for `strike`.
            if "replay" in (during, outer.during) or outer.step > step:
                self._round = outer

    def strike(self, output: str, *tensors: Tensor) -> None:
        """Lets a fault strike a buffer that no operator made.

        For "sent", pass one for each receiver.
        """
        if self._corruptions and (held := memory.tensors_in(tensors)):
            work = Work(output, held, output=output)
            if self._concerns(work):
                self._after(work, work.key(), set(), held)

    def _training(self, step: int) -> _Round:
        past = self._past["train"]
        known = next((each for each in past if each.step == step), None)
        if not known:
            self._replays = 0
            past.append(known := self._begin(step, "train"))
        return known

    def _begin(self, step: int, during: str) -> _Round:
        new = _Round(step, during)
        for corruption in self._corruptions.values():
            if during not in corruption.during:
                continue
            seed = seeded(self._seed, corruption.id, self._host)
            soon = range(step + 1, step + 1 + STEPS_OBSERVED)
            new.observed |= during == "replay" or any(corruption.due(s, seed) for s in soon)
            if during == "replay" and corruption.replay_rate is not None:
                draw = seeded(seed, step, self._replays) / 2**64
                due = corruption.active(step) and draw < corruption.replay_rate
            else:
                fired = self._fired[json.dumps([corruption.id, step, during])]
                due = corruption.due(step, seed) and not fired
            if due:
                new.faults.append(self._draw(corruption, new))
        return new

    def _draw(self, corruption: Corruption, new: _Round) -> _Fault:
        """Picks a piece of work, and one of its results.

        With no earlier step to go by, the first.
        """
        rng, fault = self._rng(corruption, new.step, "work"), _Fault(corruption)
        if corruption.output in _IRREGULAR:
            return fault
        earlier = (
            [fits for each in past.results if (fits := [b for b in each if b.fits(corruption)])]
            for past in reversed(self._past[new.during])
        )
        shortest = min(filter(None, earlier), key=len, default=[])
        at_rest = corruption.when == "at_rest"
        options = [
            [
                (skip, choice, buffer)
                for choice, buffer in enumerate(buffers)
                if not at_rest or buffer.last_read_at or buffer.state_index is not None
            ]
            for skip, buffers in enumerate(shortest)
        ]
        if not (options := list(filter(None, options))):
            return fault
        results = options[int(rng.random() * len(options))]
        fault.skip, fault.choice, buffer = results[rng.integers(len(results))]
        if at_rest and buffer.state_index is not None:  # It has rested since the last update.
            output, tensor = self._state()[buffer.state_index]
            fault.strike = _Strike(corruption.id, new.step, new.during, output, "", 0, output)
            fault.moment, fault.place = int(rng.integers(buffer.written_at)), memory.Place(tensor)
        elif at_rest:
            fault.delay = int(rng.integers(buffer.last_read_at - buffer.written_at + 1))
            fault.like = buffer
        return fault

    def _concerns(self, work: Work) -> bool:
        """Whether to hash this work's inputs, which is slow, because a fault may depend on them."""
        return bool(self._round.faults or self._round.observed or work.operator in self._repeating)

    def _before(self, work: Work) -> Callable[[list[Tensor]], None]:
        if not self._concerns(work):
            return lambda written: None
        now, key, names = self._round, work.key(), set[str]()
        if not work.hidden and ("any", key) not in now.seen:
            names.add("any")
            now.time += 1
            for tensor in work.reads:
                self._note_read(tensor)
            self._strike_resting()
        return partial(self._after, work, key, names)

    def _after(self, work: Work, key: str, names: set[str], written: list[Tensor]) -> None:
        now = self._round
        for strike in sorted(self._repeating.get(work.operator, ())):
            if strike.key == key and strike.position < len(written):
                self._damage(strike, written[strike.position :])
        if work.hidden or not (now.faults or now.observed):
            return
        now.time += "any" in names
        buffers, state = [], self._state_places()
        for index, tensor in enumerate(written):
            storage = memory.storage_of(tensor)
            state_index, output = state.get(storage, (None, work.output))
            fresh = names | {output} if output and (output, key) not in now.seen else names
            if fresh:
                label = output or "nonlinearity"
                buffers.append(_Buffer(work.operator, fresh, label, index, state_index, now.time))
            if "any" in names:
                now.live[storage] = buffers[-1]
                if rounding := work.rounding(tensor):
                    now.unrounded[memory.first_bytes(tensor, rounding)] = buffers[-1]
        now.seen.update((name, key) for each in buffers for name in each.names)
        now.seen.update((name, key) for name in names)
        if buffers and is_listening():  # What comes between steps is no guide to the next.
            now.results.append(buffers)
        if buffers:
            self._offer(work, key, buffers, written, computed="any" in names)
        if "any" in names:
            self._strike_resting()

    def _offer(
        self, work: Work, key: str, buffers: list[_Buffer], written: list[Tensor], computed: bool
    ) -> None:
        now, stale = self._round, {}
        for each in self._corruptions.values():
            if each.damage.op == "stale" and (fits := [b for b in buffers if b.fits(each)]):
                values = now.values[each.id]
                last = [p.values[each.id] for p in self._past["train"] if p.step == now.step - 1]
                stale[each.id] = last[0][len(values) :][:1] if last else []
                values.append(memory.read(written[fits[0].position]).ravel())
        for fault in list(now.faults):
            corruption = fault.corruption
            fits = [each for each in buffers if each.fits(corruption)]
            fault.skip -= bool(fits)
            if not fits or fault.skip >= 0:
                continue
            if fault.strike:
                if not fault.victim:  # The update has reached this state sooner than last time.
                    fault.moment = now.time
                continue
            last_choice = max(
                0, len(fits) - (corruption.peers if corruption.output == "sent" else 1)
            )
            buffer = fits[min(fault.choice, last_choice)]
            where = buffer.operator, key, buffer.position, buffer.output
            strike = _Strike(corruption.id, now.step, now.during, *where)
            for before in stale.get(corruption.id, ()):
                self._stale[strike] = before
            if corruption.when == "at_rest" and computed:
                tensor = written[buffer.position]
                fault.strike = strike
                fault.rests_in(buffer)
                fault.place = None if work.rounding(tensor) else memory.Place(tensor)
            else:
                self._fire(fault, strike, written[buffer.position :])

    def _note_read(self, tensor: Tensor) -> None:
        now, storage = self._round, memory.storage_of(tensor)
        if now.unrounded and (rounded := now.unrounded.pop(memory.first_bytes(tensor), None)):
            now.live[storage] = rounded
        if buffer := now.live.get(storage):
            buffer.reads.append((now.time, memory.span(tensor)))
            for fault in now.faults:
                if fault.victim is buffer and not fault.place:
                    fault.place = memory.Place(tensor)

    def _strike_resting(self) -> None:
        for fault in list(self._round.faults):
            if not (fault.strike and fault.place):
                continue
            tensor = fault.place.find()
            if tensor is None or fault.is_due(self._round.time):
                if tensor is not None:
                    self._fire(fault, fault.strike, [memory.narrowed(tensor, fault.live_bytes())])
                # If it was freed unread, or no bit changed, the next buffer is taken.
                fault.strike = fault.victim = fault.place = fault.like = None

    def _fire(self, fault: _Fault, strike: _Strike, tensors: Sequence[Tensor]) -> None:
        if self._damage(strike, tensors, first=True):
            self._round.faults.remove(fault)
            self._remember(strike)

    def _remember(self, strike: _Strike) -> None:
        corruption = self._corruptions.get(strike.id)
        if corruption and corruption.on_recompute != "correct":
            self._repeating[strike.operator].add(strike)

    def _damage(self, strike: _Strike, tensors: Sequence[Tensor], first: bool = False) -> bool:
        """Damages the first tensor, or one for each of `peers`. Tells whether a bit changed."""
        corruption, record = self._corruptions[strike.id], json.dumps(strike)
        again = self._fired[record] if corruption.on_recompute == "different" else 0
        drawn_bits = None
        for tensor in tensors[: corruption.peers if corruption.output == "sent" else 1]:
            damage, values = corruption.damage, memory.read(tensor)
            if tensor.dtype == torch.bfloat16:
                damage = replace(damage, bits=[16 + bit // 2 for bit in damage.bits])
            before = self._stale.get(strike)
            if before is None or (before.size, before.dtype) != (values.size, values.dtype):
                before = np.zeros(values.size, values.dtype)
            drawn = damage.draw(self._rng(corruption, strike.step, again), values, before)
            if drawn and memory.write(tensor, drawn[0]):
                drawn_bits = drawn[1]
        if drawn_bits is None:
            return False
        self._fired.add(record)
        if first:
            self._fired.add(json.dumps(strike[:3]))
        now = self._round
        fields: dict[str, Any] = {"step": now.step, "during": now.during, "id": strike.id}
        self._emit(
            **fields, output=strike.output, buffer=strike.operator, op=damage.op, bits=drawn_bits
        )
        return True

    def _rng(self, corruption: Corruption, step: int, purpose: object) -> np.random.Generator:
        """The chip is not in the seed, so the chips of a host go wrong alike."""
        where = () if corruption.damage.pick == "fixed" else (self._host, step)
        return np.random.default_rng(seeded(self._seed, corruption.id, where, purpose))

    def _state(self) -> list[tuple[str, Tensor]]:
        if not self.optimizer:
            return []
        weights = [group["params"] for group in self.optimizer.param_groups]
        moments = [list(each.values()) for each in self.optimizer.state.values()]
        return [
            *(("weights", each) for each in memory.tensors_in(weights)),
            *(("optimizer_state", each) for each in memory.tensors_in(moments) if each.dim()),
        ]

    def _state_places(self) -> dict[StorageWeakRef, tuple[int, str]]:
        """An optimizer makes its state as it first steps, and a resume may replace it."""
        sizes = sum(map(len, self.optimizer.state.values())) if self.optimizer else 0
        if (self._round.step, sizes) != self._state_as_of:
            self._state_as_of = self._round.step, sizes
            listed = enumerate(self._state())
            self._state_at = {memory.storage_of(t): (i, output) for i, (output, t) in listed}
        return self._state_at
