"""Has each model note which checkpoints its weights were loaded from, for weights.py.

Transformers keeps only a part of the path, and PEFT none. So their loaders are wrapped, from the
import of `replayaudit.torch` on.
"""

import functools
import gc
import sys
from collections.abc import Callable
from pathlib import Path
from types import ModuleType
from typing import Any

import torch
from torch import nn

from replayaudit.torch.imports import after_import

#: The attribute that notes the checkpoint that a module was loaded from, or "".
LOADED_FROM = "_replayaudit_loaded_from"
#: The one that lists the further checkpoints that it has weights of, as PEFT's adapters are.
ADDED_FROM = "_replayaudit_added_from"
#: The source of a model that was loaded before its loader was wrapped. No path has this name.
UNKNOWN = "\0"

#: The distributed checkpoints that the script has read for its present or next job. They fill
#: tensors in place, and nothing shows whose, so each counts as a source of that job's weights.
filled_from: set[Path] = set()
#: The paths that `from_pretrained` is reading, perhaps on threads of its own.
_being_loaded: list[object] = []


def is_loading() -> bool:
    """Whether the tensors that are read now are for a model that will note its own source."""
    return bool(_being_loaded)


def follow() -> None:
    """Wraps the loaders, and marks the models that they may have loaded already."""
    wrappers = {
        "transformers.modeling_utils": _follow_transformers,
        "peft.peft_model": _follow_peft,
    }
    if wrappers.keys() & sys.modules.keys():
        for each in gc.get_objects():
            if issubclass(type(each), nn.Module) and _may_be_loaded(each):
                _note(each, UNKNOWN)
    for name, wrap in wrappers.items():
        after_import(name, wrap)


def _may_be_loaded(model: nn.Module) -> bool:
    """A new adapter cannot be told from one that was loaded."""
    return any(vars(model).get(name) for name in ("name_or_path", "peft_config", "_peft_config"))


def parts_of(model: nn.Module) -> list[nn.Module]:
    """Its `modules()`, even if a script's attribute has taken that name."""
    try:
        return [each for _, each in nn.Module.named_modules(model)]
    except TypeError:  # A part has no hash, and so cannot even list its parameters.
        return []


def note_source(model: nn.Module, path: Path | str) -> None:
    _note(model, str(Path(path).absolute()))


def _note(model: nn.Module, source: str) -> None:
    """Each part gets the note, since a script may keep only one of them."""
    for each in parts_of(model):
        if not isinstance(each, torch.jit.ScriptModule):
            vars(each)[LOADED_FROM] = source


def add_source(model: nn.Module, path: Path | str) -> None:
    """The base's own modules get the note too, so that it outlasts a merge."""
    added = UNKNOWN if path == UNKNOWN else str(Path(path).absolute())
    for each in parts_of(model):
        known = vars(each).get(ADDED_FROM, ())
        if added not in known and not isinstance(each, torch.jit.ScriptModule):
            vars(each)[ADDED_FROM] = tuple(sorted({*known, added}))


def _noting_adapters(load: Callable[..., Any]) -> Callable[..., Any]:
    """Wraps the `load_adapter` of PEFT or of Transformers."""

    @functools.wraps(load)
    def loaded(model: Any, *args: Any, **kwargs: Any) -> Any:
        path = args[0] if args else kwargs.get("model_id") or kwargs.get("peft_model_id")
        subfolder = (kwargs | (kwargs.get("adapter_kwargs") or {})).get("subfolder")
        result = load(model, *args, **kwargs)
        if isinstance(path, Path | str):
            add_source(model, Path(path, subfolder or ""))
        return result

    return loaded


def _follow_peft(module: ModuleType) -> None:
    """Has each `PeftModel` say where its adapters came from. `from_pretrained` calls this too."""
    module.PeftModel.load_adapter = _noting_adapters(module.PeftModel.load_adapter)


def _follow_transformers(module: ModuleType) -> None:
    """Has each later `PreTrainedModel` say exactly where its weights came from."""
    base = module.PreTrainedModel
    make, load = base.__init__, base.from_pretrained.__func__

    @functools.wraps(make)
    def fresh(model: Any, *args: Any, **kwargs: Any) -> None:
        make(model, *args, **kwargs)
        vars(model)[LOADED_FROM] = ""

    @functools.wraps(load)
    def loaded(kind: Any, *args: Any, **kwargs: Any) -> Any:
        path = args[0] if args else kwargs.get("pretrained_model_name_or_path")
        _being_loaded.append(path)
        try:
            result = load(kind, *args, **kwargs)
        finally:
            _being_loaded.pop()
        if isinstance(path, Path | str):
            model = result[0] if isinstance(result, tuple) else result
            note_source(model, Path(path, kwargs.get("subfolder") or ""))
            if hasattr(model, "peft_config"):  # The path may be an adapter's, which names its base.
                add_source(model, model.name_or_path)
        return result

    base.__init__, base.from_pretrained = fresh, classmethod(loaded)
    base.load_adapter = _noting_adapters(base.load_adapter)
