"""What a one-machine job's own service needs of its folder: one owner, and file locks."""

import errno
import fcntl
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from replayaudit import embedded
from replayaudit.record.spool import find_command

NOBODY = 65534


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as two users")
def test_a_query_by_root_does_not_lock_the_owner_out() -> None:
    with tempfile.TemporaryDirectory() as scratch:  # The owner may not enter pytest's folders.
        folder = Path(scratch) / "run"
        (folder / "service" / "spools").mkdir(parents=True)
        program = shutil.copy(find_command(), scratch)
        for each in Path(scratch), *Path(scratch).rglob("*"):
            os.chown(each, NOBODY, NOBODY)
        for user in NOBODY, 0, NOBODY:
            command = [program, "machines", "--service", str(folder)]
            subprocess.run(command, user=user, group=user, check=True, timeout=60)
        assert {each.stat().st_uid for each in folder.rglob("*")} == {NOBODY}


def test_storage_without_locks_is_refused(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def unsupported(*_: object) -> None:
        raise OSError(errno.ENOSYS, os.strerror(errno.ENOSYS))

    embedded.check_locks(tmp_path / "run")
    monkeypatch.setattr(fcntl, "flock", unsupported)
    with pytest.raises(ValueError, match="needs file locks"):
        embedded.check_locks(tmp_path / "run")
    assert not list(tmp_path.iterdir())
