"""Reads the formats that frameworks write, for `Framework.read`.

Shared storage is not trusted, so nothing is unpickled but tensors, plain values and the classes
that a caller names. Tensors are read only when they are used.
"""

import contextlib
import io
import pickle
from collections.abc import Sequence
from enum import Enum
from functools import partial
from pathlib import Path
from typing import Any, cast

import torch
from torch import Tensor

from replayaudit.torch.internals import unpickling
from replayaudit.torch.state import arrays

_METADATA_CLASSES = {
    "pathlib": {"PosixPath"},
    "pathlib._local": {"PosixPath"},
    "torch": {"Size", *(name for name, each in vars(torch).items() if type(each) is torch.dtype)},
    "torch.serialization": {"_get_layout"},
    "torch.distributed.checkpoint.filesystem": {"_StorageInfo", "_StoragePrefix"},
    "torch.distributed.checkpoint.metadata": {
        "BytesStorageMetadata",
        "ChunkStorageMetadata",
        "Metadata",
        "MetadataIndex",
        "StorageMeta",
        "TensorProperties",
        "TensorStorageMetadata",
        "_MEM_FORMAT_ENCODING",
    },
    # Megatron adds the plan by which it wrote.
    "torch.distributed.checkpoint.planner": {
        "BytesIOWriteData",
        "SavePlan",
        "TensorWriteData",
        "WriteItem",
        "WriteItemType",
    },
}


def load(file: Path | io.IOBase, classes: Sequence[Any] = (), **options: Any) -> Any:
    """`torch.load`, which allows only tensors, plain values and `classes`."""

    def change(before: unpickling.Allowed) -> unpickling.Allowed:
        listed = before | dict(map(_named, classes))
        # Some frameworks allow NumPy's own constructors as they are imported.
        allowed = {n: each for n, each in listed.items() if not arrays.is_replaced((each, n))}
        lacking = {"builtins.getattr": _member_of, "builtins.bytes": _no_bytes}
        return lacking | allowed | dict(map(_named, arrays.STAND_INS))

    with unpickling.allowing(change):
        return arrays.made_real(torch.load(cast(Any, file), weights_only=True, **options), {})


def load_part(file: io.BufferedReader, start: int, length: int) -> Any:
    """`load` onto the CPU, for one of several things that were saved into one file."""
    window = _Window(file, start, length)
    try:
        return load(window, map_location="cpu")
    except Exception:
        if window.error:  # PyTorch takes it for a damaged archive.
            raise window.error from None
        raise


class _Window(io.RawIOBase):
    """Part of a file. It is read straight into a tensor, and other threads can run meanwhile."""

    def __init__(self, file: io.BufferedReader, start: int, length: int) -> None:
        self._file, self._start, self._length, self._at = file, start, length, 0
        self.error: OSError | None = None

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._at = offset + (0, self._at, self._length)[whence]
        return self._at

    def readinto(self, buffer: Any) -> int:
        try:
            self._file.seek(self._start + self._at)
            count = self._file.readinto(memoryview(buffer)[: max(0, self._length - self._at)])
        except OSError as error:
            self.error = error
            raise
        self._at += count
        return count


def _named(allowed: Any) -> tuple[str, Any]:
    """Takes either form that `torch.serialization.add_safe_globals` does."""
    if isinstance(allowed, tuple):
        return allowed[1], allowed[0]
    return f"{allowed.__module__}.{allowed.__qualname__}", allowed


def _no_bytes() -> bytes:
    """Stands in for the call by which empty bytes are pickled. `bytes(n)` could take all memory."""
    return b""


def _member_of(kind: Any, name: str) -> Enum:
    """Stands in for `getattr`, by which Python 3.11.2 pickles a member of an enum.

    A pickle can name only the classes that are listed, so only their members can be reached.
    """
    if not (isinstance(kind, type) and issubclass(kind, Enum) and name in kind.__members__):
        raise pickle.UnpicklingError("a checkpoint may use getattr only for a member of an enum")
    return kind[name]


def read_torch(path: Path, classes: Sequence[Any] = ()) -> Any:
    """Loads a file that `torch.save` wrote."""
    return load(path, classes, map_location="cpu", mmap=True)


def read_metadata(path: Path) -> Any:
    """Loads the index of a folder that `torch.distributed.checkpoint` wrote."""
    with open(path / ".metadata", "rb") as file:
        return _MetadataUnpickler(file).load()


def read_distributed(path: Path) -> dict[str, Any]:
    """Loads a folder that `torch.distributed.checkpoint` wrote, as a flat dict.

    Each tensor is given as a function that takes offsets and sizes, and reads that part. Entries
    that cannot be loaded safely are left out.
    """
    metadata = read_metadata(path)
    places = {(i.fqn, tuple(i.offset or ())): each for i, each in metadata.storage_data.items()}

    def entry_at(key: str, offsets: Sequence[int]) -> Any:
        place = places[key, tuple(offsets)]
        with open(path / Path(place.relative_path).name, "rb") as file:
            return load_part(file, place.offset, place.length)

    def part(key: str, offsets: list[int], sizes: list[int]) -> Tensor:
        entry, filled = metadata.state_dict_metadata[key], 0
        if any((list(c.offsets), list(c.sizes)) == (offsets, sizes) for c in entry.chunks):
            whole, wanted = entry_at(key, offsets), (entry.properties.dtype, sizes)
            is_dense = type(whole) is Tensor and whole.layout == torch.strided
            if is_dense and (whole.dtype, list(whole.shape)) == wanted:
                return cast(Tensor, whole.detach().contiguous())
        values = torch.empty(sizes, dtype=entry.properties.dtype, device="cpu")
        for chunk in entry.chunks:
            if shared := overlap(offsets, sizes, chunk):
                values[shared[0]] = piece = entry_at(key, chunk.offsets)[shared[1]]
                filled += piece.numel()
        if filled != values.numel():
            raise ValueError(f"the chunks of {key} do not fit together")
        return values

    found: dict[str, Any] = {}
    for key, entry in metadata.state_dict_metadata.items():
        with contextlib.suppress(pickle.UnpicklingError):
            found[key] = partial(part, key) if hasattr(entry, "chunks") else entry_at(key, ())
    return found


def overlap(offsets: list[int], sizes: list[int], chunk: Any) -> list[tuple[slice, ...]]:
    """Where the values that a part shares with a stored chunk lie in each, or [] if it has none."""
    spans = zip(offsets, sizes, chunk.offsets, chunk.sizes, strict=True)
    shared = [(max(a, b), min(a + m, b + n)) for a, m, b, n in spans]
    if all(start < stop for start, stop in shared):
        return [_within(shared, offsets), _within(shared, chunk.offsets)]
    return []


def _within(spans: list[tuple[int, int]], origin: Sequence[int]) -> tuple[slice, ...]:
    return tuple(slice(a - at, b - at) for (a, b), at in zip(spans, origin, strict=True))


class _MetadataUnpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        if (module, name) == ("builtins", "getattr"):
            return _member_of
        if name not in _METADATA_CLASSES.get(module, ()):
            raise pickle.UnpicklingError(f"a checkpoint's metadata has no use for {module}.{name}")
        return super().find_class(module, name)
