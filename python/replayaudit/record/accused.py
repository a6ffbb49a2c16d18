"""What the run's folder remembers of faulty chips, so that a restart avoids them with no service.

convicted           the chips that the run's inquests have convicted
repairs             the verdicts whose chips the service has said are repaired
suspect-hosts       the hosts that were a case's lone suspect, and have not been repaired since
repaired-suspects   the suspicions that the service has said are repaired
accused-links       the links that damaged a message
"""

import contextlib
import json
import logging
from collections.abc import Collection, Iterable, Mapping, Sequence
from pathlib import Path

from replayaudit.evidence_pb2 import CaseFile, Link
from replayaudit.record.files import read_checked, write_checked
from replayaudit.store import FAILURES, StoreReadError

_ONLY_THE_SERVICE = "only the service knows which chips a restart must avoid: %s"

log = logging.getLogger("replayaudit")


class Accused:
    """The part of a `RunFolder` that holds those files."""

    path: Path

    def convicted(self) -> set[str]:
        """The serials of the chips that the run has convicted, unless known to be repaired."""
        return set(filter(None, read_checked(self.path / "convicted").decode().split("\0")))

    def note_convicted(self, serials: Collection[str]) -> None:
        try:
            self._set_convicted(self.convicted().union(serials))
        except StoreReadError as error:
            log.warning(_ONLY_THE_SERVICE, error)

    def note_repaired(self, verdicts: Mapping[str, str]) -> None:
        """Takes the serial of each repaired chip, by verdict. What came before no longer counts."""
        known = self._repairs()
        if new := {serial for verdict, serial in verdicts.items() if verdict not in known}:
            self._set_convicted(self.convicted() - new)
            links = self.accused_links()
            rest = [x for x in links if new.isdisjoint((x.sender.serial, x.receiver.serial))]
            try:
                if rest != links:
                    self._write_links(rest)
                write_checked(self.path / "repairs", json.dumps({**known, **verdicts}).encode())
            except OSError as error:
                log.warning("cannot note which chips are repaired: %s", error)

    def repaired(self) -> set[str]:
        """The serials of the chips that were repaired, and that the run has not convicted since."""
        return set(self._repairs().values()) - self.convicted()

    def suspects(self) -> set[str]:
        return set(filter(None, read_checked(self.path / "suspect-hosts").decode().split("\0")))

    def note_suspect(self, host: str) -> None:
        """A later attempt on this host is doubtful, even if the service never hears from it."""
        with contextlib.suppress(*FAILURES):
            write_checked(self.path / "suspect-hosts", joined(self.suspects() | {host}))

    def note_repaired_suspects(self, suspicions: Mapping[str, str]) -> None:
        """Takes each repaired host, by suspicion. An old repair does not clear a new note."""
        path = self.path / "repaired-suspects"
        known = set(read_checked(path).decode().split("\0")) - {""}
        if new := {host for each, host in suspicions.items() if each not in known}:
            with contextlib.suppress(*FAILURES):
                write_checked(path, joined(known | suspicions.keys()))
                write_checked(self.path / "suspect-hosts", joined(self.suspects() - new))

    def keep_accused_links(self, links: Sequence[Link]) -> None:
        """Saves the links that damaged a message, so that a restart does not forget them."""
        try:
            self._write_links(links)
        except OSError as error:
            log.warning("a restart will forget which links are accused: %s", error)

    def accused_links(self) -> list[Link]:
        """Empty if the file is damaged. A faulty chip is then singled out later."""
        return list(CaseFile.FromString(read_checked(self.path / "accused-links")).links)

    def _repairs(self) -> dict[str, str]:
        return dict(json.loads(read_checked(self.path / "repairs") or b"{}"))

    def _write_links(self, links: Sequence[Link]) -> None:
        write_checked(self.path / "accused-links", CaseFile(links=links).SerializeToString())

    def _set_convicted(self, serials: set[str]) -> None:
        try:
            if serials != self.convicted():
                write_checked(self.path / "convicted", joined(serials))
        except OSError as error:
            log.warning(_ONLY_THE_SERVICE, error)


def joined(serials: Iterable[str]) -> bytes:
    return "\0".join(["", *serials, ""]).encode()
