"""Checks that a restart's first batch is the one that followed its checkpoint before.

If the earlier run ended before it drew that batch, all that can be noticed is a return to the run's
very first batch. Rank 0 keeps the notes, as batches/CHECKPOINT/0. It has a line for each number of
ranks that has started there: that number, and then the fingerprint of each rank's batch.
"""

import contextlib
import logging
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from replayaudit.group.patterns import ask_rank_0
from replayaudit.group.world import World
from replayaudit.record import notes
from replayaudit.record.files import make_folder, write_file
from replayaudit.torch.history import packs
from replayaudit.torch.history.proof_folder import original_of
from replayaudit.torch.kernels.fingerprint import combine
from replayaudit.torch.preflight import SetupError
from replayaudit.torch.replay.rerun import Gradient
from replayaudit.torch.settings import TorchSettings
from replayaudit.torch.state.training import resolved

_READERS = 64

log = logging.getLogger("replayaudit")


class DataPosition:
    """All ranks make the same calls."""

    def __init__(self, world: World, settings: TorchSettings, resumed: str) -> None:
        self._world, self._settings, self._resumed = world, settings, original_of(resumed)
        self._first_step = world.step
        #: The names whose notes are dealt with.
        self._noted = set[str]()
        #: On rank 0: why the first batch is wrong, though no note may show it.
        self.skips = ""
        #: And the batches that followed the checkpoint, or else the run's first ones.
        self._expected, self._first = dict[int, int](), dict[int, int]()
        self._unreadable = ""
        if self._first_step > 1 and world.rank == 0 and settings.check_data and not settings.verify:
            try:
                self._expected = self._read(self._resumed)
                self._first = {} if self._expected else self._read("start")
            except OSError as error:
                self._unreadable = f"cannot check the position in the data: {error}"

    def check(self, gradient: Gradient) -> None:
        """Raises SetupError if the first batch after a restart is wrong."""
        settings = self._settings
        if gradient.step == self._first_step > 1 and settings.check_data and not settings.verify:
            if problem := self._ask(gradient, partial(self._compare, gradient)):
                raise SetupError(problem)
            self._noted.add(self._resumed)

    def record(self, gradient: Gradient, last_checkpoint: str) -> None:
        """Notes the step's batch if it is the first of the run, or the first after a checkpoint."""
        if names := self._take_due(gradient, last_checkpoint):
            self._ask(gradient, partial(self._write, names))

    def record_later(self, gradient: Gradient, last_checkpoint: str) -> None:
        """The same, with the next round. Only a rescue's checkpoint is then left to `record`."""
        if names := self._take_due(gradient, last_checkpoint):
            channel, answer = self._world.side_channel, _on_bytes(partial(self._write, names))
            merge = b"".join if channel.rank else lambda items: answer(b"".join(items))
            channel.shared.later(_item(gradient), merge, bool)

    def _take_due(self, gradient: Gradient, last_checkpoint: str) -> set[str]:
        names = {"start"} if gradient.step == 1 else set()
        if (last := original_of(last_checkpoint)).endswith(f"-step-{gradient.step - 1}"):
            names.add(last)
        names = set() if self._settings.verify else names - self._noted
        self._noted |= names
        return names

    def _ask(self, gradient: Gradient, answer: Callable[[list[int]], str]) -> str:
        return ask_rank_0(self._world.side_channel, _item(gradient), _on_bytes(answer)).decode()

    def _compare(self, gradient: Gradient, batches: list[int]) -> str:
        """On rank 0: why the job must not go on, or "". If it may, its batches are noted."""
        world, stops = self._world, not self._settings.report_only
        expected, first = self._expected, self._first
        if stops and self._unreadable:
            return self._unreadable
        if stops and self.skips and expected != dict(enumerate(batches)):
            return self.skips
        ranks = [rank for rank, each in expected.items() if each != batches[rank]]
        problem = (
            f"the job resumed after step {gradient.step - 1}, but at the wrong position in its "
            "data: its batch is not the one that came next before. Save and restore the data "
            "loader with the checkpoint. If the change is meant, set REPLAYAUDIT_CHECK_DATA=0"
        )
        # One faulty host may have given wrong fingerprints. That must not block every restart.
        hosts = {world.roster.chips[rank].host for rank in ranks}
        if stops and (len(hosts) > 1 or len(ranks) == len(batches)):
            return problem
        if ranks:
            log.warning("replayaudit: on %d ranks, %s", len(ranks), problem)
        elif len(gradient.fingerprints) > 1 and any(batches[r] == b for r, b in first.items()):
            log.warning(
                "replayaudit: step %d has the same batch as step 1. Unless the data repeats here, "
                "the job has resumed at the wrong position in its data",
                gradient.step,
            )
        if self._resumed and expected != dict(enumerate(batches)):
            self._write({self._resumed}, batches)
        return ""

    def _write(self, names: set[str], batches: list[int]) -> str:
        def write(name: str) -> None:
            lines = self._lines(name, 0) | {len(batches): batches}
            text = "\n".join(" ".join(map(str, [n, *each])) for n, each in lines.items())
            make_folder((path := self._path(name, 0)).parent, parents=True)
            write_file(path, text.encode(), sync=False)

        for name in names:
            loss = f"a restart will not know the batches that followed {name}"
            notes.put(self._path(name, 0), partial(write, name), loss)
        notes.mark_sequel()
        return ""

    def _read(self, name: str) -> dict[int, int]:
        """By rank. It is empty if the note is of another number of ranks."""
        size, batches = self._world.group.size, self._read_file(name, 0)
        if len(batches) == 1 < size:  # Up to 0.4.0.dev8, each rank had a file.
            with ThreadPoolExecutor(_READERS) as readers:
                files = readers.map(partial(self._read_file, name), range(size))
                return {rank: each[0] for rank, each in enumerate(files) if each}
        return dict(enumerate(batches)) if len(batches) == size else {}

    def _read_file(self, name: str, rank: int) -> list[int]:
        return self._lines(name, rank).get(self._world.group.size, [])

    def _lines(self, name: str, rank: int) -> dict[int, list[int]]:
        with contextlib.suppress(FileNotFoundError, ValueError):
            lines = (map(int, e.split()) for e in packs.read(self._path(name, rank)).splitlines())
            return {ranks: batches for ranks, *batches in lines}
        return {}

    def _path(self, name: str, rank: int) -> Path:
        return self._world.folder.path / "batches" / name / str(rank)


def _item(gradient: Gradient) -> bytes:
    return b"%d " % combine(resolved(gradient.fingerprints))


def _on_bytes(answer: Callable[[list[int]], str]) -> Callable[[bytes], bytes]:
    return lambda items: answer([*map(int, items.split())]).encode()
