"""The run's folder shows whether a job outlived its first save."""

from replayaudit.evidence_pb2 import Lineage
from replayaudit.record.folder import RunFolder


def test_a_first_save_counts_as_passed_only_once_a_later_step_is_committed(tmp_path):
    folder, passed = RunFolder(tmp_path), []
    for step in range(10):
        if step % 4 == 0:
            folder.note_saved(Lineage(attempt=2, step=step), "anywhere")
        folder.note_progress(step)
        passed.append([each.name for each in tmp_path.glob("trained-past/*")])
    assert passed == [[]] * 5 + [["attempt-2-step-4"]] * 5
