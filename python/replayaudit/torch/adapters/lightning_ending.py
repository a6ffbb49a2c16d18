"""Has a restart of Lightning end as the unbroken job did, if that had already ended its `fit`.

A machine may die afterwards, as in a test or an export. Lightning would then train past an early
stop, or skip the hooks that put an average in the place of the weights.
"""

import importlib
from typing import Any
from unittest import mock


def stock_callbacks(trainer: Any, *names: str) -> list[Any]:
    stock = importlib.import_module("lightning.pytorch.callbacks")
    kinds = tuple(getattr(stock, name) for name in names)
    return [each for each in trainer.callbacks if isinstance(each, kinds)]


def has_stopped_early(trainer: Any) -> bool:
    """Whether the loaded checkpoint was saved after `EarlyStopping` had said so."""
    return any(each.stopping_reason.value for each in stock_callbacks(trainer, "EarlyStopping"))


def end_again(trainer: Any) -> None:
    """Calls the hooks of a training's start and end, but none that would save."""
    loop, savers = trainer.fit_loop, stock_callbacks(trainer, "Checkpoint")
    if loop.max_batches:
        others = [each for each in trainer.callbacks if each not in savers]
        with mock.patch.object(trainer, "callbacks", others):
            type(loop).on_run_start(loop)
            type(loop).on_run_end(loop)
