"""The replay log's record of each update, by which a look back knows that the chip got it right.

If a replica on another host makes the same update by itself, the fingerprints of what both left
suffice. Any other update goes on a tape (update_tape.py).
"""

import json
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from typing import Any

from torch import Tensor

from replayaudit.digest import draw
from replayaudit.group.world import World
from replayaudit.torch import internals
from replayaudit.torch.capture.call import Call
from replayaudit.torch.capture.collectives import OPERATORS, Collective, summand_of_functional_sum
from replayaudit.torch.capture.declared import Declared
from replayaudit.torch.capture.transcript import SMALL_SUM_BYTES
from replayaudit.torch.history import loans
from replayaudit.torch.history.between_steps import KEY, Work
from replayaudit.torch.history.by_products import ByProducts, storages
from replayaudit.torch.history.device_reader import DeviceReader
from replayaudit.torch.history.loans import Loan
from replayaudit.torch.history.log_files import STRETCH_STEPS, Frame
from replayaudit.torch.history.log_writer import LogWriter, Slice
from replayaudit.torch.history.logged_weights import LoggedWeights
from replayaudit.torch.history.neighbours import Neighbours
from replayaudit.torch.history.tape_player import Verdict
from replayaudit.torch.history.update_tape import Tape
from replayaudit.torch.kernels import parcel
from replayaudit.torch.kernels.fingerprint import (
    Fingerprint,
    combine,
    host_bytes,
    local,
    tensors_in,
)
from replayaudit.torch.kernels.operator import operator_of
from replayaudit.torch.screen.held import Held
from replayaudit.torch.state.training import State

SHARED = "its replicas had a part in it, and it is not on a tape"


class LoggedUpdate:
    """Is shown all of one update. This one logs nothing."""

    #: Whether an optimizer is stepping, and whether all have.
    is_stepping = has_stepped = False

    def run(self, runner: Callable[[Call], Any], call: Call) -> Any:
        return runner(call)

    def on_call(self, listener: Callable[..., Any], func: Any, *call: Any) -> Any:
        """For products and collectives."""
        return listener(func, *call)

    def close(self, left: Mapping[str, Tensor], state: list[Fingerprint]) -> None:
        """`left` is all that lasts. It begins with the tensors whose fingerprints are `state`."""

    def waiting(self) -> list[list[Fingerprint]]:
        """What must be resolved before `commit`."""
        return []

    def commit(self, state: list[Fingerprint], total: int) -> None:
        """`total` is the tally of all ranks' states."""


class UpdateLog:
    """Make it once the launch's first gradient has passed."""

    def __init__(
        self,
        world: World,
        state: State,
        weights: LoggedWeights,
        held: Held,
        work_since: Callable[[], Work],
    ) -> None:
        """`work_since` gives what the script has computed since the update's gradient."""
        self.world, self.state, self.held, self.work_since = world, state, held, work_since
        self.reader = DeviceReader(state.device)
        pairs = zip(state.parameters, weights.weights, strict=True)
        #: The names of the weights that replicas compare.
        self.shared = {f"model.{n}" for n, w in pairs if weights.places[w.section].slices > 1}
        #: A replica on another host that makes the same updates by itself, if there is one.
        self.twin: int | None = None
        if len(self.shared) == len(state.parameters) and not _shards_its_optimizer(state):
            replicas = weights.peers if weights.has_own_sums else state.replica_ranks
            ring = sorted(replicas, key=lambda r: (r - world.rank) % world.group.size)
            self.twin = next(
                (r for r in ring if world.roster.chips[r].host != world.chip.host), None
            )
        #: The last step that is on a tape, and by name the fingerprints of the state that it left.
        self.taped_step, self.left = 0, dict[str, Fingerprint]()
        #: The last step whose tape is whole, and the state as that began.
        self.whole: tuple[int, Loan | None] = 0, None
        self.neighbours: Neighbours | None = None
        self.tape: Tape | None = None
        self._losses, self._sharers = 0, weights.slices if _shards_its_optimizer(state) else 1

    def read_bytes(self) -> float:
        """What each tape will have, besides state. Call it before the gradients are zeroed."""
        if self.twin is not None:
            return 0.0
        # A sharded optimizer reads a part of the gradients, and of the weights.
        own_bytes = sum(local(each).nbytes for each in self.state.gradients()) / self._sharers
        return own_bytes * min(self._sharers, 2)

    def have_neighbours_check(self, writer: LogWriter, ranks: tuple[int, int]) -> None:
        """All ranks call it, or none."""

        def note(step: int, rank: int, verdict: Verdict) -> None:
            writer.write_verdict(step, json.dumps([rank, *verdict]).encode())

        self.neighbours = Neighbours(self.world, ranks, note)

    def lend_state(self, writer: LogWriter, packed: Slice) -> list[Loan]:
        """Call it as a step begins. Its tape has the state if no replayer could carry that."""
        had_losses, self._losses = self._losses != writer.losses, writer.losses
        follows = self.taped_step == packed.step - 1 > 0 and not had_losses
        if self.twin is not None or (follows and packed.step % STRETCH_STEPS != 1):
            return []
        loan = Loan(list(self.parts()[0].values()), self.reader, lends=not self.neighbours)
        self.whole = packed.step, loan if self.neighbours else None
        if not self.neighbours:
            writer.write_state(packed, loans.together([loan]), loan.size_bytes)
        return [loan]

    def parts(self) -> tuple[dict[str, Tensor], list[Tensor]]:
        """This rank's part of the state: what a replayer carries, and what replicas compare."""
        tensors = self.state.tensors()
        own = dict(zip(tensors, internals.locals_of(tensors.values()), strict=True))
        return own, [own.pop(name) for name in self.shared & own.keys()]

    def begin(self, writer: LogWriter | None, step: int, began: list[Fingerprint]) -> LoggedUpdate:
        """`began` are the fingerprints of the state as the step began."""
        if not writer:
            return _Unlogged(self.neighbours, step) if self.neighbours else LoggedUpdate()
        kind = _Taped if self.twin is None else _Twinned
        return kind(self, writer, step, began)


class _Unlogged(LoggedUpdate):
    def __init__(self, neighbours: Neighbours, step: int) -> None:
        self._neighbours, self._step = neighbours, step

    def commit(self, state: list[Fingerprint], total: int) -> None:
        self._neighbours.offer(self._step)


class _Logged(LoggedUpdate):
    """An error in its own work costs only the step's clearance."""

    def __init__(
        self, log: UpdateLog, writer: LogWriter, step: int, began: list[Fingerprint]
    ) -> None:
        self._log, self._writer, self._step = log, writer, step
        self._problem, self._is_inside = "", False
        self._details: dict[str, Any] = {}
        #: Copies of the values that go with it, and that the writer has not been given.
        self._loans: list[Loan] = []
        self._try(self._begin, began)

    def on_call(self, listener: Callable[..., Any], func: Any, *call: Any) -> Any:
        if func in OPERATORS:
            self._try(lambda: self._on_collective(Collective(func, *call[1:])))
        elif not isinstance(func, Declared):
            product = Call(operator_of(func), *call[1:])
            return self._on_product(lambda _: listener(func, *call), product)
        return listener(func, *call)

    def commit(self, state: list[Fingerprint], total: int) -> None:
        log, digest = self._log, combine(state)
        details = {"problem": self._problem} if self._problem else self._details
        work, reading = log.work_since(), log.reader.mark()
        others, copies = ([], []) if self._problem else (self._outside(), self._loans)
        values: Iterable[Any] = loans.together(copies)

        def text(details: dict[str, Any]) -> bytes:
            with reading():
                whole = details | {KEY: work.packed(), "digest": digest}
                whole["others"] = [host_bytes(each).hex() for each in others]
            return json.dumps(whole, separators=(",", ":"), default=parcel.encode).encode()

        frame = Frame(self._step, 0, draw(log.world.rank, digest), total, digest, 0, 0, 0, 0)
        if log.neighbours and "entries" in details:
            log.neighbours.offer(self._step, lambda: b"".join([text(details), b"\n", *values]))
            self._writer.write_update(frame, (), partial(text, {"checker": log.neighbours.checker}))
            return
        self._writer.write_update(frame, values, partial(text, details))
        if log.neighbours:
            log.neighbours.offer(self._step)

    def _outside(self) -> list[Tensor]:
        """The small tensors from outside the update that it has read."""
        return []

    def _try(self, work: Callable[..., Any], *args: Any) -> Any:
        if self._problem:
            return None
        try:
            return work(*args)
        except Exception as error:
            self._problem = f"it could not be logged: {error}"

    def _begin(self, began: list[Fingerprint]) -> None:
        raise NotImplementedError

    def _on_collective(self, call: Collective) -> None:
        raise NotImplementedError

    def _on_product(self, runner: Callable[[Call], Any], call: Call) -> Any:
        return self.run(runner, call)


class _Twinned(_Logged):
    """The twin's result vouches for this rank's only if neither took anything from the other."""

    def _begin(self, began: list[Fingerprint]) -> None:
        state = self._log.state
        lasting = storages([*state.gradients(), *state.tensors().values()])
        self._lasting, self._derived, self._by_products = (
            set(lasting),
            set(lasting),
            ByProducts(lasting),
        )
        #: Whether Python has read a derived value, and whether the twin may have been sent one.
        self._has_read = self._has_shared = False
        self._was_stepping = False

    def run(self, runner: Callable[[Call], Any], call: Call) -> Any:
        if self._problem:
            return runner(call)
        if self.is_stepping:
            if not self._was_stepping:  # The script may write them once the update is not watched.
                self._was_stepping = True
                self._try(self._by_products.hand_on)
            return runner(call)
        how = self._try(self._by_products.before, call)
        result = runner(call)
        self._try(self._note, call, how, result)
        return result

    def close(self, left: Mapping[str, Tensor], state: list[Fingerprint]) -> None:
        self._try(lambda: self._by_products.hand_on())

    def waiting(self) -> list[list[Fingerprint]]:
        return [] if self._problem else [self._by_products.fingerprints]

    def commit(self, state: list[Fingerprint], total: int) -> None:
        if not self._problem:
            self._details = {"twin": self._log.twin, "has shared": self._has_shared}
            self._details["by-products"] = self._by_products.listed()
        super().commit(state, total)

    def _note(self, call: Call, how: int | None, result: Any) -> None:
        is_derived = not self._derived.isdisjoint(storages(call.tensors()))
        self._has_read |= is_derived and call.operator.func is internals.item
        if call.operator.computes:
            self._by_products.after(how, made := [*call.written(), *tensors_in(result)])
            self._derived.update(storages(made) if is_derived else ())

    def _on_collective(self, call: Collective) -> None:
        self._by_products.note_collective(sent := _sent_by(call), call.received)
        is_derived = not self._derived.isdisjoint(used := storages([*sent, *call.received]))
        self._derived.update(storages(call.received) if is_derived else ())
        if self._log.twin not in call.ranks:
            return
        self._has_shared |= is_derived or self._has_read
        if self.has_stepped:  # Norms and losses may be summed for a log.
            is_large = sum(each.nbytes for each in call.received) > SMALL_SUM_BYTES
            is_derived = (is_large and is_derived) or not self._lasting.isdisjoint(used)
        if is_derived or self.is_stepping:
            self._problem, self._log.twin = SHARED, None


class _Taped(_Logged):
    def _begin(self, began: list[Fingerprint]) -> None:
        log, state = self._log, self._log.state
        own, shared = log.parts()
        held = [*shared, *map(local, [*state.buffers().values(), *state.extra_tensors()])]
        log.held.hold(held := list(filter(internals.is_plain, held)))
        (step, loan), log.whole = log.whole, (0, None)
        self._is_whole, self._follows = step == self._step, log.taped_step == self._step - 1 > 0
        self._loans += [loan] if loan and self._is_whole else []
        self._began, self._names_then, self._kept_bytes = began, list(state.tensors()), 0
        held += internals.locals_of(state.gradients())
        self._tape = log.tape = Tape(own, held, self._keep, log.tape)

    def run(self, runner: Callable[[Call], Any], call: Call) -> Any:
        if self._is_inside or self._problem:
            return runner(call)
        self._tape.has_stepped = self.has_stepped
        entry, self._is_inside = self._try(self._tape.before, call), True
        try:
            result = runner(call)
        finally:
            self._is_inside = False
        self._try(self._tape.after, call, entry, result)
        self._problem = self._problem or self._tape.problem
        return result

    def close(self, left: Mapping[str, Tensor], state: list[Fingerprint]) -> None:
        self._try(self._close, left, list(left)[: len(state)])

    def waiting(self) -> list[list[Fingerprint]]:
        return [] if self._problem else [self._others, self._tape.sent, self._began]

    def commit(self, state: list[Fingerprint], total: int) -> None:
        if not self._problem:
            log, before = self._log, self._log.left
            log.left = dict(zip(self._names, [*state, *self._others], strict=True))
            if not self._follows:
                before = dict(zip(self._names_then, self._began, strict=False))
            self._details |= {
                "is whole": self._is_whole,
                "before": combine([before.get(name, 0) for name in self._details["own"]]),
                "sent": list(map(int, self._tape.sent)),
                "left": [(name, int(each)) for name, each in log.left.items()],
                "state": len(state),
            }
        super().commit(state, total)

    def _on_collective(self, call: Collective) -> None:
        self._tape.has_stepped = self.has_stepped
        self._tape.send(_sent_by(call), call.received)

    def _on_product(self, runner: Callable[[Call], Any], call: Call) -> Any:
        if not self.has_stepped:
            return self.run(runner, call)
        result = runner(call)
        self._try(lambda: self._tape.lose(call, result))
        return result

    def _close(self, left: Mapping[str, Tensor], names: list[str]) -> None:
        rest, shared = dict(left), self._log.shared
        own = {name: rest.pop(name) for name in names if name not in shared}
        self._details = self._tape.end(own, rest)
        self._problem = self._problem or self._tape.problem
        self._log.taped_step = 0 if self._problem else self._step
        others = [name for name in list(left)[len(names) :] if name in self._details["results"]]
        #: The fingerprints of what it has left besides the state, and the names of both.
        self._others = self._log.held.peek([left[name] for name in others])
        self._names = names + others

    def _outside(self) -> list[Tensor]:
        return self._tape.others

    def _keep(self, values: list[Tensor]) -> None:
        """The update may write them next, so they are copied. The writer frees each copy soon."""
        log, writer = self._log, self._writer
        self._loans.append(Loan(values, log.reader, lends=False))
        self._kept_bytes += self._loans[-1].size_bytes
        is_due = self._kept_bytes >= loans.PIECE_BYTES and writer.newest_step == self._step
        if is_due and not log.neighbours:
            writer.write_values(self._step, loans.together(self._loans), self._kept_bytes)
            self._loans, self._kept_bytes = [], 0


def _sent_by(call: Collective) -> list[Tensor]:
    summand = summand_of_functional_sum()
    return call.sent if summand is None else [summand]


def _shards_its_optimizer(state: State) -> bool:
    """Whether replicas are known to share out the update, as ZeRO and Megatron's do."""
    names = (type(each).__name__ for each in state.holders())
    return any(each in ("ZeroRedundancyOptimizer", "DistributedOptimizer") for each in names)
