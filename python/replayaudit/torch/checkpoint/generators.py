"""Keeps the random state for a framework that saves none, so that its restarts repeat its bits.

It is put back as a restart's first step begins, and no earlier: a script may count on its own seed
to shuffle its data again. Each rank's state is in the run's folder, as trails/CHECKPOINT/RANK.rng.

No proof compares that, as a script may leave unseeded what it does not use. So a clean copy gets
the verifier's own state, and the run's counts there only if further draws lead from that to it.
"""

import contextlib
import io
import logging
import random
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import torch

from replayaudit.digest import digest
from replayaudit.group.world import World
from replayaudit.record.files import read_if_there, write_file
from replayaudit.torch.checkpoint import formats, ownership
from replayaudit.torch.checkpoint.state import State
from replayaudit.torch.internals import unwatched
from replayaudit.torch.preflight import refusing_io_errors

#: A key of `StepLog.setup` if the job has left its generators as they were at its restart.
_NOT_RESTORED = "the generators are the script's"
_DIGEST_BYTES = 16
#: The folder for the verifier's states, among a clean copy's notes.
_PROVED = "replayaudit-generators"
#: How many draws may lie between a save and the next step, and how many show all of a state.
_MAX_DRAWS, _STATE_DRAWS = 1 << 22, 2 * 624

log = logging.getLogger("replayaudit")


class Generators:
    """Every rank has one, and makes the same calls."""

    def __init__(self, world: World, state: State) -> None:
        self._world, self._state = world, state
        self._loaded: dict[str, Any] = {}
        self._proved: dict[str, Any] = {}
        #: The checkpoints that the job has loaded or saved since its last step.
        self._names: list[str] = []

    def load(
        self, name: str, path: Path, setup: dict[str, str], runs_setup: Mapping[str, str] | None
    ) -> None:
        """Reads the state of the checkpoint at `path`. A job that does without says so in `setup`.

        A verifier that begins where the run was restarted gives that job's `runs_setup`, and does
        as it did. None is for a job that the audit must not change.
        """
        if runs_setup is not None and _NOT_RESTORED not in runs_setup:
            self._proved = proved(self._world, path)
            self._loaded = _read(self._world, self._path(name)) or self._proved
        if not self._loaded:
            setup[_NOT_RESTORED] = "yes"
            if runs_setup is not None and self._world.rank == 0:
                log.warning("replayaudit: %s has no random state for these ranks", name)

    def save(self, name: str) -> None:
        """Notes the state at a save, in case the job ends before its next step."""
        self._names.append(name)
        self._write(name)

    def begin_step(self) -> None:
        """The script may have drawn since the save, as for an epoch's iterator."""
        if self._proved:
            with unwatched():
                self._loaded = _sound(self._loaded, self._proved, self._state.rng_state())
        if self._loaded:
            self._state.set_rng_state(self._loaded)
        for name in () if self._loaded else self._names:
            self._write(name)
        self._loaded, self._proved, self._names = {}, {}, []

    def _write(self, name: str) -> None:
        with contextlib.suppress(OSError):  # A restart says that it is missing.
            _write(self._world, self._path(name), self._state.rng_state())

    def _path(self, name: str) -> Path:
        return self._world.folder.path / "trails" / name / f"{self._world.rank}.rng"


def leave_proved(world: World, copy: Path, states: Mapping[str, Any]) -> None:
    """Adds a verifier's states to the copy that it is about to certify. All ranks call it."""
    with refusing_io_errors(world):
        (folder := ownership.sidecar_folder(copy) / _PROVED).mkdir(exist_ok=True)
        _write(world, folder / f"{world.rank}.rng", states)


def proved(world: World, path: Path) -> dict[str, Any]:
    """What `leave_proved` has added to a checkpoint, or {}. All ranks call it."""
    return _read(world, ownership.sidecar_folder(path) / _PROVED / f"{world.rank}.rng")


def _write(world: World, path: Path, states: Mapping[str, Any]) -> None:
    with unwatched():
        torch.save(dict(states), file := io.BytesIO())
    write_file(path, digest(str(world.group.size), file.getvalue()), file.getvalue())


def _read(world: World, path: Path) -> dict[str, Any]:
    """{} unless every rank has its own. All ranks call it."""
    raw = b""
    with refusing_io_errors(world):
        raw = read_if_there(path)
    body = raw[_DIGEST_BYTES:]
    fits = raw[:_DIGEST_BYTES] == digest(str(world.group.size), body)
    if world.side_channel.all_reduce(b"y" * (not fits), max):
        return {}
    with unwatched():
        return dict(formats.load(io.BytesIO(body)))


def _sound(runs: Any, verifiers: Any, scripts: Any) -> Any:
    """For each generator: the run's state, if draws or the script's own seeding explain it."""
    if isinstance(runs, dict):
        return {key: _sound(runs[key], verifiers[key], scripts.get(key)) for key in verifiers}
    draws = _draws(runs, _STATE_DRAWS)
    if any(
        each is not None and draws == _draws(each, _STATE_DRAWS) for each in (verifiers, scripts)
    ):
        return runs
    return runs if draws in _draws(verifiers, _MAX_DRAWS) else verifiers


def _draws(state: Any, count: int) -> bytes:
    """The words that a generator will give next. For a GPU's, which only counts, it is the seed."""
    if isinstance(state, torch.Tensor):
        if state.shape != (generator := torch.Generator()).get_state().shape:
            return state.numpy().tobytes()[:-8]
        words = torch.empty(count, dtype=torch.int32, device="cpu")
        return words.random_(generator=generator.set_state(state)).numpy().tobytes()
    if isinstance(state[0], str):
        (numpys := np.random.RandomState()).set_state(state)
        return numpys.bytes(4 * count)
    (pythons := random.Random()).setstate(state)
    return pythons.randbytes(4 * count)
