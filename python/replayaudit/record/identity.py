"""Tells which run a folder is, and which run wrote a checkpoint.

key, secret    random bytes, which are made once for the run
run.json       the label, with the run's full name and the folder's path
resumed-from   the other folder whose attempts this run's descend from
former-runs/   the runs that this folder was before it was moved, copied or renamed
"""

import contextlib
import hashlib
import hmac
import json
import os
import statistics
from pathlib import Path

from replayaudit.evidence_pb2 import (
    Membership,
)
from replayaudit.paths import as_path
from replayaudit.record.checkpoint import read_lineage, read_manifest
from replayaudit.record.files import read_checked, same_place, write_checked, write_file
from replayaudit.record.lineage import attempts_of
from replayaudit.record.retention import Retention

_ID_DIGITS = 24


class Identity(Retention):
    """The part of a `RunFolder` that holds those files."""

    def key(self) -> bytes:
        """Reads the run's random key, making it on first use.

        Returns:
            16 bytes that seed the checks and the choice of samples. They are not secret.
        """
        return self._random_file("key", 16)

    def secret(self) -> bytes:
        """Reads the run's secret, making it on first use.

        Returns:
            32 bytes that prove membership of the run. Only the job's own user can read the file.
        """
        return self._random_file("secret", 32, mode=0o600)

    def identify(self, name: str) -> tuple[str, Membership]:
        """Returns the run's full name, NAME@ID, and the proof that this host is one of its members.

        The ID comes from the name, the folder's path and its secret. So a folder that was deleted
        and made again, or a copy of one, is another run. The folder gets a label with the full
        name, from which commands can tell whose it is.

        Raises ValueError if the run has begun, and the secret no longer fits that label.
        """
        label, folder, old = self.path / "run.json", str(self.path), {}
        with contextlib.suppress(OSError, ValueError, KeyError, TypeError):
            old = json.loads(label.read_bytes())
            if same_place(self.path, old["folder"]):  # the same folder by another path
                folder = old["folder"]
        secret = self.secret()
        run, token = _identity(name, folder, secret)
        new = {"run": run, "folder": folder}
        if isinstance(old, dict) and old.get("folder") == folder and self.has_begun():
            earlier = str(old.get("run"))
            if _identity(earlier.rpartition("@")[0], folder, secret)[0] != earlier:
                raise ValueError(
                    f"{self.path / 'secret'} was lost or damaged, and no longer gives the run "
                    f"{earlier}. Restore it. Or note what `replayaudit resume {self.path}` prints, "
                    f"delete {label}, and resume from that path as a new run"
                )
        if isinstance(old, dict) and old.get("run", run) != run and self.has_begun():
            (former := self.path / "former-runs").mkdir(exist_ok=True)
            # If that attempt has a name already, the run of this label never began.
            with contextlib.suppress(FileExistsError):
                last = str(max(self._taken()))
                write_file(former / last, str(old["run"]).encode(), replace=False)
                write_file(former / f"{last}.folder", os.fsencode(old.get("folder", "")))
        if new != old:
            write_file(label, json.dumps(new).encode())
        return new["run"], Membership(folder=folder, token=token)

    def full_name(self) -> str:
        """That of the run which `identify` last found here, or ""."""
        return _name_in(self.path)

    def former_run(self, attempt: int) -> str:
        """The full name that the run had in an attempt, or "" if this folder still leads to it."""
        if last := self._former_end(attempt):
            return (self.path / "former-runs" / str(last)).read_text()
        with contextlib.suppress(ValueError, KeyError, TypeError):
            label = json.loads((self.path / "run.json").read_bytes())
            return "" if same_place(label["folder"], self.path) else str(label["run"])
        return ""

    def original(self, attempt: int) -> Path | None:
        """The folder that had an attempt, if this one is a copy of it and it is still there."""
        with contextlib.suppress(OSError, ValueError, KeyError, TypeError):
            if last := self._former_end(attempt):
                place = os.fsdecode((self.path / "former-runs" / f"{last}.folder").read_bytes())
            else:
                place = json.loads((self.path / "run.json").read_bytes())["folder"]
            if (as_path(place) / "key").read_bytes() == self.key() and not same_place(
                place, self.path
            ):
                return as_path(place)
        return None

    def take_in(self, path: Path) -> str:
        """Notes that a job goes on from a checkpoint. Returns why it must not, or "".

        A lineage knows its attempts only by their numbers. Those of another folder's checkpoint
        must not be taken for the ones of earlier training here, which retention would then delete.
        """
        if same_place(path.parent, self.path) or not (theirs := self._other_source(path)):
            return ""
        noted = read_checked(self.path / "resumed-from")
        clash = noted not in (b"", theirs) or attempts_of(read_lineage(path)) & set(self._taken())
        if clash and any(step for _, step in self.checkpoints()):
            return (
                f"cannot resume from {path}: it is of another folder, and {self.path} holds other "
                "training, whose attempts may have the same numbers. Go on in a new folder"
            )
        if noted != theirs:
            write_checked(self.path / "resumed-from", theirs)
        return ""

    def wrote(self, path: Path) -> bool:
        """Whether a checkpoint is of this folder's run, and was not only copied here.

        The key does not show that, since a run that goes on from another's checkpoint gets its key.
        """
        key = read_manifest(path).get("key", self.key().hex())
        in_place = (
            same_place(path.parent, self.path) and read_lineage(path).attempt in self._taken()
        )
        # One in its place counts under any name, as after the run's label was deleted.
        return (in_place and key == self.key().hex()) or not self._other_source(path)

    def _other_source(self, path: Path) -> bytes:
        """What tells the folder that wrote a checkpoint from this one, or b"" if nothing does.

        An earlier release's manifest may not say. The folder that it lies in then counts.
        """
        manifest = read_manifest(path)
        key = str(manifest.get("key", ""))
        with contextlib.suppress(OSError):
            key = key or (path.parent / "key").read_bytes().hex()
        if key not in ("", self.key().hex()):
            return key.encode()
        # Folders can share a key: one may be a copy of the other, or have been given its key.
        name, attempt = manifest.get("run_name"), read_lineage(path).attempt
        with contextlib.suppress(OSError):
            name = name or _name_in(path.parent)
        formerly = (p for p in self.path.glob("former-runs/*") if p.name.isdigit())
        own = {self.full_name(), *(p.read_text() for p in formerly if int(p.name) >= attempt)}
        return str(name).encode() if name and name not in own else b""

    def _former_ends(self) -> list[int]:
        """The last attempt of each run that this folder was before."""
        return [int(p.name) for p in self.path.glob("former-runs/*") if p.name.isdigit()]

    def _former_end(self, attempt: int) -> int:
        return min((each for each in self._former_ends() if each >= attempt), default=0)

    def _random_file(self, name: str, size_bytes: int, mode: int = 0o666) -> bytes:
        """Random bytes that stay with the folder, made by whoever asks first."""
        path = self.path / name
        if not path.exists():
            with contextlib.suppress(FileExistsError):
                write_file(path, os.urandom(size_bytes), replace=False, mode=mode)
        # Nothing checks these bytes later, and a rank with its own key would leave the others.
        return statistics.mode(path.read_bytes() for _ in range(3))


def _identity(name: str, folder: str, secret: bytes) -> tuple[str, bytes]:
    """A run's full name, and its members' token."""
    token = hmac.digest(secret, f"service\0{name}\0{folder}".encode(), "sha256")
    run_id = hashlib.sha256(f"{name}\0{folder}\0".encode() + token).hexdigest()[:_ID_DIGITS]
    return f"{name}@{run_id}", token


def _name_in(folder: Path) -> str:
    with contextlib.suppress(ValueError, KeyError, TypeError):
        return str(json.loads((folder / "run.json").read_bytes())["run"])
    return ""
