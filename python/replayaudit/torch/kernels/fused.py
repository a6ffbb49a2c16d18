"""Runs a fused optimizer's kernel twice on a CPU, and takes all fingerprints of that, by fused.c.

A loop in Python must start all threads four times for each slice. So its slices are long, and do
not stay in the cache. Here each thread has short pieces of its own, and memory is read and written
just once, as in the unaudited job. See journal/the-update-in-each-threads-cache.md.
"""

import ctypes
import functools
import struct
import weakref
from collections.abc import Container, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import cffi
import torch
from torch import Tensor

from replayaudit.torch import clocks, internals
from replayaudit.torch.kernels import memory
from replayaudit.torch.kernels.fingerprint import BLOCK_BYTES, SCAN_PIECE, address_of

#: fused.c has the same numbers.
_MOST_ARGUMENTS, _MOST_TENSORS = 32, 8
_SOUND, _FAILED = 0, 2
#: `c10::ScalarType`
_TYPES = {torch.float16: 5, torch.float32: 6, torch.float64: 7, torch.bfloat16: 15}
#: In the order of `struct torch`.
_FUNCTIONS = """aoti_torch_create_tensor_from_blob torch_new_list_reserve_size torch_list_push_back
    torch_call_dispatcher GOMP_parallel omp_get_thread_num omp_get_num_threads"""
_ALIGNMENT_BYTES = 64
#: Keeps the copies of a piece from sharing their sets in the cache.
_GAP_BYTES = 5 * _ALIGNMENT_BYTES

_ffi = cffi.FFI()
_ffi.cdef("""
    // It is `word`, unless it is one of the job's tensors, or a list of so many of them.
    struct argument { uint64_t word; int64_t tensors, is_list; };
    // One that is not cut is a single number. `before` and `second` are places in a lane's scratch.
    // `known` has the fingerprint of each piece, as an earlier call may have left it.
    struct tensor {
        uintptr_t address, spare, known;
        int64_t width, type, is_cut, is_written, is_wanted, before, second;
    };
    // One thread's elements, and each tensor's fingerprint before and after the call.
    // If it `is_timed`, also how long the first runs took.
    struct lane {
        uintptr_t scratch; int64_t next, end, state; uint64_t read[8], left[8]; int64_t job_ns;
    };
    struct job {
        uintptr_t torch, hash;
        const char *name, *overload;
        struct argument *arguments;
        struct tensor *tensors;
        struct lane *lanes;
        int64_t argument_count, tensor_count, lane_count, piece, is_timed;
    };
    void run(struct job *);
    int treat_denormals_alike(uintptr_t, unsigned);
""")
_native: Any = _ffi.dlopen(str(Path(__file__).with_name("libfused.so")))

_known = weakref.WeakKeyDictionary[torch.UntypedStorage, dict[object, Any]]()


class Piece(NamedTuple):
    """One that has been run twice, and of which two fingerprints differed that should not have."""

    elements: slice
    #: By the `id` of each written tensor: its values before the call, and the second run's.
    befores: dict[int, Tensor]
    seconds: dict[int, Tensor]
    #: Whether PyTorch raised an error instead.
    failed: bool


def threads_compute_alike() -> bool:
    """Whether an element's result is the same whichever thread gets it.

    `torch.set_flush_denormal` reaches only its own thread, and those that start later.
    """
    if (threads := torch.get_num_threads()) == 1:
        return True
    return bool(_torch() and _native.treat_denormals_alike(ctypes.addressof(_torch()), threads))


def arguments_of(func: Any, args: Sequence[Any], kwargs: Mapping[str, Any]) -> list[Any] | None:
    """All of a call's, in the order of its schema. None if fused.c cannot make that call."""
    if not ((formals := _formals_of(func)) and _torch()) or internals.mode_count():
        return None  # Other threads would get past a dispatch mode.
    values = list[Any]()
    for at, (name, kind, default) in enumerate(formals):
        value = args[at] if at < len(args) else kwargs.get(name, default)
        if kind == "float":
            values.append(struct.unpack("Q", struct.pack("d", value))[0])
        elif kind == "bool" or (value is None and kind == "Optional[Tensor]"):
            values.append(int(bool(value)))
        elif kind in ("Tensor", "List[Tensor]"):
            values.append(value if kind == "Tensor" else list(value))
        else:
            return None
    tensors = _tensors_of(values)
    fits = len(values) <= _MOST_ARGUMENTS and len(tensors) <= _MOST_TENSORS
    return values if fits and all(t.is_cpu and t.dtype in _TYPES for t in tensors) else None


class Pass:
    """A call whose tensors are single numbers, or contiguous and of one length.

    `spares` has room for the second run's result by the `id` of each `written` tensor, or is empty.
    The fingerprints of the `wanted` tensors are taken as they were before the call.
    """

    def __init__(
        self,
        func: Any,
        arguments: list[Any],
        written: Container[int],
        wanted: Container[int],
        spares: Mapping[int, Tensor],
    ) -> None:
        self._tensors, self._spares = _tensors_of(arguments), spares
        cut = [each for each in self._tensors if each.dim()]
        count, self._piece = cut[0].numel(), BLOCK_BYTES // min(each.itemsize for each in cut)
        rows, self._places, size_bytes = list[Any](), dict[int, tuple[int, int]](), 0
        pieces, threads = -(-count // self._piece), torch.get_num_threads()
        for each in self._tensors:
            key, address = id(each), address_of(each)
            if key in written:  # Its copies are aligned as it is, so that kernels treat them alike.
                room_bytes, start = self._piece * each.itemsize + _GAP_BYTES, size_bytes
                start += address % _ALIGNMENT_BYTES
                self._places[key] = start, start + room_bytes
                size_bytes += 2 * room_bytes
            known = _known_pieces(each, pieces) if key in written else 0
            row = address, address_of(spares[key]) if key in spares else 0, known, each.itemsize
            roles = bool(each.dim()), key in written, key in wanted
            rows.append((*row, _TYPES[each.dtype], *roles, *self._places.get(key, ())))
        ends = [min(count, self._piece * (pieces * i // threads)) for i in range(threads + 1)]
        self._scratch = memory.buffer("pieces", (threads, size_bytes // 4))
        lanes = [
            (address_of(self._scratch) + i * size_bytes, *ends[i:][:2]) for i in range(threads)
        ]
        schema = internals.schema_of(func)
        self._parts: list[Any] = [  # The job only points to them.
            *(_ffi.new("char[]", each.encode()) for each in (schema.name, schema.overload_name)),
            _ffi.new("struct argument[]", list(map(_argument, arguments))),
            _ffi.new("struct tensor[]", rows),
            _ffi.new("struct lane[]", lanes),
        ]
        counts = len(arguments), len(rows), threads, self._piece, clocks.is_running()
        functions = ctypes.addressof(_torch()), SCAN_PIECE
        self._job = _ffi.new("struct job *", (*functions, *self._parts, *counts))

    def run(self) -> Iterator[Piece]:
        """Gives the pieces that are in doubt. Each is valid until the next is asked for."""
        lanes = self._parts[-1]
        while any(each.next < each.end for each in lanes):
            _native.run(self._job)
            for at, lane in enumerate(lanes):
                if lane.state != _SOUND:
                    yield self._last_piece_of(at, lane)
                    lane.state = _SOUND
        clocks.was_the_jobs(max(each.job_ns for each in lanes) / 1e9)

    def fingerprints(self) -> dict[int, tuple[int, int]]:
        """By a tensor's `id`: what all other pieces add to its fingerprint, before and after."""
        lanes = self._parts[-1]
        return {
            id(each): (sum(lane.read[at] for lane in lanes), sum(lane.left[at] for lane in lanes))
            for at, each in enumerate(self._tensors)
        }

    def _last_piece_of(self, number: int, lane: Any) -> Piece:
        elements = slice((lane.next - 1) // self._piece * self._piece, lane.next)
        befores, seconds = dict[int, Tensor](), dict[int, Tensor]()
        with internals.unwatched():
            scratch = self._scratch[number].view(torch.uint8)
            for each in (each for each in self._tensors if id(each) in self._places):
                size_bytes, key = (elements.stop - elements.start) * each.itemsize, id(each)
                copies = (scratch[at:][:size_bytes].view(each.dtype) for at in self._places[key])
                befores[key], seconds[key] = copies
                if key in self._spares:
                    seconds[key] = self._spares[key].view(-1)[elements]
        return Piece(elements, befores, seconds, lane.state == _FAILED)


@functools.cache
def _formals_of(func: Any) -> list[tuple[str, str, Any]]:
    """Each argument's name, type and default, or nothing unless it is a fused optimizer's."""
    formals = internals.schema_of(func).arguments if str(func).startswith("aten._fused_") else ()
    return [(each.name, str(each.type), each.default_value) for each in formals]


def _known_pieces(tensor: Tensor, pieces: int) -> int:
    """The address of a table that lives as long as the tensor's memory."""
    tables = _known.setdefault(tensor.untyped_storage(), {})
    if (key := (tensor.storage_offset(), pieces)) not in tables:
        tables[key] = _ffi.new("uint64_t[]", pieces)
    return int(_ffi.cast("uintptr_t", tables[key]))


def _tensors_of(arguments: list[Any]) -> list[Tensor]:
    lists = (each if isinstance(each, list) else [each] for each in arguments)
    return [each for items in lists for each in items if isinstance(each, Tensor)]


def _argument(value: Any) -> tuple[int, int, bool]:
    if isinstance(value, int):
        return value, 0, False
    return (0, len(value), True) if isinstance(value, list) else (0, 1, False)


@functools.cache
def _torch() -> Any:
    """`struct torch`, or None if this build of PyTorch lacks one of its functions."""
    library, names = ctypes.CDLL(internals.LIBRARY), _FUNCTIONS.split()
    if not all(hasattr(library, name) for name in names):
        return None
    return (ctypes.c_void_p * len(names))(
        *(ctypes.cast(library[n], ctypes.c_void_p) for n in names)
    )
