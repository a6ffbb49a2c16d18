"""Describes a call of a collective, and tells when its result has arrived.

Functional collectives, DTensor, DDP and FSDP2 all end in these operators of `c10d`.
"""

import contextlib
import itertools
import threading
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from typing import Any, ClassVar

import torch
import torch.distributed as dist
from torch import Tensor

from replayaudit.torch import internals
from replayaudit.torch.check.fingerprint import Fingerprint, sure_fingerprint, tensors_in

#: For each operator: its pattern, and the places of the arguments that it sends and that it fills.
OPERATORS: dict[Any, tuple[str, int | None, int | None]] = {
    getattr(torch.ops.c10d, name).default: shape
    for names, shape in {
        "allreduce_ allreduce_coalesced_": ("reduce", 0, 0),
        "reduce_scatter_ _reduce_scatter_base_ reduce_scatter_tensor_coalesced_": ("scatter", 1, 0),
        "allgather_ _allgather_base_ allgather_into_tensor_coalesced_": ("gather", 1, 0),
        "broadcast_": ("broadcast", 0, 0),
        "send": ("pair", 0, None),
        "recv_ recv_any_source_": ("pair", None, 0),
        "scatter_ gather_ alltoall_": ("deal", 1, 0),
        "alltoall_base_": ("split", 1, 0),
        "reduce_": ("other", 0, 0),
    }.items()
    for name in names.split()
}
#: Gloo fills a result of these by one copy, or by one for each rank. Its version counts them.
_COPIED_WHOLE, _COPIED_IN_PARTS = (
    {getattr(torch.ops.c10d, name).default for name in names.split()}
    for names in (
        "allgather_ gather_ alltoall_ reduce_scatter_",
        "_allgather_base_ allgather_into_tensor_coalesced_",
    )
)
#: Functional sums, which hand their input, or a copy of it, to one of those operators.
FUNCTIONAL_SUMS = {
    getattr(internals.functional_collectives, name).default
    for name in ("all_reduce", "all_reduce_", "reduce_scatter_tensor")
}
_SUM, _AVERAGE, _MIN, _MAX = 0, 1, 3, 4


class _Thread(threading.local):
    #: In a functional sum: the fingerprint of its input.
    given: Fingerprint | None = None
    #: What to call as it returns.
    at_return: Callable[[], None] | None = None
    #: Within `noting_earlier_waits`: the number of the first handle in it, and whom to tell.
    listener: tuple[int, Callable[[bool], None]] | None = None


_thread = _Thread()
_numbers = itertools.count()
_plain_wait = vars(dist.Work)["wait"]


def run_functional_sum(run: Callable[[], Any], summand: Tensor) -> Any:
    """Runs it, and lets the `Collective` that it ends in know what it was given."""
    if _thread.given is not None:
        return run()
    _thread.given = sure_fingerprint(summand)
    try:
        result = run()
        if _thread.at_return:
            _thread.at_return()
        return result
    finally:
        _thread.given = _thread.at_return = None


def call_at_return(function: Callable[[], None]) -> bool:
    """If this thread is in a functional sum, has that call `function` as it returns."""
    if is_free := _thread.given is not None and not _thread.at_return:
        _thread.at_return = function
    return is_free


class Collective:
    """One call of a collective, on one rank."""

    def __init__(self, func: Any, args: Sequence[Any], kwargs: dict[str, Any]) -> None:
        self.pattern, source, target = OPERATORS[func]
        names = (each.name for each in internals.schema_of(func).arguments)
        named = dict(zip(names, args, strict=False)) | kwargs
        self.group = dist.ProcessGroup.unbox(named["process_group"])
        self.size, self.index = self.group.size(), self.group.rank()
        #: Names the ranks that take part: the group, and the two ends if it is a single message.
        self.party: str = self.group.group_name
        #: The other end of a single message, by its place in the group.
        self.other: int | None = named.get("dst", named.get("src"))
        if (other := self.other) is not None:
            self.party += f"/{min(self.index, other)}-{max(self.index, other)}"
        #: How many collectives its group has had before it, in this part of the step.
        self.number = 0
        self._tag, self._is_send = named.get("tag"), "dst" in named
        if self.pattern == "broadcast" and self.index != named["root_rank"]:
            source = None
        self.sent = [] if source is None else list(tensors_in(args[source]))
        self.received = [] if target is None else list(tensors_in(args[target]))
        self._versions = list(map(internals.version_of, self.received))
        self._copies = self.size if func in _COPIED_IN_PARTS else int(func in _COPIED_WHOLE)
        sends_pieces = func is torch.ops.c10d.reduce_scatter_.default
        #: For a sum: into how many pieces each tensor is cut, one for each rank that gets one.
        self.split = self.size if self.pattern == "scatter" and not sends_pieces else 1
        self._fills_pieces = func is torch.ops.c10d.allgather_.default
        self.sent_sizes = named.get("input_split_sizes")
        self.received_sizes = named.get("output_split_sizes")
        how = named["reduce_op"].op() if self.pattern in ("reduce", "scatter") else -1
        floats = all(map(Tensor.is_floating_point, self.sent))
        #: What undoes an average. None unless this is a sum of real numbers.
        self.scale = {_SUM: 1, _AVERAGE: self.size}.get(how) if floats else None
        if how == _SUM and all(each.dtype in (torch.int32, torch.int64) for each in self.sent):
            self.scale = 1
        self.given = _thread.given
        self._call: Any = func, args, kwargs, source, target
        #: Whether its result is the same whichever rank gives which part, as a maximum is.
        self.is_exact = self.pattern == "reduce" and (not floats or how in (_MIN, _MAX))

    @property
    def moves_activations(self) -> bool:
        """Whether it is of a kind that replicas never use to share gradients or weights."""
        return self.pattern in ("pair", "deal", "split")

    @property
    def name(self) -> str:
        """Is the same on all ranks that take part.

        Single messages from one rank to another share one if they have the same tag. To count them
        would mislead, since a receive may be begun a step ahead of its send.
        """
        if self.pattern != "pair":
            return f"{self.party} #{self.number}"
        ends = (self.index, self.other) if self._is_send else (self.other, self.index)
        return self._name_between(*ends)

    def names_to_leave_out(self) -> set[str]:
        """Those whose terms cannot cancel without its result. A group's stands for its sums."""
        if self.pattern == "pair" and self.other is None:
            return {self._name_between(each, self.index) for each in (None, *range(self.size))}
        return {self.name, self.party} if self.scale else {self.name}

    def negated(self) -> tuple[Callable[[], Any], list[Tensor]]:
        """For a sum: what launches it on negated copies, and returns a handle; and its results."""
        func, args, kwargs, source, target = self._call
        args = list(args)
        args[source] = _mapped(lambda each: each.detach().neg(), args[source])
        if target != source:
            args[target] = _mapped(torch.empty_like, args[target])
        return lambda: _split_handle(func(*args, **kwargs))[1], tensors_in(args[target])

    def let_go(self) -> None:
        """Drops what was sent, or the job could not free it."""
        self.sent, self._call = [], None
        if not self._copies:  # A write in its launch was not the job's. Copies may have begun.
            self._versions = list(map(internals.version_of, self.received))

    def result_was_written(self, under_way: Sequence["Collective"]) -> bool:
        """Whether its result has had more writes than these, itself among them, may have made."""
        copies = Counter[int]()  # by buffer, since its views share a version
        for call in under_way:
            for each in call.received:
                copies[id(each.untyped_storage())] += call._copies
        return any(
            internals.version_of(each) > version + copies[id(each.untyped_storage())]
            for each, version in zip(self.received, self._versions, strict=True)
        )

    def pieces(self, tensors: list[Tensor], sizes: list[int] | None) -> Sequence[Tensor]:
        """The parts of an all-to-all's buffer, one for each rank."""
        whole = tensors[0].detach()
        return whole.split(sizes) if sizes else whole.tensor_split(self.size)

    def own_pieces(self) -> list[Tensor]:
        """The parts of an all-gather's result that came from this rank."""
        if self._fills_pieces:
            return self.received[self.index :: self.size]
        return [
            each.detach().reshape(-1).tensor_split(self.size)[self.index] for each in self.received
        ]

    def _name_between(self, sender: int | None, receiver: int | None) -> str:
        return f"{self.group.group_name} {sender}>{receiver} tag {self._tag}"


class WatchedWork(dist.Work):
    """Stands for a collective's handle, and calls `on_arrival` before the job reads the result.

    The job decides when to wait, so communication still overlaps with computation.
    """

    _dropped: ClassVar[deque["WatchedWork"]] = deque(maxlen=4096)

    def __init__(self, work: Any, on_arrival: Callable[[], None], twin: Any = None) -> None:
        """`twin` is the handle of a collective that was launched next, and is awaited with it."""
        super().__init__()
        self._work, self._twin, self._lock = work, twin, threading.Lock()
        self._on_arrival: Callable[[], None] | None = on_arrival
        self._number = next(_numbers)

    @classmethod
    def put_in(
        cls, result: Any, on_arrival: Callable[[], None], twin: Any = None
    ) -> tuple[Any, "WatchedWork"]:
        """Replaces the handle in an operator's result.

        The caller keeps the new one till it is done.
        """
        values, work = _split_handle(result)
        # NCCL gives no handle for a call that is already in the order of the caller's stream.
        watched = cls(work, on_arrival, twin)
        if not watched._work:
            watched._arrive()
            return result, watched
        return ((*values, watched.boxed()) if values else watched.boxed()), watched

    @property
    def has_arrived(self) -> bool:
        return self._on_arrival is None

    @internals.hidden_from_dynamo
    def wait(self, *args: Any, **kwargs: Any) -> bool:
        listener, _thread.listener = _thread.listener, None
        try:
            if listener and self._work and self._number < listener[0]:
                listener[1](_can_wait_again(self._work))
            done: bool = not self._work or self._work.wait(*args, **kwargs)
            if twin := self._twin:
                twin.wait(*args, **kwargs)
        finally:
            _thread.listener = listener
        self._arrive()
        return done

    @internals.hidden_from_dynamo
    def is_completed(self) -> bool:
        """A job that is told so may write in the result, and need never wait."""
        done: bool = not self._work or self._work.is_completed()
        if done and not self.has_arrived:
            with contextlib.suppress(RuntimeError):  # The job gets it from its own `wait`.
                self.wait()
        return done

    @internals.hidden_from_dynamo
    def get_future(self) -> Any:
        own, twin = self._work.get_future(), self._twin

        # It runs on one of Gloo's few threads, so it may wait only for what began before.
        def then(last: Any) -> Any:
            last.value()  # This raises its error, if any.
            value = own.wait()
            self._arrive()
            return value

        return (twin.get_future() if twin else own).then(then)

    @internals.hidden_from_dynamo
    def __getattribute__(self, name: str) -> Any:
        """Every other method of a handle, such as `result`, is the real one's."""
        if name in vars(dist.Work) and name not in ("wait", "is_completed", "get_future", "boxed"):
            return getattr(self._work, name)
        return super().__getattribute__(name)

    def __del__(self) -> None:
        """C++ may still hold it, and wait again. So it lives on, but lets go of the buffers."""
        self._work = None if self.has_arrived else self._work
        self._dropped.append(self)

    @internals.hidden_from_dynamo
    def _arrive(self) -> None:
        with self._lock, internals.unwatched():  # A tally may wait while a future's thread is here.
            if self._on_arrival:
                self._on_arrival()
            self._on_arrival = self._twin = None


@contextlib.contextmanager
def noting_earlier_waits(note: Callable[[bool], None]) -> Iterator[None]:
    """Calls `note` as this thread waits for a handle that was not made under watch within it.

    It is told whether the job can wait for that handle again.
    """

    def wait(self: Any, *args: Any, **kwargs: Any) -> Any:
        if _thread.listener:
            note(_can_wait_again(self))
        return _plain_wait(self, *args, **kwargs)

    kind: Any = dist.Work
    kind.wait, _thread.listener = internals.hidden_from_dynamo(wait), (next(_numbers), note)
    try:
        yield
    finally:
        kind.wait, _thread.listener = _plain_wait, None


def _can_wait_again(work: Any) -> bool:
    """Not for one of Gloo's single messages, which have no future. Nor has its scatter."""
    try:
        work.get_future()
    except RuntimeError:
        return not internals.is_for_a_single_message(work)
    return True


def names_single_messages(name: str) -> bool:
    return " tag " in name


def _split_handle(result: Any) -> tuple[list[Any], Any]:
    """What an operator returned besides its handle, and that handle."""
    *values, boxed = result if isinstance(result, tuple) else [result]
    return values, dist.Work.unbox(boxed)


def _mapped(change: Callable[[Tensor], Tensor], value: Any) -> Any:
    return change(value) if isinstance(value, Tensor) else [_mapped(change, v) for v in value]
