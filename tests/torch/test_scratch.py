"""The checker makes its copies in memory that it uses again. No copy may overwrite a live one."""

import pytest
import torch

from replayaudit.torch.check import memory

VALUES = memory._KEPT_FROM_BYTES // 4


@pytest.fixture(autouse=True)
def empty_scratch(monkeypatch):
    monkeypatch.setattr(memory, "_scratch", memory._Scratch())


def copy_of(value):
    (copy,) = memory.copies([memory.View(torch.full((VALUES,), float(value)))], [False])
    return copy


def test_memory_is_used_again_once_its_copy_is_gone():
    first = copy_of(1)
    storage = first.untyped_storage()  # This keeps malloc from giving the same address again.
    del first
    assert copy_of(2).untyped_storage() is storage


def test_live_copies_and_their_views_are_never_overwritten():
    count = 2 * memory._MOST_KEPT
    views = [copy_of(value)[1:3] for value in range(count)]
    assert [view.tolist() for view in views] == [[value] * 2 for value in range(count)]


def test_memory_that_was_given_up_is_never_used_again():
    """A spare copy is held as a bare storage, which no tensor shows to be in use."""
    spare = copy_of(1).untyped_storage()
    memory._scratch.give_up(spare)
    assert copy_of(2).untyped_storage() is not spare
    assert torch.empty(0).set_(spare).eq(1).all()
