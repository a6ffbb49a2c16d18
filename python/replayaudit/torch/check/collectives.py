"""Checks what ranks send to each other. A collective cannot be checked by running it twice.

For a collective that only copies, each message must arrive with the fingerprint that it left with.
Each rank adds up its fingerprints with weights that cancel over the group if all copies are exact,
and the step's tally sums those. A sum over ranks has no such fingerprint, so it is checked against
an error bound instead (sums.py).
"""

import contextlib
import ctypes
import threading
from collections import Counter
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import torch
import torch.distributed as dist
from torch import Tensor
from torch._ops import OpOverload
from torch.distributed.distributed_c10d import _resolve_process_group, _world
from torch.utils._pytree import tree_map_only

from replayaudit.digest import draw
from replayaudit.torch.check import memory
from replayaudit.torch.check.calls import Call
from replayaudit.torch.check.fingerprint import (
    Fingerprint,
    clear,
    combine,
    fingerprint,
    tensors_in,
    unwatched,
)
from replayaudit.torch.check.memory import View
from replayaudit.torch.check.sums import Sums

if TYPE_CHECKING:
    from replayaudit.torch.check.checker import Checker

#: Collectives that move no values.
_IDLE = {"barrier", "monitored_barrier_", "check_for_nan", "mesh_get_process_group"}
_IDLE |= {"_wrap_tensor_autograd"}
_WAITS = {"wait_tensor", "wait_tensors"}
_RESULT = -1
#: For each operator: its pattern, the index of the argument that it sends, and that of the one that
#: it fills.
_OPERATORS: dict[str, tuple[str, int | None, Any]] = {
    name: shape
    for names, shape in {
        "allreduce_ allreduce_coalesced_ all_reduce_ all_reduce_coalesced_": ("reduce", 0, 0),
        "all_reduce all_reduce_coalesced": ("reduce", 0, _RESULT),
        "reduce_scatter_ _reduce_scatter_base_ reduce_scatter_tensor_coalesced_": ("scatter", 1, 0),
        "reduce_scatter_tensor reduce_scatter_tensor_coalesced": ("scatter", 0, _RESULT),
        "reduce_scatter_tensor_out": ("scatter", 0, "out"),
        "allgather_ _allgather_base_ allgather_into_tensor_coalesced_": ("gather", 1, 0),
        "all_gather_into_tensor all_gather_into_tensor_coalesced": ("gather", 0, _RESULT),
        "all_gather_into_tensor_out": ("gather", 0, "out"),
        "broadcast_": ("broadcast", 0, 0),
        "broadcast": ("broadcast", 0, _RESULT),
        "send": ("pair", 0, None),
        "recv_": ("pair", None, 0),
        "scatter_ gather_ alltoall_": ("deal", 1, 0),
        "alltoall_base_": ("split", 1, 0),
        "all_to_all_single": ("split", 0, _RESULT),
        "reduce_": ("other", 0, 0),
        "shard_dim_alltoall": ("other", 0, _RESULT),
    }.items()
    for name in names.split()
}
#: GNU OpenMP's function. LLVM's and Intel's, known by their `kmp` symbols, would stop all threads.
_pause_openmp: Any = not hasattr(ctypes.CDLL(None), "kmp_set_blocktime") and getattr(
    ctypes.CDLL(None), "omp_pause_resource_all", None
)
_SUM, _AVERAGE = 0, 1
#: A reduction other than a floating-point sum is run twice if it is no larger than this.
MAX_REPEATED_BYTES = 1 << 20


class Collective:
    """One call of a collective, on one rank."""

    def __init__(self, func: OpOverload, args: Sequence[Any], kwargs: dict[str, Any]) -> None:
        self.pattern, source, target = _OPERATORS[func._opname]
        names = (each.name for each in func._schema.arguments)
        self.named = named = dict(zip(names, args, strict=False)) | kwargs
        group: Any = named.get("process_group", named.get("group_name"))
        if isinstance(group, torch.ScriptObject):
            group = dist.ProcessGroup.unbox(group)
        elif isinstance(group, str):
            group = _resolve_process_group(group)  # type: ignore[arg-type]
        self.group: str = group.group_name
        self.size, self.index = group.size(), group.rank()
        if self.pattern == "pair":  # only its two ends take part
            self.group += f" {named.get('src', self.index)} {named.get('dst', self.index)}"
        self.functional = func.namespace != "c10d"
        root = named.get("root_rank", named.get("src"))
        if self.pattern == "broadcast" and self.index != root:
            source = None
        self.sent = [] if source is None else list(tensors_in(args[source]))
        self.sends_pieces = func._opname == "reduce_scatter_"
        self.fills_result = target == _RESULT
        filled = None
        if target not in (None, _RESULT):
            filled = kwargs[target] if target == "out" else args[target]
        self.received = list(tensors_in(filled))
        reduction: Any = named.get("reduce_op")
        reduction = reduction.op() if hasattr(reduction, "op") else reduction
        self.reduction = reduction
        #: What undoes an average. None unless this is a floating-point sum.
        self.scale = {_SUM: 1, "sum": 1, _AVERAGE: self.size, "avg": self.size}.get(reduction)
        if self.pattern == "other" or not all(each.is_floating_point() for each in self.sent):
            self.scale = None
        #: `gave` has a hash of the operation and the fingerprints of what it sent. `got` has those
        #: of what it received.
        manner = "" if self.pattern == "pair" else f"{func} {reduction} {root} {self.size}"
        self.gave: list[Fingerprint] = [draw(manner)]
        self.got: list[Fingerprint] = []
        self.views: list[View] = []
        self.work: Any = None
        #: The handle of a send or a receive. Only the script may wait on it, since a second wait
        #: would never return.
        self.message: Any = None

    def pieces(self, tensors: list[Tensor], sizes: str) -> list[Tensor]:
        with unwatched():
            whole = tensors[0].detach()
            return list(
                whole.split(self.named[sizes]) if self.named[sizes] else whole.chunk(self.size)
            )


class Exchanges:
    """Runs and checks the collectives of one phase of a step.

    A collective may be asynchronous, so its result is fingerprinted only when the script waits for
    it or first reads it. Until then it is *in flight*.
    """

    def __init__(self, checker: "Checker", check_sums: bool, sums_twice: bool) -> None:
        self._checker, self._sums_twice = checker, sums_twice
        self.sums = Sums(checker.device) if check_sums else None
        #: The collectives that are in flight, by the `id` of each storage that they use.
        self.in_flight: dict[int, list[Collective]] = {}
        self._fingerprints: list[Fingerprint] = []
        self._weights: list[tuple[str, int]] = []
        self._done: list[Collective] = []
        self._trial_sums: dict[int, list[Fingerprint]] = {}
        #: Why the job must be refused. Other ranks may be waiting, so that is done at the tally.
        self.misuse = ""
        #: Messages sent, less messages received. Over all ranks it must come to 0.
        self.unanswered = 0

    @property
    def count(self) -> int:
        return len(self._done)

    def run(self, func: OpOverload, args: Sequence[Any], kwargs: dict[str, Any]) -> Any:
        checker, name = self._checker, func._opname
        if name in _IDLE:
            return func(*args, **kwargs)
        tensors = list(tensors_in([args, list(kwargs.values())]))
        if name in _WAITS:
            result = func(*args, **kwargs)
            self._complete_those_using(map(View, tensors))
            return result
        self._complete_those_using(map(View, tensors))
        if checker.guarded is None and name not in _OPERATORS:
            self.misuse = f"replayaudit cannot follow {func}; see docs/pytorch.md"
        if checker.guarded is not None or self.misuse:
            # Between steps, what it writes was computed by no checked call.
            for tensor in tensors:
                guarded = id(tensor.untyped_storage()) in (checker.guarded or ())
                # An untracked tensor may be in use by another collective, so leave it alone.
                if guarded and checker.memory.is_tracked(View(tensor)):
                    checker.check_tensor(tensor)
                memory.untrack(tensor.untyped_storage())
                if name == "recv_":
                    memory.await_message(tensor)  # It may go on writing while the next step runs.
            return func(*args, **kwargs)

        call = Collective(func, args, kwargs)
        self.unanswered += (name == "send") - (name == "recv_")
        self._leaving(call)
        if call.pattern in ("reduce", "scatter") and (self._sums_twice or self.sums):
            # There is no error bound for a maximum, say. But those are small, so run them twice.
            small = sum(each.nbytes for each in call.sent) <= MAX_REPEATED_BYTES
            if self._sums_twice or (small and not call.scale):
                self._sum_copies(func, args, kwargs)
            elif not call.scale:
                values = sum(map(Tensor.numel, call.sent))
                checker.log.coverage.count(values, values, checked=False)
        self._mark_in_flight(call, [*call.sent, *call.received])
        result = func(*args, **kwargs)
        if call.fills_result:
            call.received = list(tensors_in(result))
            self._mark_in_flight(call, call.received)
        with unwatched():
            for view in call.views[len(call.sent) :]:
                view.tracked.filling += ((view.start, view.stop),)
                clear(view.tracked.table, view.start, view.stop)
        self._done.append(call)
        if call.pattern != "pair" and not call.functional:
            call.work = _work_in(result)
            if call.pattern == "gather" and tensors[0].is_cpu and call.work:
                _release_threads_after(call.work)
        elif not call.functional:
            call.message = _work_in(result)
        if not call.received:
            self._complete(call)
        elif call.named.get("async_op") is False:  # The script is about to wait for it anyway.
            self._wait_and_complete(call)
            return (
                _already_done(result) if call.pattern == "scatter" and tensors[0].is_cpu else result
            )
        return result

    def is_own_copy(self, call: Call) -> bool:
        """Call it before each call. It completes the collectives whose results that call will read.

        Returns whether the call is gloo's own, which puts a reduce-scatter's result in place.
        """
        if call.operator.shapes_only:
            return False
        if (
            call.operator.name == "aten.copy_.default"
            and call.views
            and call.views[0].tensor.is_cpu
        ):
            target = call.views[0]
            for each in self.in_flight.get(id(target.storage), ()):
                if each.pattern == "scatter" and each.work and _fills(each, target):
                    each.work = None
                    return True
        self._complete_those_using(call.views)
        return False

    def finish(self) -> None:
        """Waits for all collectives that are still in flight."""
        for call in list(dict.fromkeys(c for each in self.in_flight.values() for c in each)):
            self._wait_and_complete(call)

    def waiting(self) -> list[list[Fingerprint]]:
        """All its fingerprints that may still be on the device."""
        each_calls = (each for call in self._done for each in (call.gave, call.got))
        return [self._fingerprints, *each_calls, *self._trial_sums.values()]

    def imbalance(self) -> Counter[str]:
        """This rank's term for each group. A group's terms sum to 0 if its copies were exact."""
        totals = Counter[str]()
        for each, (group, weight) in zip(self._fingerprints, self._weights, strict=True):
            totals[group] += draw(int(each)) * weight
        for place, first in self._trial_sums.items():
            totals[self._done[place].group] += self._done[place].got != first
        return totals

    def record(self) -> dict[str, list[list[int]]]:
        """For the step log: by group, fingerprints of what each collective sent and received."""
        groups: dict[str, list[list[int]]] = {}
        for call in self._done:
            groups.setdefault(call.group, []).append([combine(call.gave), combine(call.got)])
        return groups

    def _leaving(self, call: Collective) -> None:
        held = [self._checker.check_tensor(each) for each in call.sent]
        call.gave += held
        if call.pattern in ("broadcast", "pair", "gather", "deal"):
            self._add(call, held, -call.size if call.pattern == "broadcast" else -1)
        elif call.pattern == "split":
            for to, piece in enumerate(self._of(call.pieces(call.sent, "input_split_sizes"))):
                self._add(call, [piece], -_route(call, call.index, to))
        elif self.sums and call.scale:
            split = call.size if call.pattern == "scatter" and not call.sends_pieces else 1
            self.sums.sent(call.group, call.size, call.sent, split)

    def _arrived(self, call: Collective) -> None:
        if call.pattern in ("broadcast", "pair", "deal"):
            self._add(call, call.got, 1)
        elif call.pattern == "split":
            for by, piece in enumerate(self._of(call.pieces(call.received, "output_split_sizes"))):
                self._add(call, [piece], _route(call, by, call.index))
        elif call.pattern in ("reduce", "gather"):  # all should have the same
            for place, each in enumerate(call.got):
                weight = _route(call, place, place)
                self._add(call, [each], weight if call.index else weight * (1 - call.size))
        elif call.pattern == "other":
            values = sum(map(Tensor.numel, call.received))
            self._checker.log.coverage.count_out_of_reach("an unusual collective", values)
        if call.pattern == "gather" and len(call.received) > len(call.sent):
            self._add(call, call.got[call.index :: call.size], 1)
        elif call.pattern == "gather":
            own = [each.detach().reshape(call.size, -1)[call.index] for each in call.received]
            self._add(call, self._of(own), 1)
        if self.sums and call.scale:
            share = None if call.pattern == "scatter" else (call.index, call.size)
            self.sums.received(call.group, call.received, call.scale, share)

    def _add(self, call: Collective, fingerprints: Sequence[Fingerprint], weight: int) -> None:
        self._fingerprints += fingerprints
        self._weights += [(call.group, weight)] * len(fingerprints)

    def _of(self, tensors: Sequence[Tensor]) -> list[Fingerprint]:
        return [self._checker.memory.fingerprint(View(each)) for each in tensors]

    def _mark_in_flight(self, call: Collective, tensors: Sequence[Tensor]) -> None:
        with unwatched():
            for view in map(View, tensors):
                self._checker.memory.open(view)
                view.tracked.in_flight += 1
                call.views.append(view)
                self.in_flight.setdefault(id(view.storage), []).append(call)

    def _complete_those_using(self, views: Any) -> None:
        for view in views:
            for call in list(self.in_flight.get(id(view.storage), ())):
                if call.views and _fills(call, view):
                    if call.functional:
                        call.work = None
                        self._wait_and_complete(call)
                    else:
                        work = call.work or call.message
                        if work and view.tensor.is_cpu and not work.is_completed():
                            for each in call.views:  # The script has not waited, so more may come.
                                each.tracked.exposed = True
                        self._complete(call)

    def _wait_and_complete(self, call: Collective) -> None:
        with unwatched():
            if call.work:
                call.work.wait()
            for tensor in call.received if call.functional else ():
                torch.ops._c10d_functional.wait_tensor(tensor)
        self._complete(call)

    def _complete(self, call: Collective) -> None:
        """Fingerprints what a finished collective has written, and adds it to the check."""
        tracker, views, sent = self._checker.memory, call.views, len(call.sent)
        with unwatched():
            for view in views:
                view.tracked.in_flight -= 1
                self.in_flight[id(view.storage)].remove(call)
                if not self.in_flight[id(view.storage)]:
                    del self.in_flight[id(view.storage)]
            for view in views[sent:]:
                filling = list(view.tracked.filling)
                filling.remove((view.start, view.stop))
                view.tracked.filling = tuple(filling)
                if view.storage.nbytes() >= view.stop:  # or the script has freed it unread
                    tracker.open(view)
                    made = tracker.written(view)
                    in_order = view.whole and view.tensor.is_contiguous()
                    call.got.append(made if in_order else fingerprint(view.tensor))
                    if tracker.sparing:
                        tracker.keep_spare(view)
            if len(call.got) == len(call.received):
                self._arrived(call)
            for view in views:
                tracker.close(view)
        # No received copy shows what went into a sum, so check the input again after its use.
        if (call.scale or call.pattern == "split") and self._checker.level.memory:
            for view in views[:sent]:
                if not _fills(call, view):
                    self._checker.check_tensor(view.tensor)
        call.sent, call.received, call.views, call.named, call.work = [], [], [], {}, None

    def _sum_copies(self, func: OpOverload, args: Any, kwargs: dict[str, Any]) -> None:
        """Runs a reduction on copies of its tensors, to compare the real one with."""
        with unwatched():
            args, kwargs = tree_map_only(Tensor, Tensor.clone, (args, kwargs))
        trial, result = Collective(func, args, kwargs), func(*args, **kwargs)
        with unwatched():
            received = list(tensors_in(result)) if trial.fills_result else trial.received
            if trial.functional:
                for tensor in received:
                    torch.ops._c10d_functional.wait_tensor(tensor)
            elif work := _work_in(result):
                work.wait()
        self._trial_sums[len(self._done)] = [fingerprint(each) for each in received]


def _route(call: Collective, sender: int, receiver: int) -> int:
    """A weight for each pair of ranks, so that a piece that went astray does not cancel."""
    return int(1 + sender * call.size + receiver)


def count_begun() -> int:
    """Counts this rank's collectives, even those inside a custom operator, which no mode sees."""
    total = 0
    for group in list(_world.pg_map):
        with contextlib.suppress(RuntimeError):  # Some back ends do not count.
            total += group._get_sequence_number_for_group()  # type: ignore[attr-defined]
    return total


def _fills(call: Collective, view: View) -> bool:
    return any(view.overlaps(each) for each in call.views[len(call.sent) :])


def _work_in(result: Any) -> Any:
    boxed = result[-1] if isinstance(result, tuple) else result
    return dist.Work.unbox(boxed) if isinstance(boxed, torch.ScriptObject) else None


def _release_threads_after(work: Any) -> None:
    """Ends the OpenMP threads that gloo's own thread starts, to copy an all-gather's result.

    While a process has more OpenMP threads than processors, they all sleep between parallel loops
    instead of spinning. Each loop then takes ten times as long to start, and checks make many.
    """
    caller = threading.get_ident()

    def release(_future: Any) -> None:
        if threading.get_ident() != caller:  # or the work was done already
            _pause_openmp(1)  # "Softly", and only the threads that the calling thread started.

    if _pause_openmp and torch.get_num_threads() > 1:
        with contextlib.suppress(RuntimeError):  # Some kinds of work have no future.
            work.get_future().add_done_callback(release)


def _already_done(result: Any) -> Any:
    """Waiting for gloo's reduce-scatter again would copy its result into place again."""
    future: Any = torch.futures.Future()
    future.set_result([])
    done = torch._C._distributed_c10d._create_work_from_future(future).boxed()
    return (*result[:-1], done) if isinstance(result, tuple) else done
