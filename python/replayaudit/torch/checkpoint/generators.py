"""Keeps the random state for a framework that saves none, so that its restarts repeat its bits.

It is put back as a restart's first step begins, and no earlier: a script may count on its own seed
to shuffle its data again. Each rank's state is in the run's folder, as trails/CHECKPOINT/RANK.rng.
"""

import contextlib
import io
import logging
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import torch

from replayaudit.digest import digest
from replayaudit.group.world import World
from replayaudit.record.files import read_if_there, write_file
from replayaudit.torch.checkpoint import formats
from replayaudit.torch.checkpoint.state import State
from replayaudit.torch.internals import unwatched
from replayaudit.torch.preflight import refusing_io_errors

#: A key of `StepLog.setup` if the job has left its generators as they were at its restart.
_NOT_RESTORED = "the generators are the script's"
_DIGEST_BYTES = 16

log = logging.getLogger("replayaudit")


class Generators:
    """Every rank has one, and makes the same calls."""

    def __init__(self, world: World, state: State) -> None:
        self._world, self._state = world, state
        self._loaded: dict[str, Any] = {}
        #: The checkpoints that the job has loaded or saved since its last step.
        self._names: list[str] = []

    def load(self, name: str, setup: dict[str, str], runs_setup: Mapping[str, str] | None) -> None:
        """Reads a checkpoint's state. A job that does without says so in its `setup`.

        A verifier that begins where the run was restarted gives that job's `runs_setup`, and does
        as it did. None is for a job that the audit must not change.
        """
        world, raw = self._world, b""
        if runs_setup is not None and _NOT_RESTORED not in runs_setup:
            with refusing_io_errors(world):
                raw = read_if_there(self._path(name))
        body = raw[_DIGEST_BYTES:]
        fits = raw[:_DIGEST_BYTES] == digest(str(world.group.size), body)
        if world.side_channel.all_reduce(b"y" * (not fits), max):
            setup[_NOT_RESTORED] = "yes"
            if runs_setup is not None and world.rank == 0:
                log.warning("replayaudit: %s has no random state for these ranks", name)
        else:
            with unwatched():
                self._loaded, self._names = formats.load(io.BytesIO(body)), [name]

    def save(self, name: str) -> None:
        """Notes the state at a save, in case the job ends before its next step."""
        self._names.append(name)
        self._write(name)

    def begin_step(self) -> None:
        """The script may have drawn since the save, as for an epoch's iterator."""
        if self._loaded:
            self._state.set_rng_state(self._loaded)
        for name in () if self._loaded else self._names:
            self._write(name)
        self._loaded, self._names = {}, []

    def _write(self, name: str) -> None:
        with unwatched():
            torch.save(self._state.rng_state(), file := io.BytesIO())
        ranks, body = str(self._world.group.size), file.getvalue()
        with contextlib.suppress(OSError):  # A restart says that it is missing.
            write_file(self._path(name), digest(ranks, body), body)

    def _path(self, name: str) -> Path:
        return self._world.folder.path / "trails" / name / f"{self._world.rank}.rng"
