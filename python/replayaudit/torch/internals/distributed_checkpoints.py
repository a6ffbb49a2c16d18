"""Lets the audit see each save and load of `torch.distributed.checkpoint`.

All public ways end in one private function, so it does not matter what a script has imported.
"""

import functools
from collections.abc import Callable
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

import torch.distributed as dist
from torch.distributed.checkpoint import state_dict_loader, state_dict_saver


def follow(
    saving: Callable[[Any, Path], AbstractContextManager[Any]], loaded: Callable[[Path], None]
) -> None:
    """`saving` wraps a save on the one rank that finishes it, perhaps on another thread."""
    save, load = state_dict_saver._save_state_dict, state_dict_loader._load_state_dict

    @functools.wraps(save)
    def saved(state_dict: Any, storage_writer: Any, *args: Any, **kwargs: Any) -> Any:
        names = "process_group", "coordinator_rank", "no_dist"
        group, coordinator, is_alone = map(
            (dict(zip(names, args, strict=False)) | kwargs).get, names
        )
        if (folder := _folder_of(storage_writer)) and (
            is_alone or dist.get_rank(group) == (coordinator or 0)
        ):
            with saving(state_dict, folder):
                return save(state_dict, storage_writer, *args, **kwargs)
        return save(state_dict, storage_writer, *args, **kwargs)

    @functools.wraps(load)
    def filled(state_dict: Any, storage_reader: Any, *args: Any, **kwargs: Any) -> None:
        load(state_dict, storage_reader, *args, **kwargs)
        if folder := _folder_of(storage_reader):
            loaded(folder)

    state_dict_saver._save_state_dict, state_dict_loader._load_state_dict = saved, filled


def _folder_of(storage: Any) -> Path | None:
    path = getattr(storage, "consolidated_output_path", None) or getattr(storage, "path", None)
    return (
        Path(path).absolute() if isinstance(path, Path | str) and "://" not in str(path) else None
    )
