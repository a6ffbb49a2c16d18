"""Writes and reads PyTorch's distributed checkpoints without trusting a pickle.

`dcp.save` unpickles whatever the other ranks send it, and `dcp.load` unpickles the `.metadata`
file, so a peer or a writer of shared storage could run code in every rank. The files here are the
same, and plain `dcp.load` reads them, but only the types listed below are ever unpickled.
"""

import io
import pickle
import warnings
from pathlib import Path
from typing import Any

import torch
import torch.distributed.checkpoint as dcp
from torch import Tensor
from torch.distributed.checkpoint.metadata import Metadata

from replayaudit.torch.group import GlooGroup

METADATA = ".metadata"

#: `BytesStorageMetadata` is left out on purpose: `dcp.load` would unpickle the entry it describes.
_ALLOWED = {
    "pathlib": {"PosixPath"},
    "pathlib._local": {"PosixPath"},
    "torch": {"Size", *(name for name, each in vars(torch).items() if type(each) is torch.dtype)},
    "torch.serialization": {"_get_layout"},
    "torch.distributed.checkpoint.filesystem": {"_StorageInfo", "_StoragePrefix"},
    "torch.distributed.checkpoint.metadata": {
        "ChunkStorageMetadata",
        "Metadata",
        "MetadataIndex",
        "StorageMeta",
        "TensorProperties",
        "TensorStorageMetadata",
        "_MEM_FORMAT_ENCODING",
    },
    "torch.distributed.checkpoint.planner": {
        "SavePlan",
        "TensorWriteData",
        "WriteItem",
        "WriteItemType",
    },
    "torch.distributed.checkpoint.storage": {"WriteResult"},
}


def save(tensors: dict[str, Tensor], path: Path, group: GlooGroup) -> None:
    """Does what `dcp.save` does. Every rank calls it.

    A rank that cannot write still takes part to the end, so that none waits for it, and then raises
    OSError. The checkpoint is left without metadata.
    """
    writer, planner, leads = dcp.FileSystemWriter(path), dcp.DefaultSavePlanner(), group.rank == 0
    planner.set_up_planner(dict(tensors), writer.storage_meta(), leads)
    writer.set_up_storage_writer(leads, rank=group.rank)
    plan, failure, written = planner.create_local_plan(), None, None
    try:
        plan = writer.prepare_local_plan(plan)
    except OSError as error:
        failure = error

    plans, metadata = list(map(_loads, group.collect(pickle.dumps(plan)))), Metadata({})
    if leads:
        plans, metadata = planner.create_global_plan(plans)
        plans = writer.prepare_global_plan(plans)
    plan = planner.finish_plan(_loads(group.scatter([pickle.dumps(each) for each in plans])))
    try:
        written = writer.write_data(plan, planner).wait()
    except (OSError, RuntimeError) as error:  # torch.save reports a full disk as a RuntimeError
        failure = OSError(error)

    results = list(map(_loads, group.collect(pickle.dumps(written))))
    if failure:
        raise failure
    if leads and None not in results:
        writer.finish(metadata, results)


def load(tensors: dict[str, Tensor], path: Path) -> None:
    """Fills the tensors from a checkpoint, without any collective."""
    with warnings.catch_warnings(action="ignore"):  # that it does without collectives, as asked
        detached = {name: tensor.detach() for name, tensor in tensors.items()}
        dcp.load(detached, storage_reader=_Reader(path), no_dist=True)  # noqa: TID251


def read_metadata(path: Path) -> Metadata:
    metadata = _loads((path / METADATA).read_bytes())
    if not isinstance(metadata, Metadata):
        raise pickle.UnpicklingError(f"{path / METADATA} is not a checkpoint's metadata")
    return metadata


class _Reader(dcp.FileSystemReader):
    def read_metadata(self, *args: Any, **kwargs: Any) -> Metadata:
        return read_metadata(Path(self.path))


class _Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        if name not in _ALLOWED.get(module, ()):
            raise pickle.UnpicklingError(f"{module}.{name} has no place in a checkpoint's metadata")
        return super().find_class(module, name)


def _loads(data: bytes) -> Any:
    return _Unpickler(io.BytesIO(data)).load()
