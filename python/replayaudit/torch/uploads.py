"""Keeps the audit's files out of the uploads that a framework makes of its output folder.

They hold the run's secret, its ledger and real training inputs. `Trainer` hands its whole
`output_dir` to the Hub, Comet, DagsHub and DVCLive. The other loggers of the supported frameworks
upload only checkpoints.
"""

import fnmatch
import functools
import glob
import os
from collections.abc import Iterator
from pathlib import Path
from types import ModuleType
from typing import Any

from replayaudit.torch.imports import after_import

#: The run's default folder, a model's note of it, and the checkpoints that were moved aside.
_BESIDE = ("replayaudit", "replayaudit-weights", "replayaudit-previous", "replayaudit-unfinished-*")
#: The entries that a run's folder and a spool have before any other, whatever their own names.
_SIGNS = ({"attempts", "open-claims"}, {"outbox", "claims"})
#: What is private in those, in case the script keeps its own files there too.
_PRIVATE = (
    *("secret", "service", "spools", "evidence", "open-claims", "suspects", "trails", "batches"),
    *("attempt-*-step-*", "launches", "convicted", "suspect-hosts", "run.json", "refused-run.json"),
    *("outbox", "claims", "runs", "reserve", "overflow", "set-aside", "agent.*"),
    *("replay-log", "replay-log-*", "logged", "log-servers"),
)


def guard() -> None:
    """Wraps each uploader for the life of the process, since the last upload follows training."""
    after_import("huggingface_hub.hf_api", _guard_the_hub)
    for name in "comet_ml.file_utils", "dagshub.upload.wrapper", "dvc_objects.fs.local":
        after_import(name, _guard_its_walks)


def _private(names: list[str], folders: list[str], parent: str) -> set[str]:
    """The audit's entries among the `names` and `folders` in `parent`."""
    found = {name for pattern in _BESIDE for name in fnmatch.filter(folders, pattern)}
    found |= {name for name in folders if _is_the_audits(Path(parent, name))}
    if _is_the_audits(Path(parent)):
        found |= {name for each in _PRIVATE for name in fnmatch.filter(names + folders, each)}
    return found


def _is_the_audits(folder: Path) -> bool:
    return any(all(os.path.isdir(folder / name) for name in signs) for signs in _SIGNS)


def _walk(
    top: Any, *args: Any, left_out: list[Path] | None = None, **kwargs: Any
) -> Iterator[tuple[str, list[str], list[str]]]:
    """`os.walk`, without the audit's entries. It adds their paths to `left_out`."""
    for parent, folders, names in os.walk(top, *args, **kwargs):
        private = _private(names, folders, parent)
        if left_out is not None:
            left_out += (Path(parent, name) for name in sorted(private))
        folders[:] = (name for name in folders if name not in private)
        yield parent, folders, [name for name in names if name not in private]


class _Os:
    """Stands for `os` in an uploader that has no way to leave files out."""

    walk = staticmethod(_walk)

    def __getattr__(self, name: str) -> Any:
        return getattr(os, name)


def _guard_its_walks(module: ModuleType) -> None:
    vars(module)["os"] = _Os()


def _guard_the_hub(module: Any) -> None:
    upload = module.HfApi.upload_folder

    @functools.wraps(upload)
    def guarded(api: Any, *, folder_path: Any, ignore_patterns: Any = None, **kwargs: Any) -> Any:
        top, left_out = Path(folder_path).expanduser(), list[Path]()
        for _ in _walk(top, left_out=left_out):
            pass
        names = [glob.escape(str(each.relative_to(top))) for each in left_out]
        # An upload in the background lists its files later, when there may be more such folders.
        folders = [*names, *_BESIDE, *(f"*/{each}" for each in _BESIDE)]
        given = [ignore_patterns] if isinstance(ignore_patterns, str) else ignore_patterns or []
        patterns = [*given, *names, *(f"{each}/*" for each in folders)]
        return upload(api, folder_path=folder_path, ignore_patterns=patterns, **kwargs)

    module.HfApi.upload_folder = guarded
    module.upload_folder = module.api.upload_folder
