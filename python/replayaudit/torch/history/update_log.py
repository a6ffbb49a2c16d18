"""The replay log's record of each update, by which a look back knows that the chip got it right.

If a replica on another host makes the same update by itself, the fingerprints of what both left
suffice. Any other update goes on a tape (update_tape.py).
"""

import json
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any
from weakref import ref

import torch
from torch import Tensor, UntypedStorage

from replayaudit.digest import draw
from replayaudit.group.world import World
from replayaudit.torch import internals
from replayaudit.torch.capture.call import Call
from replayaudit.torch.capture.collectives import OPERATORS, Collective, summand_of_functional_sum
from replayaudit.torch.capture.declared import Declared
from replayaudit.torch.capture.transcript import SMALL_SUM_BYTES
from replayaudit.torch.history.between_steps import KEY, Work
from replayaudit.torch.history.device_reader import DeviceReader
from replayaudit.torch.history.log_files import STRETCH_STEPS
from replayaudit.torch.history.log_writer import LogWriter
from replayaudit.torch.history.logged_weights import LoggedWeights
from replayaudit.torch.history.update_tape import Tape
from replayaudit.torch.kernels import parcel
from replayaudit.torch.kernels.fingerprint import Fingerprint, combine, local, tensors_in
from replayaudit.torch.kernels.operator import operator_of
from replayaudit.torch.screen.held import Held
from replayaudit.torch.state.training import State

#: An update's values go to the writer in pieces of about this size.
PIECE_BYTES = 16 << 20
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

    def end(self) -> None:
        """No operator follows."""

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
            others = (r for r in replicas if world.roster.chips[r].host != world.chip.host)
            self.twin = min(others, key=lambda r: (r - world.rank) % world.group.size, default=None)
        #: The last step that is on a tape, and by name the fingerprints of the state that it left.
        self.taped_step = self.losses = 0
        self.left: dict[str, Fingerprint] = {}
        self._sharers = weights.slices if _shards_its_optimizer(state) else 1

    def read_bytes(self) -> float:
        """What each tape will have, besides state. Call it before the gradients are zeroed."""
        if self.twin is not None:
            return 0.0
        # A sharded optimizer reads a part of the gradients, and of the weights.
        own_bytes = sum(local(each).nbytes for each in self.state.gradients()) / self._sharers
        return own_bytes * min(self._sharers, 2)

    def begin(self, writer: LogWriter, step: int, began: list[Fingerprint]) -> LoggedUpdate:
        """`began` are the fingerprints of the state as the step began."""
        kind = _Taped if self.twin is None else _Twinned
        return kind(self, writer, step, began)


class _Logged(LoggedUpdate):
    """An error in its own work costs only the step's clearance."""

    def __init__(
        self, log: UpdateLog, writer: LogWriter, step: int, began: list[Fingerprint]
    ) -> None:
        self._log, self._writer, self._step = log, writer, step
        self._problem, self._is_inside = "", False
        self._details: dict[str, Any] = {}
        self._try(self._begin, began)

    def on_call(self, listener: Callable[..., Any], func: Any, *call: Any) -> Any:
        if func in OPERATORS:
            self._try(lambda: self._on_collective(Collective(func, *call[1:])))
        elif not isinstance(func, Declared):
            product = Call(operator_of(func), *call[1:])
            return self._on_product(lambda _: listener(func, *call), product)
        return listener(func, *call)

    def commit(self, state: list[Fingerprint], total: int) -> None:
        details = {"problem": self._problem} if self._problem else self._details
        work, reading = self._log.work_since(), self._log.reader.mark()

        def text() -> bytes:
            with reading():
                whole = details | {KEY: work.packed()}
            return json.dumps(whole, separators=(",", ":"), default=parcel.encode).encode()

        digest = combine(state)
        term = draw(self._log.world.rank, digest)
        self._writer.write_update(self._step, term, total, digest, text)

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
        self._details = {"twin": self._log.twin}
        self._lasting = _storages([*state.gradients(), *state.tensors().values()])
        self._derived = set(self._lasting)

    def run(self, runner: Callable[[Call], Any], call: Call) -> Any:
        result = runner(call)
        if call.operator.computes and not self.is_stepping:
            self._try(self._follow, call.tensors(), [*call.written(), *tensors_in(result)])
        return result

    def _follow(self, given: Sequence[Tensor], made: Sequence[Tensor]) -> None:
        if not self._derived.isdisjoint(_storages(given)):
            self._derived |= _storages(made)

    def _on_collective(self, call: Collective) -> None:
        tensors = [*_sent_by(call), *call.received]
        is_derived = not self._derived.isdisjoint(storages := _storages(tensors))
        self._follow(tensors, call.received)
        if self.has_stepped:  # Norms and losses may be summed for a log.
            is_large = sum(each.nbytes for each in call.received) > SMALL_SUM_BYTES
            is_derived = (is_large and is_derived) or not self._lasting.isdisjoint(storages)
        if (is_derived or self.is_stepping) and self._log.twin in call.ranks:
            self._problem, self._log.twin = SHARED, None


class _Taped(_Logged):
    def _begin(self, began: list[Fingerprint]) -> None:
        log, state = self._log, self._log.state
        self._pieces, self._pieces_bytes = list[Tensor](), 0
        tensors = state.tensors()
        parts = dict(zip(tensors, internals.locals_of(tensors.values()), strict=True))
        own = {name: each for name, each in parts.items() if name not in log.shared}
        others = [*state.buffers().values(), *state.extra_tensors()]
        held = [*(parts[name] for name in parts.keys() - own.keys()), *map(local, others)]
        log.held.hold(held := list(filter(internals.is_plain, held)))
        follows = log.taped_step == self._step - 1 > 0
        had_losses, log.losses = log.losses != self._writer.losses, self._writer.losses
        self._is_whole = self._step % STRETCH_STEPS == 1 or had_losses or not follows
        self._began, self._names_then, self._follows = began, list(tensors), follows
        self._tape = Tape(own, [*held, *map(local, state.gradients())], self._is_whole, self._keep)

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

    def end(self) -> None:
        self._try(self._hand_over)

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
            log.taped_step = self._step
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
        self._details = self._tape.end(left, (n for n in names if n not in self._log.shared))
        self._hand_over()
        self._problem = self._problem or self._tape.problem
        others = [name for name in list(left)[len(names) :] if name in self._details["results"]]
        #: The fingerprints of what it has left besides the state, and the names of both.
        self._others = self._log.held.peek([left[name] for name in others])
        self._names = names + others

    def _keep(self, values: list[Tensor]) -> None:
        is_alike = len({each.device for each in values}) == 1
        for together in [values] if is_alike else ([each] for each in values):
            with internals.unwatched():
                self._pieces.append(internals.joined(together).to("cpu", non_blocking=True))
            self._pieces_bytes += self._pieces[-1].nbytes
        if self._pieces_bytes >= PIECE_BYTES and self._writer.newest_step == self._step:
            self._hand_over()

    def _hand_over(self) -> None:
        pieces, reading = self._pieces, self._log.reader.mark()

        def on_host() -> list[Any]:
            with reading(), internals.unwatched():
                return [each.numpy() for each in pieces]

        if pieces:
            self._writer.write_values(self._step, on_host, self._pieces_bytes)
        self._pieces, self._pieces_bytes = [], 0


def _sent_by(call: Collective) -> list[Tensor]:
    summand = summand_of_functional_sum()
    return call.sent if summand is None else [summand]


def _storages(tensors: Iterable[Tensor]) -> set[ref[UntypedStorage]]:
    parts = internals.locals_of(tensors)
    return {ref(each.untyped_storage()) for each in parts if each.layout is torch.strided}


def _shards_its_optimizer(state: State) -> bool:
    """Whether replicas are known to share out the update, as ZeRO and Megatron's do."""
    names = (type(each).__name__ for each in state.holders())
    return any(each in ("ZeroRedundancyOptimizer", "DistributedOptimizer") for each in names)
