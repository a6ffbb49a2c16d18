"""An open bug of retention. The known issues describe it."""

from pathlib import Path

import pytest

from replayaudit import RunFolder
from replayaudit.evidence_pb2 import Grade, Lineage, Point
from tests.library.test_storage import write_checkpoints


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any chip that has left may return")
def test_a_checkpoint_is_left_if_a_chip_fails_a_sample_long_after_it_left(tmp_path: Path) -> None:
    folder, passed = RunFolder(tmp_path), Point(attempt=1, step=1)
    for chip in "leaves", "spare":
        folder.note_launch(attempt := folder.new_attempt(confirmed=True), [chip])
        write_checkpoints(folder, attempt, [Grade.screened] * 2)
    folder.note_passed_sample(1, passed)
    folder.prune(2, None, Lineage(attempt=2, ancestors=[Point(attempt=1, step=2)]))
    folder.note_withdrawn(passed, last_attempt=3)
    assert not all(map(folder.is_withdrawn, folder.checkpoints()))
