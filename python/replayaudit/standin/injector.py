"""Injects faults into the exact workload, as values are written or later while they are in memory.

It is told what the trainer writes and reads, and knows nothing of the checks. To *strike* is to
apply a fault. A value is *at rest* between its write and its last read.
"""

import copy
import json
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace

import numpy as np
from numpy.lib.array_utils import byte_bounds

from replayaudit.exact import ALL, ENERGY, Dots, Kernels, Keyed, Pass
from replayaudit.job import Array
from replayaudit.standin.buffers import Buffer
from replayaudit.standin.config import Config
from replayaudit.standin.plan import Corruption, Fired, load_plan, seeded

#: The stages that each kind of replay goes through.
_REPLAYED = {"part": {"part"}, "gradient": {"part", "gradient"}, "hop": {"hop"}}

#: About as many values as the checks compute between one write and the next fingerprint.
_CHECK_VALUES = 24

#: A step's tally is written going out and coming back.
_TALLY_WRITES = 2


@dataclass(slots=True)
class _Resting:
    """Written values, which a fault will change just before one of their reads."""

    name: str
    values: Array  #: flat
    place: object
    at: int  #: the index of the value whose reads are counted
    reads: int  #: how many of its reads to let pass first


@dataclass(slots=True)
class _Fault:
    """A corruption that is waiting for a write, or if it strikes at rest, then for a read."""

    corruption: Corruption
    rng: np.random.Generator
    candidates: set[str]
    buffer: str
    part: int
    depth: float  #: how far down the buffer, from 0 to 1
    evidence: bool  #: it hits one of the check values that follow the write
    skip: int  #: writes or check values to let by
    reached: bool = False  #: its place has come, so it takes the next chance that it gets
    resting: _Resting | None = None
    table: str = ""  #: it hits this key or table of the audit, and `buffer` only says when


@dataclass(frozen=True, slots=True)
class _Stuck:
    """Cells of a key or table that keep going back to their wrong values."""

    table: Array
    at: Array
    values: Array
    line: dict[str, object]  #: what to print each time


class Injector:
    """The faults of one chip.

    `emit` gets the fields of an `injected` line for each that strikes.
    """

    def __init__(
        self, plan_path: str | os.PathLike[str], chip: str, host: str, emit: Callable[..., object]
    ) -> None:
        self._seed, self._corruptions = load_plan(plan_path, chip)
        self._chip, self._host, self._emit = chip, host, emit
        np.seterr(all="ignore")  # Faulty hardware gives no warning when it makes a NaN.
        self._fired = Fired(plan_path, chip)
        self._step, self._rank, self._during = 0, 0, "train"
        self._work = "own"
        self._faults: list[_Fault] = []
        self._stuck: list[_Stuck] = []
        self._replays = 0
        self._remembering = False
        self._before: dict[object, Array] = {}
        self._now: dict[object, Array] = {}
        self.part = 0  #: the micro-batch that is being computed

    def attach(
        self, config: Config, buffers: Sequence[Buffer], tables: Mapping[str, Array]
    ) -> None:
        """`tables` are the audit's own keys and tables, which are written once."""
        self._config, self._buffers = config, {buffer.name: buffer for buffer in buffers}
        self._tables = tables
        for each in self._corruptions:
            if each.buffer and each.buffer not in (*self._buffers, *tables):
                raise ValueError(f"{each.id}: this job has no buffer {each.buffer!r}")

    def begin_step(self, step: int, rank: int) -> None:
        self._step, self._rank, self._replays = step, rank, 0
        self._before, self._now = self._now, {}
        for stuck in self._stuck:
            if (stuck.table[stuck.at] != stuck.values).any():
                self._emit(step=step, **stuck.line | {"during": "train"})
                stuck.table[stuck.at] = stuck.values
        self._remembering = any(
            corruption.damage.op == "stale"
            and (self._due(corruption, step + 1) or corruption.replay_rate)
            for corruption in self._corruptions
        )
        due = [c for c in self._corruptions if "train" in c.during and self._due(c, step)]
        stages = {"cast", "part", "gradient", "hop", "exchange", "update", "undo"}
        every = self._config.checkpoint_every
        if every and step % every == 0:
            stages.add("checkpoint")
        self._faults = self._arm(due, stages, range(self._config.micro_batches))

    @contextmanager
    def replay(
        self, step: int, rank: int | None, work: str, parts: Sequence[int]
    ) -> Iterator[None]:
        """Marks the writes within it as a replay, which has faults of its own."""
        training = self._faults, self._step, self.part
        self._step, self._during, self._replays = step, "replay", self._replays + 1
        self._work = "own" if rank == self._rank else f"{work} {rank} {list(parts)}"
        due = [c for c in self._corruptions if self._due_in_replay(c, rank)]
        self._faults = self._arm(due, _REPLAYED[work], parts)
        try:
            yield
        finally:
            self._faults, self._step, self.part = training
            self._during, self._work = "train", "own"

    def hit(self, output: str, step: int, array: Array) -> None:
        """Lets a fault strike a buffer that was written outside the model, in place."""
        if step == self._step and output in self._buffers:
            self.wrote(output, array, ALL)

    def messages(
        self, output: str, by_peer: dict[int, Array], swap: int, peer_counts: Sequence[int]
    ) -> dict[int, Array]:
        """Lets a fault strike the messages that are "sent" or "received" in one swap.

        `peer_counts` has the number of messages in every swap. Received messages are changed in
        place. Sent ones are copied first, so use the returned ones.
        """
        if not (self._faults or self._remembering):
            return by_peer
        offered, by_peer = by_peer, dict(by_peer)
        for fault in [fault for fault in self._faults if fault.buffer == output]:
            wanted = min(fault.corruption.peers if output == "sent" else 1, max(peer_counts))
            # Every message is as likely as any other, in the swaps that have enough peers.
            swaps = [i for i, n in enumerate(peer_counts) if n >= wanted for _ in range(n)]
            if swap < swaps[int(fault.depth * len(swaps))]:
                continue
            peers = fault.rng.permutation([peer for peer in by_peer if by_peer[peer].size])
            for peer in peers[:wanted].tolist():
                if output == "sent":
                    by_peer[peer] = by_peer[peer].copy()
                alike = replace(fault, rng=copy.deepcopy(fault.rng))
                if any(each is fault for each in self._faults):
                    self._strike(fault, output, output, by_peer[peer], (output, swap, peer))
                    fault.rng = alike.rng
                elif drawn := self._damage(alike, by_peer[peer], (output, swap, peer)):
                    by_peer[peer][...] = drawn[0]
        for peer, values in offered.items():
            self._remember((output, swap, peer), values)
        return by_peer

    def exported(self, step: int, piece: Array) -> Array:
        """The copy of a slice of the state that goes into checkpoint `step`."""
        waiting, current = self._faults, self._step
        if step != current:  # A rescue checkpoint holds the step before.
            self._step = step
            mine = [c for c in self._corruptions if c.output == "checkpoint"]
            unfired = [c for c in mine if self._due(c, step) and not self._fired[self._record(c)]]
            self._faults = self._arm(unfired, {"checkpoint"}, [0])
        if self._faults or self._remembering:
            self.wrote("checkpoint", piece := piece.copy(), ALL)
        if step != current:
            self._faults, self._step = waiting, current
        return piece

    def inherited(self, name: str, buffer: Array) -> None:
        """Lets a fault strike state that an earlier step wrote, and that this one will read."""
        self.wrote(name, buffer, ALL, earlier=True)

    def wrote(self, name: str, buffer: Array, tile: slice, earlier: bool = False) -> None:
        """Lets a fault strike rows that have just been written, or wait there for a later read."""
        if not (self._faults or self._remembering):
            return
        known, values = self._buffers[name], buffer[tile]
        part = self.part if known.stage in ("part", "gradient") else None
        place = name, part, tile.start, earlier
        for fault in list(self._faults):
            rests = fault.corruption.when == "at_rest" and known.reads
            rests = rests and not (fault.evidence or fault.table)
            # The state is at rest in the step that reads it, and not in the step that writes it.
            if fault.resting or earlier != bool(rests and known.stage == "update"):
                continue
            if not fault.reached:
                here = name == fault.buffer and part in (None, fault.part)
                fault.reached = here and fault.depth * len(buffer) <= tile.start + len(values)
            if fault.reached and fault.table:
                self._strike_table(fault)
            elif fault.reached and not fault.evidence and name in fault.candidates:
                if fault.skip:
                    fault.skip -= 1
                elif rests:
                    at, reads = fault.rng.integers((values.size, known.reads)).tolist()
                    fault.resting = _Resting(name, values.reshape(-1), place, at, reads)
                else:
                    self._strike(fault, known.output, name, values, place)
        self._remember(place, values)

    def reading(self, views: Sequence[Array]) -> None:
        """The trainer is about to read these. A fault at rest strikes within one of them."""
        for fault in list(self._faults):
            if not (resting := fault.resting) or not (read := _part_read(resting, views)):
                continue
            resting.reads -= 1
            if resting.reads < 0:
                fault.resting, name = None, resting.name
                values = resting.values[read]
                if values.size % self._config.width == 0:
                    values = values.reshape(-1, self._config.width)
                output = self._buffers[name].output
                self._strike(fault, output, name, values, resting.place, read.start)

    @property
    def watches_checks(self) -> bool:
        return bool(self._faults) or self._remembering

    def computed(self, name: str, values: Array) -> None:
        """Lets a fault strike a value that a check has computed, in place."""
        for fault in list(self._faults):
            if fault.reached and fault.evidence:
                if fault.skip and name != "fingerprint":
                    fault.skip -= 1
                else:
                    self._strike(fault, "evidence", name, values, name)
        self._remember(name, values)

    def _due(self, corruption: Corruption, step: int) -> bool:
        return corruption.due(step, seeded(self._seed, corruption.id, self._host))

    def _due_in_replay(self, corruption: Corruption, rank: int | None) -> bool:
        if self._fired[self._record(corruption)] and self._work == "own":
            return True  # Its own faulty work again, so `on_recompute` decides.
        if "replay" not in corruption.during:
            return False
        if corruption.replay_rate is None:
            return self._due(corruption, self._step)
        draw = seeded(self._seed, corruption.id, self._host, self._step, rank, self._replays)
        return corruption.active(self._step) and draw < corruption.replay_rate * 2**64

    def _record(self, corruption: Corruption) -> str:
        return json.dumps([corruption.id, self._step, self._work])

    def _arm(self, due: list[Corruption], stages: set[str], parts: Sequence[int]) -> list[_Fault]:
        """Chooses a place among these stages and micro-batches for each corruption that is due."""
        faults = (self._draw(corruption, stages, parts) for corruption in due)
        return [fault for fault in faults if fault]

    def _draw(
        self, corruption: Corruption, stages: set[str], parts: Sequence[int]
    ) -> _Fault | None:
        repeats = self._fired[self._record(corruption)]
        # A stated replay_rate holds for every replay of another's work, repeated or not.
        rated = self._work != "own" and corruption.replay_rate is not None
        if repeats and corruption.on_recompute == "correct" and not rated:
            return None
        # Neither the chip nor the rank is in the seed, so the chips of a host go wrong alike.
        where = () if corruption.damage.pick == "fixed" else (self._host, self._step)
        again = repeats if corruption.on_recompute == "different" else 0
        rng = np.random.default_rng(seeded(self._seed, corruption.id, where, again))
        if corruption.output == "checkpoint" and self._during == "train":
            stages = {"checkpoint"}  # It may be a rescue checkpoint, which comes at any step.
        if corruption.output in ("sent", "received") and self._during == "train":
            stages = {"message"}  # `any` draws what the chip writes, and not what is in transit.
        written = [buffer for buffer in self._buffers.values() if buffer.stage in stages]
        checked = [b for b in written if b.stage in ("cast", "part", "gradient", "update")]
        if self._config.audit == "off":
            checked = []
        if corruption.output == "checker":
            return self._draw_table(corruption, rng, checked, parts)
        # The rest of `evidence` goes to the checksum of the total, which only training takes.
        shares = {"any": 1 / 12, "evidence": 7 / 8 if "exchange" in stages else 1}
        evidence = rng.random() < shares.get(corruption.output, 0)
        evidence = evidence and bool(checked) and not corruption.buffer
        if corruption.buffer:
            written = [buffer for buffer in written if buffer.name == corruption.buffer]
        elif evidence:
            written = checked
        elif corruption.output != "any":
            written = [b for b in written if b.output == corruption.output and b.typical]
        if not written:
            return None
        name = written[rng.integers(len(written))].name
        if self._buffers[name].stage == "message":  # each chip has its own messages and peers
            rng = np.random.default_rng(seeded(self._seed, corruption.id, where, again, self._chip))
        part, depth = parts[int(rng.random() * len(parts))], rng.random()
        skip = int(
            rng.integers(_CHECK_VALUES if evidence else _TALLY_WRITES if name == "tally" else 1)
        )
        return _Fault(corruption, rng, {b.name for b in written}, name, part, depth, evidence, skip)

    def _draw_table(
        self,
        corruption: Corruption,
        rng: np.random.Generator,
        written: Sequence[Buffer],
        parts: Sequence[int],
    ) -> _Fault | None:
        """A fault in the audit's keys.

        It strikes at the step's first write, or if at rest, a random one.
        """
        names = [name for name in self._tables if corruption.buffer in (None, name)]
        if not (names and written):
            return None
        table, at, part = rng.integers((len(names), len(written), len(parts))).tolist()
        moment = written[at].name, parts[part], rng.random()
        at_once = corruption.when == "written"
        return _Fault(corruption, rng, set(), *moment, False, 0, at_once, table=names[table])

    def _strike_table(self, fault: _Fault) -> None:
        table = self._tables[fault.table]
        right = table.copy()
        if line := self._strike(fault, "checker", fault.table, table, fault.table):
            at = np.flatnonzero(table != right)
            self._stuck.append(_Stuck(table, at, table[at], line))

    def _damage(
        self, fault: _Fault, values: Array, place: object, start: int = 0
    ) -> tuple[Array, list[int]] | None:
        """`values` begin `start` elements into what was written at `place`."""
        before = np.zeros(values.size, values.dtype)
        kept = self._before.get(place, before)[start : start + values.size]
        before[: len(kept)] = kept
        return fault.corruption.damage.draw(fault.rng, values, before)

    def _strike(
        self, fault: _Fault, output: str, name: str, values: Array, place: object, start: int = 0
    ) -> dict[str, object] | None:
        """Returns what it printed, or None if no bit could be changed."""
        corruption, drawn = fault.corruption, self._damage(fault, values, place, start)
        if drawn is None:
            return None
        self._faults = [other for other in self._faults if other is not fault]
        record = self._record(corruption)
        self._fired.add(record)
        line: dict[str, object] = {"id": corruption.id, "output": output, "during": self._during}
        line |= {"buffer": name, "op": corruption.damage.op, "bits": drawn[1]}
        self._emit(step=self._step, **line)
        values[...] = drawn[0]
        return line

    def _remember(self, place: object, values: Array) -> None:
        if self._remembering and self._during == "train":
            self._now[place] = values.flatten()


def _part_read(resting: _Resting, views: Sequence[Array]) -> slice | None:
    """Which of the resting values lie in the view that holds the counted one, if any does."""
    origin, size = byte_bounds(resting.values)[0], resting.values.itemsize
    for view in views:
        start, stop = ((address - origin) // size for address in byte_bounds(view))
        if start <= resting.at < stop:
            return slice(max(start, 0), stop)
    return None


class FaultyKernels(Kernels):
    """The checks run on the faulty chip too, so the injector may change all that they compute."""

    def __init__(self, injector: Injector) -> None:
        super().__init__()
        self._injector = injector

    def sketch(self, keyed: Keyed, tile: slice) -> int:
        return self._offer("sketch", super().sketch(keyed, tile), np.uint64)

    def read(self, what: Pass, tile: slice, results: Array) -> None:
        super().read(what, tile, results)
        if not self._injector.watches_checks:
            return
        offer = self._injector.computed
        for reading in what.readings:
            if tile.start >= len(reading.of.matrix):
                continue
            if reading.into:
                offer("right_projection", reading.into.right[tile])
                offer("left_projection", reading.into.left)
            if reading.op:
                offer("relation", results[reading.at + ENERGY :][:1].view(np.int64))
                offer("sketch", results[reading.source_at :][:1])
            offer("sketch", results[reading.at :][:1])

    def dots(self, what: Dots, results: Array) -> None:
        super().dots(what, results)
        if self._injector.watches_checks:
            for *_, at in what.terms:
                self._injector.computed("dot", results[at : at + 1])

    def digest(self, record: bytes) -> bytes:
        if not self._injector.watches_checks:
            return super().digest(record)
        words = np.frombuffer(super().digest(record), np.uint32).copy()
        self._injector.computed("fingerprint", words)
        return words.tobytes()

    def _offer(self, name: str, value: int, dtype: type) -> int:
        if not self._injector.watches_checks:
            return value
        stored: Array = np.array([value], dtype)
        self._injector.computed(name, stored)
        return int(stored[0])
