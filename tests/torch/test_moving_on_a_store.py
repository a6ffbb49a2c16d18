"""A store has no rename, so a checkpoint that is moved aside there is copied and then deleted."""

import itertools
import os

import pytest

from replayaudit.record.files import delete_folder, entries_in, read_file, write_file
from replayaudit.torch.checkpoint import moving

SHAPES = {
    "a folder": ["last/.metadata", "last/notes/0.rng", "last/manifest.json"],
    "a single file": ["last", "last.audit/scores", "last.audit/manifest.json"],
    "one without a manifest": ["last/.metadata", "last/__0_0.distcp"],
}


def held(folder):
    return {each.name: read_file(folder / each.name) for each in entries_in(folder, deep=True)}


@pytest.mark.parametrize("shape", SHAPES)
def test_a_move_that_ends_at_any_request_leaves_a_whole_checkpoint_and_no_part_that_looks_so(
    store, shape
):
    store.limit_tries(1)
    files = {name: os.urandom(9) for name in SHAPES[shape]}
    for answered in itertools.count():
        old, new = store.url / f"{answered}/old", store.url / f"{answered}/new"
        for name, contents in (files | {"last-2/other": b""}).items():
            write_file(old / name, contents)
        numbers = itertools.count()
        store.trouble = lambda _, n=numbers, most=answered: 500 if next(n) >= most else None
        try:
            moving.move(old / "last", new / "last")
            break
        except OSError:
            store.come_back()
        left, copied = held(old), held(new)
        has_arrived = moving.has_arrived(new / "last")
        assert (copied if has_arrived else left).items() >= files.items()
        for place in left, copied:
            assert place.items() >= files.items() or not any("manifest" in n for n in place)
        moving.move(old / "last", new / "last")  # as the next job does
        assert held(new) == files and moving.has_arrived(new / "last")
    store.come_back()
    assert (held(old), held(new)) == ({"last-2/other": b""}, files) and answered > 2 * len(files)
    delete_folder(store.url)


def test_a_single_file_that_must_keep_its_name_is_only_copied(store):
    for name in SHAPES["a single file"]:
        write_file(store.url / "old" / name, name.encode())
    before = held(store.url / "old")
    moving.move(store.url / "old/last", store.url / "new/last", keeps_name=True)
    assert held(store.url / "old") == held(store.url / "new") == before
