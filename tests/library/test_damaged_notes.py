"""A note in a run's folder that is damaged, or one too many, is not taken for absent."""

from pathlib import Path

import pytest

from replayaudit import RunFolder
from replayaudit.evidence_pb2 import Claim, Lineage, Origin, Point, Work
from replayaudit.record.folder.cases import MAX_OPEN_CLAIMS

DAMAGES = ["emptied", "cut short", "changed"]


def damage(path: Path, how: str) -> None:
    data = path.read_bytes()
    changed = data.replace(b"sound", b"wrong")
    path.write_bytes({"emptied": b"", "cut short": data[:-1], "changed": changed}[how])


@pytest.mark.parametrize("how", DAMAGES)
def test_a_damaged_note_of_an_origin_is_refused(tmp_path: Path, how: str) -> None:
    folder, origin = RunFolder(tmp_path), Origin(run="sound", at=Point(attempt=1, step=1))
    folder.note_heir_of(origin)
    lineage = Lineage(attempt=1, step=5)
    assert folder.origins_of(lineage) == [origin]
    damage(note := next(tmp_path.glob("origins/*")), how)
    with pytest.raises(OSError, match=f"{note.name} is damaged"):
        folder.origins_of(lineage)


@pytest.mark.parametrize("how", DAMAGES)
def test_a_damaged_open_claim_is_refused(tmp_path: Path, how: str) -> None:
    folder = RunFolder(tmp_path)
    folder.keep_open(Claim(work=Work(attempt=1), fingerprint="sound"))
    damage(note := next(tmp_path.rglob("*.claim")), how)
    with pytest.raises(OSError, match=f"{note.name} is damaged"):
        folder.open_claims()
    note.unlink()
    assert folder.open_claims() == []


@pytest.mark.parametrize("count", [MAX_OPEN_CLAIMS, MAX_OPEN_CLAIMS + 1])
def test_open_claims_that_do_not_fit_wait_for_the_next_start(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, count: int
) -> None:
    monkeypatch.setattr("os.fsync", lambda _: None)
    folder = RunFolder(tmp_path)
    for attempt in range(count):
        folder.keep_open(Claim(work=Work(attempt=1 + attempt)))
    first = folder.open_claims()
    assert len(first) == MAX_OPEN_CLAIMS
    for claim in first:
        folder.close_claim(claim)
    assert len({claim.work.attempt for claim in first + folder.open_claims()}) == count
