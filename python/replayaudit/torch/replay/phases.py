"""A script may train several times, each under an audit of its own. A verifier proves only one.

It trains the earlier phases again without an audit, in its private view of the files.
"""

import contextlib
from pathlib import Path

from replayaudit.torch.replay import isolation, private_files
from replayaudit.torch.replay.step_log import FRAMEWORK, StepLog

#: The folder of each audit that this process has made, and of each that a verifier has passed over.
_folders: list[Path] = []
_passed_over: list[Path] = []


class EarlierPhase(Exception):
    """The `failure` of an audit that a verifier passes over."""


def begin(folder: Path | str) -> list[int]:
    """Counts an audit. Returns how many came before it: in other folders, and in its own."""
    own = _folders.count(place := Path(folder).resolve())
    _folders.append(place)
    return [len(_folders) - own - 1, own]


def folders() -> set[Path]:
    return set(_folders)


def precedes(order: str) -> bool:
    """Whether the run made the newest audit before the one that wrote the checkpoint to prove."""
    target, folder = Path(order).resolve(), _folders[-1]
    # If that cannot be told, this audit takes the order, and says what is wrong with it.
    with contextlib.suppress(ValueError, OSError), private_files.real_files():
        name = target if isolation.is_of_a_loop(target) else isolation.to_prove(target)
        elsewhere, here = StepLog.read(name.parent, name.name, 0).earlier_phases
        own = _folders.count(run := name.parent.resolve())
        if own <= here if folder == run else len(_folders) - own <= elsewhere:
            _passed_over.append(folder)
            return True
    return False


def one_that_was_restarted(own: Path) -> Path | None:
    """The folder of an earlier phase whose framework restarted, and so may have had other bits."""
    for folder in (each for each in _passed_over if each != own.resolve()):
        with contextlib.suppress(ValueError, OSError), private_files.real_files():
            logs = [StepLog.read(folder, each.name, 0) for each in folder.glob("trails/*")]
            attempts = {entry.attempt for each in logs for entry in each.entries}
            if len(attempts) > 1 and FRAMEWORK in logs[0].setup:
                return folder
    return None
