"""Has `enable_jit_checkpoint` save between steps, so that its checkpoint can be certified.

`Trainer` saves in whichever hook follows SIGTERM. That is mostly within a step, and need not be the
same hook on all ranks.
"""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest import mock

from transformers.trainer_jit_checkpoint import JITCheckpointCallback
from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR

from replayaudit.torch.adapters.driven import Driven

_HOOKS = "on_step_begin", "on_pre_optimizer_step", "on_step_end", "on_epoch_end"


class Preemption:
    """Takes the place of the callback's hooks, for one call of `Trainer.train`."""

    def __init__(self, trainer: Any, audit: Driven) -> None:
        self._trainer, self._audit, self.has_saved = trainer, audit, False
        self._callbacks: list[Any] = [
            each
            for each in trainer.callback_handler.callbacks
            if isinstance(each, JITCheckpointCallback) and each.jit_manager
        ]

    @contextlib.contextmanager
    def deferring(self) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for each in self._callbacks:
                for name in _HOOKS:
                    stack.enter_context(mock.patch.object(each, name, lambda *_, **__: None))
            yield

    def save_if_signalled(self) -> None:
        """All ranks call it, once the last step has been logged, evaluated and saved as usual."""
        trainer = self._trainer
        signalled = any(each.jit_manager.is_checkpoint_requested for each in self._callbacks)
        if self._callbacks and self._audit.any_rank(signalled):
            self.has_saved = trainer.control.should_training_stop = True
            for each in self._callbacks:
                each.jit_manager.is_checkpoint_requested = False
            name = f"{PREFIX_CHECKPOINT_DIR}-{trainer.state.global_step}"
            if Path(trainer.args.output_dir, name).resolve() != self._audit.newest_good:
                trainer._save_checkpoint(trainer.model, None)
