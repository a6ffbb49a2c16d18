"""Neither a peer nor shared storage can make a rank run code by handing it a pickle."""

import io
import os
import pickle

import numpy as np
import pytest
import torch
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed import distributed_c10d
from torch.distributed.checkpoint.metadata import BytesStorageMetadata
from torch.distributed.checkpoint.planner import WriteItemType
from torch.nn.parallel import DistributedDataParallel

from replayaudit.torch import Audit
from replayaudit.torch.state import formats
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


class Made:
    """It is pickled as the given call, and state."""

    def __init__(self, *reduced):
        self.reduced = reduced

    def __reduce__(self):
        return self.reduced


def reloaded(value, classes=()):
    torch.save(value, file := io.BytesIO())
    return formats.load(io.BytesIO(file.getvalue()), classes)


REBUILD, SCALAR = np.zeros(0).__reduce__()[0], np.float64().__reduce__()[0]


@pytest.mark.parametrize("allowed_by_a_framework", [[], [np.ndarray, np.dtype, REBUILD, SCALAR]])
def test_a_pickle_cannot_make_an_array_of_pointers(allowed_by_a_framework):
    # The pointers are null, so that a failure is no crash.
    objects = Made(np.dtype, ("O8",))
    flagged = Made(np.dtype, ("u8", False, True), (3, "<", None, None, None, -1, -1, 63))
    crafted = [
        Made(np.ndarray, ((1,), "O", bytes(8))),
        Made(REBUILD, (np.ndarray, (1,), "O")),
        Made(REBUILD, (np.ndarray, (0,), "b"), (1, (1,), objects, False, [None])),
        objects,
        flagged,
    ]
    with torch.serialization.safe_globals(allowed_by_a_framework):
        before = set(torch.serialization.get_safe_globals())
        for each in crafted:
            try:
                got = reloaded(each)
            except pickle.UnpicklingError:
                continue
            assert not (got if isinstance(got, np.dtype) else got.dtype).hasobject
        assert set(torch.serialization.get_safe_globals()) == before


def test_numeric_arrays_come_back_as_they_were():
    arrays = [np.arange(6, dtype=code).reshape(2, 3).T for code in ("u4", ">f8", "f2", "i1")]
    arrays += [np.array([True]), np.array(1.5)]
    got = reloaded({"nested": [(arrays,)], "number": np.float32(3), "type": np.dtype("i2")})
    for again, array in zip(got["nested"][0][0], arrays, strict=True):
        assert type(again) is np.ndarray and again.dtype.str[1:] == array.dtype.str[1:]
        assert np.array_equal(again, array) and again.strides == array.strides
    assert type(got["number"]) is np.float32 and got["number"] == 3 and got["type"] == np.int16


def test_getattr_is_allowed_only_for_a_member_of_a_listed_enum(tmp_path):
    def as_metadata(value):
        (tmp_path / ".metadata").write_bytes(pickle.dumps(value))
        return formats.read_metadata(tmp_path)

    for read in as_metadata, lambda value: reloaded(value, [WriteItemType]):
        # This is how Python 3.11.2 pickles it.
        assert read(Made(getattr, (WriteItemType, "SHARD"))) is WriteItemType.SHARD
        for other in (WriteItemType, "__init__"), (torch.Size, "numel"), ("", "join"):
            with pytest.raises(pickle.UnpicklingError):
                read(Made(getattr, other))


def test_getattr_stays_allowed_if_the_script_allows_it():
    """PyTorch keeps them in a set, so of two entries with one name either could win."""
    with torch.serialization.safe_globals([getattr]):
        names = reloaded(Made(names_allowed, ()), [names_allowed])
        assert names.count("builtins.getattr") == 1
        assert reloaded(Made(getattr, (torch.Size, "numel"))) is torch.Size.numel


def names_allowed():
    allowed = torch.serialization.get_safe_globals()
    return [e[1] if isinstance(e, tuple) else f"{e.__module__}.{e.__name__}" for e in allowed]


class Warmup:
    """A schedule, which the scheduler calls."""

    def __init__(self):
        self.factors, self.type = np.linspace(0, 1, 3), np.dtype("f4")

    def __call__(self, step):
        return self.factors.astype(self.type)[step]


def test_arrays_come_back_inside_an_object_that_can_be_called():
    again = reloaded(Warmup(), [Warmup])
    assert type(again.factors) is np.ndarray and again(1) == 0.5


class Huge:
    def __reduce__(self):
        return bytes, (1 << 20,)


def test_a_pickle_may_make_empty_bytes_but_not_choose_a_size():
    def saved(value):
        torch.save(value, file := io.BytesIO())
        return io.BytesIO(file.getvalue())

    assert formats.load(saved(b"")) == b""
    with pytest.raises(TypeError):
        formats.load(saved(Huge()))
