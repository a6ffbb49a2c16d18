"""What a run's folder notes and proves after it has been moved."""

from replayaudit.evidence_pb2 import Point
from replayaudit.record.folder import RunFolder


def moved(tmp_path):
    """Returns a folder that was moved after attempt 1, and its former membership."""
    first = RunFolder(tmp_path / "first")
    _, former = first.identify("r")
    first.new_attempt()
    folder = RunFolder(first.path.rename(tmp_path / "moved"))
    folder.identify("r")
    return folder, former


def test_a_case_that_is_reopened_after_a_move_leaves_notes_that_count(tmp_path):
    folder, _ = moved(tmp_path)
    folder.note_withdrawn(Point(attempt=1, step=2), 1)
    folder.note_doubtful(1, 1)
    assert folder.is_withdrawn((1, 4), vetted=1) and folder.is_doubtful((1, 4), vetted=1)
    assert not folder.is_withdrawn((1, 2), vetted=1)
