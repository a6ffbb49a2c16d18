"""Tests and campaigns delete runs whose agents are still at work."""

import os

from replayaudit.standin.local import discard


def test_a_note_that_comes_during_the_deletion_leaves_no_folder(tmp_path, monkeypatch):
    (attempts := tmp_path / "run/attempts").mkdir(parents=True)
    (attempts / "1.shared").touch()
    held, unlink = os.open(attempts, os.O_RDONLY), os.unlink

    def as_an_agent_writes(*args, **options):
        os.close(os.open("1.marks-0", os.O_CREAT, dir_fd=held))
        unlink(*args, **options)

    with monkeypatch.context() as patch:
        patch.setattr(os, "unlink", as_an_agent_writes)
        discard(tmp_path / "run")
    os.close(held)
    assert not (tmp_path / "run").exists()
    assert [each.name for each in tmp_path.rglob("1.*")] == ["1.marks-0"]
