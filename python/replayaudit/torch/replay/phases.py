"""A script may train several times, each under an audit of its own. A verifier proves only one.

It trains the earlier phases again without an audit, in its private view of the files.
"""

import contextlib
import random
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import torch

from replayaudit.torch.check.fingerprint import local
from replayaudit.torch.checkpoint.state import fingerprint_of
from replayaudit.torch.internals import unwatched
from replayaudit.torch.replay import isolation, private_files
from replayaudit.torch.replay.step_log import FRAMEWORK, StepLog

#: The folder of each audit that this process has made, and of each that a verifier has passed over.
_folders: list[Path] = []
_passed_over: dict[int, Path] = {}
#: A fingerprint of what each framework's phase has left, by its place in `_folders`.
_ends: dict[int, int] = {}


class EarlierPhase(Exception):
    """The `failure` of an audit that a verifier passes over."""


def begin(folder: Path | str) -> list[int]:
    """Counts an audit. Returns how many came before it: in other folders, and in its own."""
    own = _folders.count(place := Path(folder).resolve())
    _folders.append(place)
    return [len(_folders) - own - 1, own]


def end(phase: int, models: Sequence[torch.nn.Module]) -> None:
    """Notes what a later phase may be built from: this one's model, and the generators."""
    if models:
        # Only a proof needs it, so a model that cannot be read must not stop the job.
        with contextlib.suppress(Exception), unwatched():
            left: list[object] = [random.getstate(), np.random.get_state(), torch.get_rng_state()]
            tensors = [local(t) for each in models for t in (*each.parameters(), *each.buffers())]
            left += [torch.cuda.get_rng_state(t.device) for t in tensors[:1] if t.is_cuda]
            _ends[phase] = fingerprint_of([*left, *tensors])


def ends() -> list[int]:
    """What `end` has noted of each phase before the newest, with 0 for nothing."""
    return [_ends.get(each, 0) for each in range(len(_folders) - 1)]


def precedes(order: str) -> bool:
    """Whether the run made the newest audit before the one that wrote the checkpoint to prove."""
    target, folder = Path(order).resolve(), _folders[-1]
    # If that cannot be told, this audit takes the order, and says what is wrong with it.
    with contextlib.suppress(ValueError, OSError), private_files.real_files():
        name = target if isolation.is_of_a_loop(target) else isolation.to_prove(target)
        elsewhere, here = StepLog.read(name.parent, name.name, 0).earlier_phases
        own = _folders.count(run := name.parent.resolve())
        if own <= here if folder == run else len(_folders) - own <= elsewhere:
            _passed_over[len(_folders) - 1] = folder
            return True
    return False


def one_that_was_restarted(own: Path, runs_ends: list[int]) -> Path | None:
    """The folder of an earlier phase whose framework restarted, and so may have had other bits.

    One that is known to have ended as this verifier's did explains no difference.
    """
    for phase, folder in _passed_over.items():
        if folder == own.resolve() or runs_ends[phase : phase + 1] == [_ends.get(phase)]:
            continue
        with contextlib.suppress(ValueError, OSError), private_files.real_files():
            logs = [StepLog.read(folder, each.name, 0) for each in folder.glob("trails/*")]
            attempts = {entry.attempt for each in logs for entry in each.entries}
            if len(attempts) > 1 and FRAMEWORK in logs[0].setup:
                return folder
    return None
