"""Finds out whether a framework only reports its evaluations, for ../history/scores.py.

Each function gives the packages that may then read a score, or none. It goes by exact classes,
since a subclass or a callback of the script's own could do anything with one.
"""

from typing import Any

_OF_TRAINER = {
    *("Trainer", "Seq2SeqTrainer", "DefaultFlowCallback", "JITCheckpointCallback"),
    *("PrinterCallback", "ProgressCallback", "NotebookProgressCallback"),
}
_TRAINERS_LOGGERS = "transformers.integrations.integration_utils"
_LIGHTNING = "lightning", "pytorch_lightning", "lightning_fabric", "lightning_utilities"
_OF_LIGHTNING = {
    *("Trainer", "ModelCheckpoint", "OnExceptionCheckpoint", "GradientAccumulationScheduler"),
    *("TQDMProgressBar", "RichProgressBar", "ModelSummary", "RichModelSummary", "Timer"),
    *("LearningRateMonitor", "DeviceStatsMonitor", "ThroughputMonitor"),
}


def of_trainer(trainer: Any) -> tuple[str, ...]:
    args, readers = trainer.args, (trainer, *trainer.callback_handler.callbacks)
    others = (each for each in readers if type(each).__module__ != _TRAINERS_LOGGERS)
    is_stock = all(_is_among(each, ("transformers",), _OF_TRAINER) for each in others)
    schedule = getattr(trainer.lr_scheduler, "scheduler", trainer.lr_scheduler)
    factors = (getattr(each, "func", each) for each in getattr(schedule, "lr_lambdas", ()))
    homes = {getattr(each, "__module__", "").partition(".")[0] for each in factors}
    is_stock &= homes | {_package_of(schedule)} <= {"transformers", "torch", "builtins"}
    is_stock &= not hasattr(schedule, "_schedulers")  # It may hold any.
    # The schedulers that go by a score need `metric_for_best_model` too.
    has_a_use = args.metric_for_best_model or args.load_best_model_at_end or trainer.compute_metrics
    return ("transformers", "accelerate") if is_stock and not has_a_use else ()


def of_lightning(trainer: Any) -> tuple[str, ...]:
    readers = trainer, *trainer.callbacks
    is_stock = all(_is_among(each, _LIGHTNING, _OF_LIGHTNING) for each in readers)
    is_stock &= all(_package_of(each) in _LIGHTNING for each in trainer.loggers)
    users = *trainer.callbacks, *trainer.lr_scheduler_configs
    has_a_use = any(getattr(each, "monitor", None) for each in users)
    return (*_LIGHTNING, "torchmetrics") if is_stock and not has_a_use else ()


def of_titan(trainer: Any) -> tuple[str, ...]:
    readers = trainer, trainer.metrics_processor, getattr(trainer, "validator", None) or trainer
    return ("torchtitan",) if all(_package_of(each) == "torchtitan" for each in readers) else ()


def _is_among(value: object, packages: tuple[str, ...], names: set[str]) -> bool:
    return _package_of(value) in packages and type(value).__name__ in names


def _package_of(value: object) -> str:
    return type(value).__module__.partition(".")[0]
