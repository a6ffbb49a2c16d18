"""Marks weights that a script exports while their steps are in doubt, so that nobody ships them.

The mark is a text file beside them. A later export to that place removes it, and so does a look
back that ends the doubt: cmd/replayaudit/exports.go finds the marks through the run's folder.
"""

import json
import logging
import os
import re
from pathlib import Path

from google.protobuf import json_format

from replayaudit.digest import digest
from replayaudit.group.world import World
from replayaudit.record import marks
from replayaudit.record.files import write_file
from replayaudit.torch.checkpoint import asking
from replayaudit.torch.history.proof_folder import finished_copies
from replayaudit.torch.settings import TorchSettings

MARK = "IN-DOUBT.txt"
#: An export is held up for this long at most. With no answer, it is marked.
_WAIT_S = 3


class DoubtfulExports:
    """One job's. Any rank may use it alone."""

    def __init__(self, world: World, settings: TorchSettings) -> None:
        self._world, self._settings = world, settings

    def mark(self, export: Path) -> None:
        """Leaves or removes the mark of a file or folder that was just saved. Raises OSError."""
        world = self._world
        mark = export / MARK if export.is_dir() else export.with_name(f"{export.name}.{MARK}")
        listed = world.folder.path / "exports/in-doubt" / digest(os.fsencode(mark)).hex()
        if not (doubt := self._doubt()):
            mark.unlink(missing_ok=True)
            listed.unlink(missing_ok=True)
            return
        text = f"These weights, of step {world.lineage.step}, may be wrong: {doubt}."
        logging.getLogger("replayaudit").warning("replayaudit: %s is IN DOUBT. %s", export, text)
        write_file(mark, f"{text}\nSee: replayaudit status {world.folder.path}\n".encode())
        listed.parent.mkdir(parents=True, exist_ok=True)
        entry = {"mark": str(mark), "lineage": json_format.MessageToDict(world.lineage)}
        write_file(listed, json.dumps(entry).encode())

    def _doubt(self) -> str:
        """Only a job that has cause asks the service, since some export in every step."""
        folder, lineage = self._world.folder, self._world.lineage
        copies = (map(int, re.findall(r"\d+", name)) for name in finished_copies(folder.path))
        proofs = [{"attempt": attempt, "step": step, "grade": "clean"} for attempt, step in copies]
        noted, own = marks.noted_doubt(folder, lineage, proofs), (lineage.attempt, lineage.step)
        if folder.is_doubtful(own) or folder.is_withdrawn(own):  # The service may not know yet.
            return noted
        if not (noted or self._settings.accept_doubtful):
            return ""
        words = "vet", "--lineage", json_format.MessageToJson(lineage, indent=None)
        asked = asking.run(self._world, self._settings, *words, wait_s=_WAIT_S)
        if asked is None:
            return noted
        if asked.returncode or not (state := json.loads(asked.stdout).get("state")):
            return noted or "the job may have begun in doubt, and the service cannot say"
        return str(state.get("doubt") or state.get("problem") or "")
