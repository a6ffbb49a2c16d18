"""What a run's inquests leave behind: open claims, convicted chips, suspects, and their repairs."""

import contextlib
import errno
import json
import logging
import sys
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import (
    CaseFile,
    Claim,
    Link,
    Work,
)
from replayaudit.record import formats
from replayaudit.record.files import (
    ABSENT,
    delete_file,
    files_in,
    read_checked,
    read_file,
    stat_of,
    write_checked,
    write_file,
)
from replayaudit.record.folder.attempts import Attempts, joined

MAX_OPEN_CLAIMS = 1024

log = logging.getLogger("replayaudit")


def _is_of_another_format(name: str, body: bytes) -> bool:
    """A claim's name is a digest of its format's number, if it has one, and its contents."""
    return name == digest(body).hex() or any(name == digest(n, body).hex() for n in range(100))


class Cases(Attempts):
    #: False for a verifier, which must leave no case for a restart to reopen.
    keeps_claims = True

    def convicted(self) -> set[str]:
        """The serials of the chips that the run has convicted, unless known to be repaired."""
        return set(filter(None, read_checked(self.path / "convicted").decode().split("\0")))

    def convicted_by_s(self) -> float:
        """A time that is no earlier than any of those convictions."""
        return stat_of(self.path / "convicted").modified_s

    def note_convicted(self, serials: Collection[str]) -> None:
        try:
            self._set_convicted(self.convicted().union(serials))
        except OSError as error:
            log.warning("only the service knows which chips a restart must avoid: %s", error)

    def note_refused(self, hosts: Mapping[str, str]) -> None:
        """Tells `supervise` where convicted chips are, by serial, since its service cannot."""
        path, known = self._launches / "refused", {}
        with contextlib.suppress(OSError, ValueError):
            known = json.loads(read_file(path))
        with contextlib.suppress(OSError):  # The job is then refused again.
            write_file(path, json.dumps({**known, **hosts}).encode())

    def note_repaired(self, verdicts: Mapping[str, str]) -> None:
        """Takes the serial of each repaired chip, by verdict. What came before no longer counts."""
        known = self._repairs()
        if new := {serial for verdict, serial in verdicts.items() if verdict not in known}:
            links = self.accused_links()
            rest = [x for x in links if new.isdisjoint((x.sender.serial, x.receiver.serial))]
            try:
                self._set_convicted(self.convicted() - new)
                if rest != links:
                    self._write_links(rest)
                after = self.repaired_after() | dict.fromkeys(new, max(self._taken(), default=0))
                write_checked(self.path / "repaired-after", json.dumps(after).encode())
                write_checked(self.path / "repairs", json.dumps({**known, **verdicts}).encode())
            except OSError as error:
                log.warning("cannot note which chips are repaired: %s", error)

    def repaired(self) -> set[str]:
        """The serials of the chips that were repaired, and that the run has not convicted since."""
        return set(self._repairs().values()) - self.convicted()

    def repaired_after(self) -> dict[str, int]:
        """By a repaired chip's serial, the last attempt before the run heard of that."""
        return dict(json.loads(read_checked(self.path / "repaired-after") or b"{}"))

    def suspects(self) -> set[str]:
        return set(filter(None, read_checked(self.path / "suspect-hosts").decode().split("\0")))

    def note_suspect(self, host: str) -> None:
        """A later attempt on this host is doubtful, even if the service never hears from it."""
        with contextlib.suppress(OSError):
            write_checked(self.path / "suspect-hosts", joined(self.suspects() | {host}))

    def suspects_at(self, step: int) -> set[str]:
        """The lone suspects, and the hosts of which any other suspicion still counts."""
        return {host for host, last in self.suspected_until().items() if step <= last}

    def suspected_until(self) -> dict[str, int]:
        """By host, the last step for which its suspicion counts."""
        return self._suspected() | dict.fromkeys(self.suspects(), sys.maxsize)

    def note_suspects_until(self, steps: Mapping[str, int]) -> None:
        """Takes, for each host, the last step for which its suspicion counts."""
        with contextlib.suppress(OSError):
            known = self._suspected()
            known |= {host: max(step, known.get(host, 0)) for host, step in steps.items()}
            write_checked(self.path / "suspected-until", json.dumps(known).encode())

    def _suspected(self) -> dict[str, int]:
        return dict(json.loads(read_checked(self.path / "suspected-until") or b"{}"))

    def note_repaired_suspects(self, suspicions: Mapping[str, str]) -> None:
        """Takes each repaired host, by suspicion. An old repair does not clear a new note."""
        path = self.path / "repaired-suspects"
        known = set(read_checked(path).decode().split("\0")) - {""}
        if new := {host for each, host in suspicions.items() if each not in known}:
            with contextlib.suppress(OSError):
                write_checked(path, joined(known | suspicions.keys()))
                write_checked(self.path / "suspect-hosts", joined(self.suspects() - new))

    def keep_open(self, claim: Claim) -> None:
        """Saves a disputed claim, so that its case can be decided even after a crash."""
        try:
            if self.keeps_claims:
                write_file(self._claim_path(claim), claim.SerializeToString(deterministic=True))
        except OSError as error:
            log.warning("this case cannot be reopened after a crash: %s", error)

    def close_claim(self, claim: Claim) -> None:
        """Deletes what `keep_open` saved, and the evidence that goes with it."""
        for path in self.evidence_path(claim), self._claim_path(claim):
            with contextlib.suppress(OSError):
                delete_file(path)

    def evidence_path(self, claim: Claim) -> Path:
        """Where a PyTorch job may keep the call that an open claim is about."""
        return self._claim_path(claim).with_suffix(".call")

    def convicted_call_path(self, work: Work) -> Path:
        """Where a PyTorch job keeps a call that a chip was convicted for. `export` looks there."""
        return self.path / "evidence" / f"{work.attempt}-{work.step}-{work.inputs}.call"

    def open_claims(self) -> list[Claim]:
        claims = []
        for path in files_in(self._open, "[0-9]*.claim")[::-1][:MAX_OPEN_CLAIMS]:
            with contextlib.suppress(*ABSENT):
                body, name = read_file(path), path.stem.partition("-")[2]
                if name == digest(formats.CLAIMS, body).hex():
                    claims.append(Claim.FromString(body))
                elif not _is_of_another_format(name, body):
                    raise OSError(
                        errno.EBADMSG,
                        f"{path} is damaged. Restore it from a backup. Or delete it, and its case "
                        "is never decided: `replayaudit status` lists the open ones",
                    )
        return claims

    def keep_accused_links(self, links: Sequence[Link]) -> None:
        """Saves the links that damaged a message, so that a restart does not forget them."""
        try:
            self._write_links(links)
        except OSError as error:
            log.warning("a restart will forget which links are accused: %s", error)

    def accused_links(self) -> list[Link]:
        """Empty if the file is damaged. A faulty chip is then singled out later."""
        noted = read_checked(self.path / "accused-links", if_damaged=b"")
        return list(CaseFile.FromString(noted).links)

    def _repairs(self) -> dict[str, str]:
        return dict(json.loads(read_checked(self.path / "repairs") or b"{}"))

    def _write_links(self, links: Sequence[Link]) -> None:
        write_checked(self.path / "accused-links", CaseFile(links=links).SerializeToString())

    def _set_convicted(self, serials: set[str]) -> None:
        if serials != self.convicted():
            write_checked(self.path / "convicted", joined(serials))

    def _claim_path(self, claim: Claim) -> Path:
        """A claim of another format has another name, and so is never reopened."""
        name = digest(formats.CLAIMS, claim.SerializeToString(deterministic=True)).hex()
        return self._open / f"{claim.work.attempt:08d}-{name}.claim"
