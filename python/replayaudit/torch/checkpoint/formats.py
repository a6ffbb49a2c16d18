"""Reads the formats that frameworks write, for `Framework.read`.

Shared storage is not trusted, so nothing is unpickled but tensors, plain values and the classes
that a caller names. Tensors are read only when they are used.
"""

import contextlib
import io
import pickle
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch import Tensor

#: What must be allowed to unpickle NumPy's numbers and arrays, which schedulers often hold.
_NUMPY_GLOBALS: list[Any] = [
    np.dtype,
    np.ndarray,
    np.float64().__reduce__()[0],
    np.zeros(0).__reduce__()[0],
]
_NUMPY_GLOBALS += [type(np.dtype(code)) for code in "?bBhHiIlLefd"]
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


def load(file: Path | io.BytesIO, classes: Sequence[Any] = (), **options: Any) -> Any:
    """`torch.load`, which allows only tensors, plain values and `classes`."""
    with torch.serialization.safe_globals([*_NUMPY_GLOBALS, *classes]):
        return torch.load(file, weights_only=True, **options)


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
            file.seek(place.offset)
            data = io.BytesIO(file.read(place.length))
        return load(data, map_location="cpu")

    def part(key: str, offsets: list[int], sizes: list[int]) -> Tensor:
        entry, filled = metadata.state_dict_metadata[key], 0
        values = torch.empty(sizes, dtype=entry.properties.dtype, device="cpu")
        for chunk in entry.chunks:
            spans = zip(offsets, sizes, chunk.offsets, chunk.sizes, strict=True)
            shared = [(max(a, b), min(a + m, b + n)) for a, m, b, n in spans]
            if all(start < stop for start, stop in shared):
                piece = entry_at(key, chunk.offsets)[_within(shared, chunk.offsets)]
                values[_within(shared, offsets)] = piece
                filled += piece.numel()
        if filled != values.numel():
            raise ValueError(f"the chunks of {key} do not fit together")
        return values

    found: dict[str, Any] = {}
    for key, entry in metadata.state_dict_metadata.items():
        with contextlib.suppress(pickle.UnpicklingError):
            found[key] = partial(part, key) if hasattr(entry, "chunks") else entry_at(key, ())
    return found


def _within(spans: list[tuple[int, int]], origin: Sequence[int]) -> tuple[slice, ...]:
    return tuple(slice(a - at, b - at) for (a, b), at in zip(spans, origin, strict=True))


class _MetadataUnpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        if name not in _METADATA_CLASSES.get(module, ()):
            raise pickle.UnpicklingError(f"a checkpoint's metadata has no use for {module}.{name}")
        return super().find_class(module, name)
