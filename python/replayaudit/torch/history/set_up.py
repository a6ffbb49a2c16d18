"""Records what a script's set-up gets from other ranks, and gives a replayer the same.

A replayer is alone, so a seed that rank 0 broadcasts would never reach it. From the import of the
audit until the first micro-batch, the methods of `ProcessGroup` are wrapped. A result is filed
under the script's line that asked for it, so it does not matter what else a resumed job or a
replayer calls. The record goes into the heading of the rank's log.
"""

import base64
import contextlib
import functools
import inspect
import json
import os
from collections import defaultdict, deque
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import torch
import torch.distributed as dist
import zstandard
from torch import Tensor

from replayaudit.torch import internals
from replayaudit.torch.capture import handles
from replayaudit.torch.kernels import fingerprint

#: Each fills its first argument. All ranks get the same from the first kind.
_ALIKE = (
    *("broadcast", "allreduce", "allreduce_coalesced", "allgather", "allgather_coalesced"),
    *("all_gather_single", "_allgather_base"),
)
_OTHERS = (
    *("reduce", "gather", "gather_single", "scatter", "alltoall", "all_to_all_single"),
    *("alltoall_base", "reduce_scatter", "reduce_scatter_single", "_reduce_scatter_base"),
)
#: The most that is kept of a call on bytes, such as a pickle's, and of any other. Larger results
#: are weights as a rule, which the log has anyway.
_MAX_OBJECT_BYTES, _MAX_TENSOR_BYTES = 1 << 20, 1 << 16
#: The most that is kept in all: as it is recorded, and once it is packed.
_MAX_CALLS, _MAX_BYTES, _MAX_PACKED_BYTES = 1024, 4 << 20, 1 << 18
_TORCH, _AUDIT = f"{Path(torch.__file__).parent}/", f"{Path(__file__).parents[1]}/"


class _Result(NamedTuple):
    #: The method, the sizes of its results, and the line that called it.
    call: str
    #: Another rank that has had the same, or None.
    witness: int | None
    #: Its bytes, in base 64.
    data: str


_Hook = Callable[[str, list[Tensor], int | None], None]
_plain: dict[str, Any] = {}
_recorded: list[_Result] = []


def record() -> None:
    room_bytes = _MAX_BYTES

    def keep(call: str, results: list[Tensor], witness: int | None) -> None:
        nonlocal room_bytes
        if len(_recorded) == _MAX_CALLS:  # The script may never begin an audit.
            stop()
        elif (size := sum(t.nbytes for t in results)) <= room_bytes:
            # Not through `numpy`, after which the job's memory could never be held or freed.
            data = fingerprint.packed(results)
            _recorded.append(_Result(call, witness, base64.b64encode(data).decode()))
            room_bytes -= size

    _recorded.clear()
    _wrap(keep)


def answer(record: str) -> None:
    """Gives this process the results of the rank whose `packed` gave that record."""
    waiting = defaultdict(deque, {call: deque(each) for call, each in _by_call(record).items()})
    plain = dist.broadcast_object_list  # noqa: TID251

    def fill(call: str, results: list[Tensor], _: int | None) -> None:
        if waiting[call]:
            fingerprint.unpack(base64.b64decode(waiting[call].popleft().data), results)

    def broadcast_objects(*args: Any, **kwargs: Any) -> None:
        """Without an answer no bytes would come to unpickle, so the script keeps its objects."""
        at = f" at {_calling_line()}"
        if _plain and any("uint8" in c and c.endswith(at) and waiting[c] for c in list(waiting)):
            given = inspect.signature(plain).bind(*args, **kwargs).arguments
            if dist.get_backend(group := given.get("group")) == "fake":
                # The root too gets the job's objects, since it may have drawn others.
                given |= {"src": None, "group_src": int(dist.get_rank(group) == 0)}
            plain(**given)

    _wrap(fill)
    dist.broadcast_object_list = broadcast_objects  # noqa: TID251


def conflict(rank: int, record_of: Callable[[int], str]) -> str:
    """Says so if another rank has had another result than this one, whose own may be wrong."""
    of = functools.cache(lambda each: _by_call(record_of(each)))
    for call, results in of(rank).items():
        for _, witness, data in results:
            theirs = of(witness).get(call, ()) if witness is not None else ()
            if theirs and all(each.data != data for each in theirs):
                return f"ranks {rank} and {witness} got other results from the {call}"
    return ""


def stop() -> None:
    """Call it as the first micro-batch begins."""
    while _plain:
        setattr(dist.ProcessGroup, *_plain.popitem())


def packed() -> str:
    """The record, without its largest results if it would be too long."""
    results, limit = list(_recorded), _MAX_OBJECT_BYTES
    while len(text := zstandard.compress(json.dumps(results).encode())) > _MAX_PACKED_BYTES:
        results, limit = [each for each in results if len(each.data) < limit], limit // 2
    return base64.b64encode(text).decode() if results else ""


def _by_call(text: str) -> dict[str, list[_Result]]:
    found = defaultdict[str, list[_Result]](list)
    for each in json.loads(zstandard.decompress(base64.b64decode(text))) if text else ():
        found[each[0]].append(_Result(*each))
    return found


def _wrap(hook: _Hook) -> None:
    stop()
    for name in (each for each in _ALIKE + _OTHERS if hasattr(dist.ProcessGroup, each)):
        _plain[name] = vars(dist.ProcessGroup)[name]
        setattr(dist.ProcessGroup, name, _wrapped(name, getattr(dist.ProcessGroup, name), hook))


def _wrapped(name: str, plain: Callable[..., Any], hook: _Hook) -> Callable[..., Any]:
    @internals.hidden_from_dynamo
    def method(group: Any, /, *args: Any, **kwargs: Any) -> Any:
        work = plain(group, *args, **kwargs)
        blocks = any(getattr(each, "asyncOp", None) is False for each in (*args, *kwargs.values()))
        if not (_plain and blocks and args and group.size() > 1):
            return work
        with internals.unwatched():
            results = fingerprint.tensors_in(args[0])
            if not (_are_small(results) and (line := _calling_line())):
                return work
            if handles.is_coalescing(group.group_name):
                return work
            if work:  # The caller would wait next.
                work.wait()
            # Whatever goes wrong here may cost a replayer its answer, but must not stop the job.
            with contextlib.suppress(RuntimeError, ValueError, TypeError):
                sizes = " ".join(dict.fromkeys(f"{t.dtype}[{t.numel()}]" for t in results))
                far = (group.rank() + group.size() // 2) % group.size()
                witness = dist.get_global_rank(group, far) if name in _ALIKE else None
                hook(f"{name} of {len(results)} {sizes} at {line}", results, witness)
        return work

    return method


def _are_small(results: list[Tensor]) -> bool:
    if not all(internals.is_plain(each) and not each.is_meta for each in results):
        return False
    of_objects = all(each.dtype is torch.uint8 for each in results)
    size_bytes = sum(each.nbytes for each in results)
    return 0 < size_bytes <= (_MAX_OBJECT_BYTES if of_objects else _MAX_TENSOR_BYTES)


def _calling_line() -> str:
    """The last line outside PyTorch that led here, or "" if that is the audit's own."""
    frame = inspect.currentframe()
    while frame and frame.f_code.co_filename.startswith((_TORCH, __file__)):
        frame = frame.f_back
    if not frame or (path := frame.f_code.co_filename).startswith(_AUDIT):
        return ""
    return f"{os.path.basename(path)}:{frame.f_lineno}"
