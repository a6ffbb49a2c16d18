"""Prepares a checkpoint's hyperparameters for a proof.

A text among them, such as a path to resume from or a name with the time, differs between jobs. No
chip has computed it, and the save was read back. So a proof compares it only through the steps.
"""

from pathlib import PurePath
from typing import Any

from replayaudit.torch.state.objects import ADDRESS, opened

_KEYS = "hyper_parameters", "datamodule_hyper_parameters"


def comparable(saved: dict[str, Any]) -> dict[str, Any]:
    return saved | {key: _comparable(saved[key]) for key in _KEYS if key in saved}


def _comparable(value: Any) -> Any:
    if not isinstance(value, dict):
        return value
    if any(ADDRESS.search(str(key)) for key in value):  # Such a key has another text in each copy.
        return opened(value)
    return {key: _comparable(each) for key, each in value.items() if not _is_text(each)}


def _is_text(value: Any) -> bool:
    if isinstance(value, list | tuple):
        return all(map(_is_text, value))
    return value is None or isinstance(value, str | PurePath)
