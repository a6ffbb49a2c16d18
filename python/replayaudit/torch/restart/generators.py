"""Keeps the random state for a framework that saves none, so that its restarts repeat its bits.

It is put back as a restart's first step begins, and no earlier: a script may count on its own seed
to shuffle its data again. first_batch.py deals with a batch that is drawn before that. Each rank's
state is in the run's folder, as trails/CHECKPOINT/RANK.rng.

No proof compares that, as a script may leave unseeded what it does not use. So a clean copy gets
the verifier's own state. The run's counts there only if the run saved with that same state, and
further draws lead on from it. Damage looks like more or fewer of those. So a proof begins there
only if the copy's verifier went on and made the same, rank by rank, but for workers' seeds.
"""

import contextlib
import io
import logging
import random
import struct
from collections import Counter
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import torch

from replayaudit.digest import digest
from replayaudit.group.world import World
from replayaudit.record import notes
from replayaudit.record.files import ABSENT, make_folder, write_file
from replayaudit.torch.checkpoint import ownership
from replayaudit.torch.history import packs
from replayaudit.torch.internals import persistent_workers_seeds, unwatched
from replayaudit.torch.preflight import refusing_io_errors
from replayaudit.torch.restart import first_batch
from replayaudit.torch.state import formats
from replayaudit.torch.state.training import State

#: A key of `StepLog.setup` if the job has left its generators as they were at its restart.
_NOT_RESTORED = "the generators are the script's"
_DIGEST_BYTES = 16
#: The folder for the verifier's states, among a clean copy's notes.
_PROVED = "replayaudit-generators"
#: How many draws show all of a state.
_STATE_DRAWS = 2 * 624
#: Further keys of a state: `FirstBatch.gaps`, and PyTorch's state at the save. That is None if the
#: next step had not begun, so that all is as it was at the save.
_GAPS, _AT_SAVE = "gaps", "at save"
#: And every generator's state at the save.
_ALL_AT_SAVE = "all at save"
#: A further key of a state at the next step: its draws since the save to seed workers.
_FOR_WORKERS = "for workers"

log = logging.getLogger("replayaudit")


class Generators:
    """Every rank has one, and makes the same calls."""

    def __init__(self, world: World, state: State) -> None:
        self._world, self._state = world, state
        self._loaded: dict[str, Any] = {}
        self._proved: dict[str, Any] = {}
        self._as_saved: dict[str, Any] = {}
        self._is_early = False  # whether what is loaded is from before the next step began
        #: The checkpoints that the job has saved since its last step, with the state then.
        self._saves: dict[str, dict[str, Any]] = {}
        self.first_batch = first_batch.FirstBatch()

    def load(
        self,
        name: str,
        path: Path,
        setup: dict[str, str],
        runs_setup: Mapping[str, str] | None,
        takes_draws: bool = True,
    ) -> None:
        """Reads the state of the checkpoint at `path`. A job that does without says so in `setup`.

        A verifier that begins where the run was restarted gives that job's `runs_setup`, and does
        as it did. None is for a job that the audit must not change.
        """
        if runs_setup is not None and _NOT_RESTORED not in runs_setup:
            self._proved = proved(self._world, path)
            record = _read(self._world, _record(self._world, name)) if takes_draws else {}
            self._loaded = record or self._proved
            self._loaded.pop(_FOR_WORKERS, None)
        if not self._loaded:
            setup[_NOT_RESTORED] = "yes"
            if runs_setup is not None and self._world.rank == 0:
                log.warning("replayaudit: %s has no random state for these ranks", name)
        self._is_early = self._loaded.get(_AT_SAVE, ()) is None
        gaps, saved = self._loaded.pop(_GAPS, []), self._loaded.pop(_AT_SAVE, None)
        self._as_saved = self._loaded.pop(_ALL_AT_SAVE, self._proved)
        begun = self._loaded["torch"]["cpu"] if self._loaded else None
        if self._is_early:
            saved, begun = begun, None
        self.first_batch.resume(
            gaps, self._proved["torch"]["cpu"] if self._proved else saved, begun
        )

    def save(self, name: str) -> None:
        """Notes the state at a save, in case the job ends before its next step."""
        self._saves[name] = self._state.rng_state()
        self._write(name, None)
        notes.settle()

    def begin_step(self) -> None:
        """The script may have drawn since the save, as for an epoch's iterator."""
        self.first_batch.begin_step()
        if self._loaded:
            self._put_back()
        for name, at_save in () if self._loaded else self._saves.items():
            self._write(name, at_save["torch"]["cpu"])
        self._loaded, self._proved, self._saves = {}, {}, {}

    def _put_back(self) -> None:
        with unwatched():
            scripts, states = self._state.rng_state(), self._loaded
            if self._proved:
                states = _sound(states, self._proved, scripts, self._as_saved)
            if self._is_early:  # What the script has drawn from there on, the run would have too.
                for key in "python", "numpy":
                    states[key] = _sound(scripts[key], states[key], None)
                cpu = _sound(scripts["torch"]["cpu"], states["torch"]["cpu"], None)
                states["torch"]["cpu"] = cpu
        self._state.set_rng_state(states)

    def _write(self, name: str, at_save: torch.Tensor | None) -> None:
        more: dict[str, Any] = {
            _GAPS: self.first_batch.gaps,
            _AT_SAVE: at_save,
            _ALL_AT_SAVE: self._saves[name],
        }
        if at_save is not None:
            more[_FOR_WORKERS] = _draws_for_workers(
                at_save, self._state.rng_state()["torch"]["cpu"]
            )
        path = _record(self._world, name)
        packed = _packed(self._world, self._state.rng_state() | more)
        notes.put_file(path, packed, f"a restart from {name} will lack the random state")
        notes.mark_sequel()


def _record(world: World, name: str) -> Path:
    return world.folder.path / "trails" / name / f"{world.rank}.rng"


def leave_proved(
    world: World, copy: Path, states: Mapping[str, Any], at_next_step: Mapping[str, Any]
) -> None:
    """Adds a verifier's states to the copy that it is about to certify. All ranks call it."""
    with refusing_io_errors(world):
        make_folder(folder := ownership.sidecar_folder(copy) / _PROVED)
        write_file(folder / f"{world.rank}.rng", _packed(world, states))
        if at_next_step:
            seeds = _draws_for_workers(states["torch"]["cpu"], at_next_step["torch"]["cpu"])
            later = {**at_next_step, _FOR_WORKERS: seeds}
            write_file(folder / f"{world.rank}.next", _packed(world, later))


def _draws_for_workers(earlier: torch.Tensor, later: torch.Tensor) -> int:
    """How many of the draws between the two have seeded persistent workers of a loader."""
    if not (count := _draws_between(earlier, later)):
        return 0
    drawn = _draws(earlier, count)
    pairs = (struct.pack("=2I", e >> 32, e & 0x7FFFFFFF) for e in persistent_workers_seeds())
    return 2 * sum(each in drawn for each in pairs)


def proved(world: World, path: Path) -> dict[str, Any]:
    """What `leave_proved` has added to a checkpoint, or {}. All ranks call it."""
    return _read(world, ownership.sidecar_folder(path) / _PROVED / f"{world.rank}.rng")


def needs_next_step(world: World, name: str, verifiers: Mapping[str, Any]) -> bool:
    """Whether a verifier must go on from that save to prove the run's draws. All ranks call it."""
    record = _read(world, _record(world, name))
    if not record or world.side_channel.all_reduce(b"y" * (record.get(_AT_SAVE) is None), min):
        return False  # No rank began a further step, so the script may be about to end.
    # Even if the record shows no draws, since damage may have undone them.
    return _on_any_rank(world, bool(_moves(verifiers, record, record)))


def can_begin_proof(world: World, name: str, copy: Path, restarts_setup: Mapping[str, str]) -> bool:
    """Whether the draws that a job would take from the run's record are known to be the script's.

    `restarts_setup` is that of the run's job which began there, if any. All ranks call it.
    """
    verifiers, record = proved(world, copy), _read(world, _record(world, name))
    if _NOT_RESTORED in restarts_setup or not (verifiers and record):
        return True
    seen, went_on = at_next_step(world, copy), record.get(_AT_SAVE, ()) is not None
    later = seen if seen and went_on else verifiers
    runs, own = (_moves(verifiers, each, record) for each in (record, later))
    if "cpu" in runs and _FOR_WORKERS in record:  # A resumed verifier seeds its workers anew.
        runs["cpu"] -= record[_FOR_WORKERS]
        own["cpu"] -= later.get(_FOR_WORKERS, 0)
    # Any restart may go on without the draws that follow a save. An unbroken job must make them.
    is_unseen = bool(runs) and went_on and not (seen or restarts_setup)
    return not _on_any_rank(world, runs != own or is_unseen)


def at_next_step(world: World, copy: Path) -> dict[str, Any]:
    """The states of a copy's verifier there, or {} if it ended at the save. All ranks call it."""
    return _read(world, ownership.sidecar_folder(copy) / _PROVED / f"{world.rank}.next")


def _on_any_rank(world: World, mine: bool) -> bool:
    return bool(world.side_channel.all_reduce(b"y" * mine, max))


def _moves(
    verifiers: Mapping[str, Any], later: Mapping[str, Any], record: Mapping[str, Any]
) -> Counter[str]:
    """How many draws lead from the verifier's states at a save to `later` ones.

    To use up a cached normal number takes no draw, so that is counted by itself.
    """
    saved, moves = _by_name(record.get(_ALL_AT_SAVE, verifiers)), Counter[str]()
    for key, own in _by_name(verifiers).items():
        # Otherwise `_sound` takes no draws, though the first batch may.
        is_alike, end = _are_alike(saved.get(key, own), own), _by_name(later).get(key, own)
        if is_alike or (key == "cpu" and first_batch.draws_of_a_batch(record.get(_GAPS, []))):
            moves[key] = _draws_between(own, end)
        if is_alike:
            moves[f"{key}'s normal"] = _has_a_normal(end) - _has_a_normal(own)
    return moves


def _by_name(states: Mapping[str, Any]) -> dict[str, Any]:
    return {**states["torch"], "python": states["python"], "numpy": states["numpy"]}


def _draws_between(earlier: Any, later: Any) -> int:
    """It is 0 if none lead from one to the other."""
    if _only_counts(earlier):
        first, last = (int.from_bytes(e.numpy().tobytes()[-8:], "little") for e in (earlier, later))
        return last - first
    place = _draws(later, first_batch.PLACE_DRAWS)
    if place == _draws(earlier, first_batch.PLACE_DRAWS):
        return 0
    return max(_draws(earlier, first_batch.MAX_DRAWS).find(place), 0) // 4


def _only_counts(state: Any) -> bool:
    """Whether it is a GPU's, which is a seed and an offset."""
    return isinstance(state, torch.Tensor) and state.shape != torch.Generator().get_state().shape


def _packed(world: World, states: Mapping[str, Any]) -> bytes:
    with unwatched():
        torch.save(dict(states), file := io.BytesIO())
    return digest(str(world.group.size), file.getvalue()) + file.getvalue()


def _read(world: World, path: Path) -> dict[str, Any]:
    """{} unless every rank has its own. All ranks call it."""
    raw = b""
    notes.settle()  # This process may have saved it, in an earlier phase.
    with refusing_io_errors(world), contextlib.suppress(*ABSENT):
        raw = packs.read(path)
    body = raw[_DIGEST_BYTES:]
    fits = raw[:_DIGEST_BYTES] == digest(str(world.group.size), body)
    if world.side_channel.all_reduce(b"y" * (not fits), max):
        return {}
    with unwatched():
        return dict(formats.load(io.BytesIO(body)))


def _sound(runs: Any, verifiers: Any, scripts: Any, saved: Any = None) -> Any:
    """For each generator: the run's state, if draws or the script's own seeding explain it.

    Draws explain nothing if the run had `saved` another state than the verifier had there.
    """
    if isinstance(runs, dict):
        return {k: _sound(runs[k], verifiers[k], scripts.get(k), saved[k]) for k in verifiers}
    if any(each is not None and _are_alike(runs, each) for each in (verifiers, scripts)):
        return runs
    if saved is not None and not _are_alike(saved, verifiers):
        return verifiers
    place = _draws(verifiers, first_batch.MAX_DRAWS).find(_draws(runs, _STATE_DRAWS))
    if place < 0 or saved is None:
        return verifiers if place < 0 else runs
    # Its cached normal is the verifier's, or is made of four words on the way.
    [normal] = _normals(runs, 1)
    on_the_way = (_normals(verifiers, place // 8 + 3, skip) for skip in range(4))
    return runs if any(normal in each for each in on_the_way) else verifiers


def _are_alike(one: Any, other: Any) -> bool:
    same_words = _draws(one, _STATE_DRAWS) == _draws(other, _STATE_DRAWS)
    return same_words and _normals(one, 1) == _normals(other, 1)


def _has_a_normal(state: Any) -> bool:
    return not _only_counts(state) and _normals(state, 1) == _normals(state, 1, skip=1)


def _normals(state: Any, count: int, skip: int = 0) -> list[float]:
    """The next normal numbers after `skip` words, beginning with the cached one. A GPU has none."""
    if _only_counts(state):
        return [0.0]
    if isinstance(state, torch.Tensor):
        with unwatched():
            generator = torch.Generator().set_state(first_batch.after(state, skip))
            drawn = torch.empty(count, dtype=torch.float64, device="cpu")
            for each in drawn.split(8):  # A larger tensor is filled without the cache.
                each.normal_(generator=generator)
            return drawn.tolist()
    if isinstance(state[0], str):
        (numpys := np.random.RandomState()).set_state(state)
        numpys.randint(1 << 32, size=skip, dtype=np.uint32)
        return list(numpys.standard_normal(count))
    (pythons := random.Random()).setstate(state)
    pythons.randbytes(4 * skip)
    return [pythons.gauss(0.0, 1.0) for _ in range(count)]


def _draws(state: Any, count: int) -> bytes:
    """The words that a generator will give next. For a GPU's, which only counts, it is the seed."""
    if _only_counts(state):
        return bytes(state.numpy().tobytes()[:-8])
    if isinstance(state, torch.Tensor):
        return first_batch.words(state, count)
    if isinstance(state[0], str):
        (numpys := np.random.RandomState()).set_state(state)
        return numpys.bytes(4 * count)
    (pythons := random.Random()).setstate(state)
    return pythons.randbytes(4 * count)
