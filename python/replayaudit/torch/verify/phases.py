"""A script may train several times, each under an audit of its own. A verifier proves only one.

It trains the earlier phases again without an audit, in its private view of the files. The first
try of a proof begins each at step 0. If the first weights then differ from the run's, later tries
resume each from where the run's process did.
"""

import contextlib
from collections.abc import Sequence
from pathlib import Path

from torch import nn

from replayaudit.digest import draw
from replayaudit.record.files import files_in, is_there
from replayaudit.torch.history import private_files
from replayaudit.torch.history.proof_folder import AGAIN, clean_copies
from replayaudit.torch.history.step_log import FRAMEWORK, StepLog, unproved
from replayaudit.torch.internals import unwatched
from replayaudit.torch.kernels.fingerprint import fingerprint, local
from replayaudit.torch.kernels.parcel import has_memory
from replayaudit.torch.provenance.weights import audited_folders
from replayaudit.torch.verify import isolation

#: The folder of each audit that a verifier has passed over.
_passed_over: list[Path] = []
#: The checkpoint that each of those has resumed a framework from, or "".
_starts: list[str] = []
#: For each that has resumed and ended: a hash of its last weights on this rank. Otherwise 0.
_ends: list[int] = []
#: The models of the newest, if it has resumed and not ended.
_models: list[nn.Module] = []
#: In a proof from step 0: the same for the run's process, and whether this try repeats its starts.
_runs_starts: list[str] = []
_runs_ends: list[int] = []
_repeats_starts = False


class EarlierPhase(Exception):
    """The `failure` of an audit that a verifier passes over."""


def begin(folder: Path | str) -> list[int]:
    """Counts an audit. Returns how many came before it: in other folders, and in its own."""
    own = audited_folders.count(place := Path(folder).resolve())
    audited_folders.append(place)
    _starts.append("")
    _ends.append(0)
    _models.clear()
    return [len(audited_folders) - own - 1, own]


def note_start(path: Path | None) -> None:
    _starts[-1] = str(path or "")


def note_models(models: Sequence[nn.Module]) -> None:
    _models[:] = models


def note_end() -> None:
    with unwatched():
        weights = [local(each) for model in _models if _starts[-1] for each in model.parameters()]
        if weights and all(e.numel() and has_memory(e) for e in weights):  # ZeRO 3's are elsewhere.
            _ends[-1] = draw(*(int(fingerprint(each)) for each in weights))
    _models.clear()


def earlier() -> tuple[list[str], list[int]]:
    """The starts and the ends of the phases before the newest."""
    return _starts[:-1], _ends[:-1]


def start_in_a_verifier(asked: Path | None) -> Path | None:
    """Where an earlier phase begins."""
    if len(_runs_starts) < len(audited_folders):
        return asked
    runs = _runs_starts[len(audited_folders) - 1]
    _starts[-1] = runs if runs and _repeats_starts and is_there(Path(runs)) else ""
    return Path(runs) if _starts[-1] else None


def repeated_starts() -> list[str]:
    """The checkpoints that this verifier has loaded because the run's earlier phases did."""
    return list(filter(None, _starts[: len(_runs_starts)]))


def with_another_end() -> Path | None:
    """The folder of a phase that was resumed as in the run, but did not end with the run's weights.

    An audited restart may have other bits than this verifier's, which is the framework's own.
    """
    for folder, start, mine, runs in zip(audited_folders, _starts, _ends, _runs_ends, strict=False):
        if start and not (mine and mine == runs):
            return folder
    return None


def precedes(order: str) -> bool:
    """Whether the run made the newest audit before the one that wrote the checkpoint to prove."""
    target, folder = Path(order).resolve(), audited_folders[-1]
    # If that cannot be told, this audit takes the order, and says what is wrong with it.
    with contextlib.suppress(ValueError, OSError), private_files.real_files():
        name = target if isolation.is_of_a_loop(target) else isolation.to_prove(target)
        elsewhere, here = StepLog.read(name.parent, name.name, 0).earlier_phases
        own = audited_folders.count(run := name.parent.resolve())
        if own <= here if folder == run else len(audited_folders) - own <= elsewhere:
            _passed_over.append(folder)
            _read_runs_starts(name)
            return True
    return False


def _read_runs_starts(target: Path) -> None:
    global _repeats_starts
    with contextlib.suppress(ValueError, OSError):
        copies = clean_copies(target)
        *_, (_, first) = unproved(target.parent, target.name, 0, copies)
        _runs_starts[:] = [] if first.previous else first.earlier_starts
        _runs_ends[:] = first.earlier_ends
        _repeats_starts = any(each.startswith(AGAIN) for each in copies)


def one_that_was_restarted(own: Path) -> Path | None:
    """The folder of an earlier phase whose restart no try can repeat, so its bits are unknown."""
    if _runs_starts:
        starts = map(Path, filter(None, _runs_starts))
        return next((each.parent for each in starts if not is_there(each)), None)
    for folder in (each for each in _passed_over if each != own.resolve()):
        with contextlib.suppress(ValueError, OSError), private_files.real_files():
            logs = [StepLog.read(folder, each.name, 0) for each in files_in(folder / "trails")]
            attempts = {entry.attempt for each in logs for entry in each.entries}
            if len(attempts) > 1 and FRAMEWORK in logs[0].setup:
                return folder
    return None
