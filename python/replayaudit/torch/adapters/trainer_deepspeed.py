"""Audits Hugging Face's `Trainer` under DeepSpeed.

`Trainer` has the checkpoints, but the engine updates the weights from inside its training step. So
the steps are marked out as in deepspeed.py, and cannot be run again or repaired.
"""

import contextlib
from collections.abc import Callable, Collection, Iterator, Mapping
from pathlib import Path
from typing import Any
from unittest import mock

from torch import nn
from transformers import trainer_utils

from replayaudit.torch.adapters import deepspeed
from replayaudit.torch.adapters.deepspeed import AuditedEngine
from replayaudit.torch.adapters.trainer import AuditedTrainer
from replayaudit.torch.checkpoint.foreign import Framework, Pending
from replayaudit.torch.step_audit import StepAudit


class _Engine(AuditedEngine):
    """Its files are only a part of `Trainer`'s checkpoint."""

    wrapped = "forward", "step"

    def call(self, name: str, original: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        """The engine outlasts `train`, and its audit."""
        if id(self.audit) not in map(id, StepAudit.active):
            return original(*args, **kwargs)
        return super().call(name, original, *args, **kwargs)


class AuditedZeroTrainer(AuditedTrainer):
    compared_files = (*AuditedTrainer.compared_files, *AuditedEngine.compared_files, "latest")
    rescue = Framework.rescue  # ZeRO would save the gradients of the step in progress.
    _zero: _Engine

    @contextlib.contextmanager
    def wrapping(self) -> Iterator[None]:
        def adapt(engine: Any, options: dict[str, Any]) -> _Engine:
            self._zero = _Engine(engine, options)
            self._zero.audit = self.audit
            self.audit.refuse(self._zero.unsupported())
            return self._zero

        with super().wrapping(), mock.patch.object(deepspeed, "AuditedEngine", adapt):
            yield

    @property
    def other_modules(self) -> Collection[nn.Module]:  # type: ignore[override]
        return self._zero.other_modules if hasattr(self, "_zero") else ()

    def read(self, path: Path, rank: int) -> Mapping[str, Any]:
        found = super().read(path, rank)
        if (tag := (path / "latest").read_text()) != f"global_step{found['step']}":
            raise ValueError(f"its file `latest` names {tag}")
        return {**self._zero.read(path / tag, rank), **found}

    def remainder(self) -> Mapping[str, Any]:
        return {**self._zero.remainder(), **super().remainder()}

    def derived(self, name: str) -> bool:
        return self._zero.derived(name)

    def training_step(self, step: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        self._enter_step()
        return step(*args, **kwargs)

    def _leave_step(self) -> None:
        """The engine's `step` has ended it."""

    def _start_audit(self) -> None:
        self._zero.start()

    def _training_state(self) -> dict[str, Any]:
        trainer, listed = self._trainer, dict(self._zero.contents())
        if type(trainer.lr_scheduler).__name__ != "DeepSpeedSchedulerWrapper":
            listed["scheduler"] = trainer.lr_scheduler.state_dict()
        weights = self._whole_weights()
        return listed | {"model": self._as_saved(weights) if weights else {}}

    def _whole_weights(self) -> dict[str, Any] | None:
        """Those of the copy for `from_pretrained`, on rank 0, if `Trainer` saves one."""
        engine = self._trainer.deepspeed
        if not engine.zero_optimization_partition_weights():
            first = self._args.process_index == 0
            return self._trainer.accelerator.get_state_dict(engine) if first else None
        has_adapter = self._has_adapter()
        if not (has_adapter or engine.zero_gather_16bit_weights_on_model_save()):
            return None
        weights: dict[str, Any] | None = engine._zero3_consolidated_16bit_state_dict(has_adapter)
        return weights

    def _expect_the_rest(self, pending: Pending) -> None:
        self._zero.expect_the_rest(pending, with_frozen=not self._has_adapter())

    def _has_adapter(self) -> bool:
        """`Trainer` then leaves the frozen weights out."""
        return bool(trainer_utils._is_peft_model(self._trainer.model))  # type: ignore[no-untyped-call]
