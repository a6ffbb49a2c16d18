"""Neither a peer nor shared storage can make a rank run code by handing it a pickle."""

import os
import pickle

import pytest
import torch
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed import distributed_c10d
from torch.distributed.checkpoint.metadata import BytesStorageMetadata
from torch.nn.parallel import DistributedDataParallel

from replayaudit.torch import Audit
from tests.support.ranks import on_ranks, start_rank


class Trap:
    """Whoever unpickles it makes a folder."""

    def __init__(self, path):
        self.path = path

    def __reduce__(self):
        return os.mkdir, (str(self.path),)


def job(rank, coordinator, root, resume=None):
    """Returns the error that ended it, if any."""
    # Every object collective of PyTorch unpickles with this.
    distributed_c10d._unpickler = lambda _: pytest.exit("a peer's pickle was loaded")
    start_rank(rank, coordinator, root)
    model = DistributedDataParallel(nn.Linear(4, 4))
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    try:
        audit = Audit(model, optimizer, run="r", folder=root / "run", resume=resume)
        audited = audit.gradient(lambda batch: model(batch).square().sum().backward())
        for _ in audit.steps(1):
            audited(torch.randn(2, 4))
    except ValueError as error:
        return str(error)


def forge(rank, coordinator, root, sprung):
    save = torch.save
    torch.save = lambda value, to: save(Trap(sprung) if torch.is_tensor(value) else value, to)
    return job(rank, coordinator, root)


def test_no_pickle_of_a_peer_or_of_a_checkpoint_is_trusted(tmp_path):
    assert on_ranks(3, job, tmp_path) == [None] * 3
    saved, sprung = tmp_path / "run" / "attempt-1-step-0", tmp_path / "sprung"

    # PyTorch unpickles the metadata, and then any entry that the metadata says is not a tensor.
    indirect = dcp.FileSystemReader(saved).read_metadata()
    indirect.state_dict_metadata["model.weight"] = BytesStorageMetadata()
    for metadata in Trap(sprung), indirect:
        (saved / ".metadata").write_bytes(pickle.dumps(metadata))
        for error in on_ranks(3, job, tmp_path, saved):
            assert ".metadata is not as it was written" in error
        assert not sprung.exists()

    # Whoever can write the files can also make their digests fit.
    assert on_ranks(3, forge, tmp_path / "forged", sprung) == [None] * 3
    for error in on_ranks(3, job, tmp_path, tmp_path / "forged" / "run" / "attempt-1-step-0"):
        assert "Weights only load failed" in error
    assert not sprung.exists()
