"""Has `save_pretrained` leave a note of the run with a model that `Trainer` has trained."""

import contextlib
import functools
import weakref
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from torch import nn

from replayaudit.torch.framework import FrameworkAudit

#: Each part of a model has an entry, so that one outlasts the merging of an adapter.
_trained_under = weakref.WeakKeyDictionary[nn.Module, Callable[[Path], None]]()


@contextlib.contextmanager
def noted_after(model: nn.Module | None, audit: FrameworkAudit) -> Iterator[None]:
    """Wraps the training. What is saved within it are checkpoints, which get manifests."""
    parts = [each for each in model.modules() if hasattr(each, "save_pretrained")] if model else []
    for each in parts:
        _trained_under.pop(each, None)
    try:
        yield
    finally:
        for each in parts:
            _trained_under[each] = audit.weights_noter()
            if owners := [kind for kind in type(each).__mro__ if "save_pretrained" in vars(kind)]:
                _wrap(owners[0])


@functools.cache
def _wrap(kind: Any) -> None:
    save = kind.save_pretrained

    @functools.wraps(save)
    def noted(model: nn.Module, save_directory: Any, *args: Any, **kwargs: Any) -> Any:
        result = save(model, save_directory, *args, **kwargs)
        if note := _trained_under.get(model):
            for name in "", *getattr(model, "peft_config", ()):  # An adapter may have a subfolder.
                note(Path(save_directory, name))
        return result

    kind.save_pretrained = noted
