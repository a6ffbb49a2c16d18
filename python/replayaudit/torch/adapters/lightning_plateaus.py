"""Makes up the validation, and the uses of its scores, that Lightning loses at a restart.

It skips the validation that follows a save in a batch's own hook, and after an epoch's last batch
also `EarlyStopping` and the ranking of checkpoints. It steps `ReduceLROnPlateau` after its saves,
does not save the scores, and skips the step at the end of any epoch that it restarts in.
"""

import contextlib
import copy
import functools
import importlib
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple
from unittest import mock

import torch

from replayaudit.torch.adapters.lightning_ending import stock_callbacks

#: Under this key a checkpoint has `scores_due`.
KEY = "replayaudit_plateau_scores"
#: And under this one `after_batch`. Only from such a checkpoint is a batch's end made up.
AFTER_BATCH = "replayaudit_plateau_batch"
#: And under this one `totals`.
TOTALS = "replayaudit_plateau_totals"


class Restart:
    """What a job that has `loaded` a checkpoint still owes its schedulers and callbacks."""

    def __init__(self, trainer: Any, loaded: Mapping[str, Any], may_end_batch: bool) -> None:
        self._trainer, self._due = trainer, loaded.get(KEY, {})
        self._scores = loaded.get(AFTER_BATCH, {}) if may_end_batch else {}
        self._totals = loaded.get(TOTALS, {}) if self._scores else {}
        self._epoch = loaded.get("epoch")
        batches = loaded["loops"]["fit_loop"]["epoch_loop.batch_progress"] if self._scores else {}
        #: Whether it was saved in a batch's own hook, and whether that was its epoch's last batch.
        self.is_in_batch = (
            bool(batches) and batches["total"]["completed"] != batches["total"]["ready"]
        )
        self.ends_epoch = bool(batches) and batches["is_last_batch"]
        #: Whether a step cannot be made up. If it `is_in_batch`, only `end_batch` shows that.
        self.lacks_a_score = None in self._due.values() and not self.is_in_batch

    @contextlib.contextmanager
    def adding_up(self) -> Iterator[None]:
        """Within it, the step of the restarted epoch also counts the batches before the restart."""
        trainer, results = self._trainer, self._trainer.fit_loop.epoch_loop._results
        update = results.update_metrics

        def going_on(key: str, *args: Any) -> None:
            metric = results[key]
            if (
                key in self._totals
                and trainer.current_epoch == self._epoch
                and not metric.update_count
            ):
                for name, rows in self._totals[key].items():
                    mine = rows[trainer.global_rank % len(rows)]
                    setattr(metric, name, mine.to(metric.device, copy=True))
            update(key, *args)

        loop = trainer.fit_loop.epoch_loop
        skipping = functools.partial(self._skip_if_unscored, loop._update_learning_rates)
        with contextlib.ExitStack() as stack:
            if self._totals:
                stack.enter_context(mock.patch.object(results, "update_metrics", going_on))
            if self._scores and not self.ends_epoch:
                stack.enter_context(mock.patch.object(loop, "_update_learning_rates", skipping))
            yield

    def before_loop(self) -> None:
        """Keeps Lightning from skipping the rest of the batch and its epoch."""
        if self.is_in_batch:
            self._trainer.fit_loop.epoch_loop.batch_progress.increment_completed()

    def begin_loop(self) -> None:
        trainer = self._trainer
        for index, score in self._due.items():
            if score is not None:
                scheduler = trainer.lr_scheduler_configs[index].scheduler
                trainer.lightning_module.lr_scheduler_step(scheduler, _tensor(score))
        self._give("step")
        if not self.ends_epoch:
            self._give("epoch")

    def end_batch(self) -> None:
        """Validates if that is due, and steps the schedulers, as an unbroken job has."""
        trainer, loop = self._trainer, self._trainer.fit_loop
        stop_restarting(loop)
        loop.epoch_loop.on_iteration_done()
        loop.epoch_loop.on_advance_end(loop._data_fetcher)
        if self.ends_epoch:  # The script's own hooks may count on having seen a batch.
            loop.epoch_progress.increment_processed()
            self._give("epoch")
            names = {trainer.lr_scheduler_configs[index].monitor for index in self._due}
            names |= {each.monitor for each in _stoppers(trainer) if each.strict}
            self.lacks_a_score = not names <= trainer.callback_metrics.keys()
            for each in stock_callbacks(trainer, "EarlyStopping", "ModelCheckpoint"):
                if each.monitor in trainer.callback_metrics:
                    each.on_train_epoch_end(trainer, trainer.lightning_module)
            if not self.lacks_a_score:
                loop.epoch_loop.update_lr_schedulers("epoch", update_plateau_schedulers=True)
            loop.epoch_progress.increment_completed()
            loop.on_iteration_done()
        self.is_in_batch = False

    def train(self) -> None:
        """Has Lightning take the step at the end of the epoch that the job goes on in."""
        if self._scores and not self.ends_epoch:
            self._trainer.fit_loop._restarting = False

    def _skip_if_unscored(self, update: Callable[..., None], interval: str, **how: bool) -> None:
        """Lightning would fail on a score that only an epoch before the restart has logged."""
        trainer = self._trainer
        plateaus = (each for each in trainer.lr_scheduler_configs if each.reduce_on_plateau)
        names = {each.monitor for each in plateaus if each.interval == "epoch"}
        is_ours = interval == "epoch" and trainer.current_epoch == self._epoch
        if not (
            is_ours and how["update_plateau_schedulers"] and names - trainer.callback_metrics.keys()
        ):
            update(interval, **how)

    def _give(self, interval: str) -> None:
        for name, score in self._scores.get(interval, {}).items():
            self._trainer.callback_metrics[name] = _tensor(score)


def stop_restarting(loop: Any) -> None:
    """The setter of the loop's own class would ignore the value."""
    importlib.import_module("lightning.pytorch.loops.loop")._Loop.restarting.fset(loop, False)


def after_batch(trainer: Any) -> dict[str, dict[str, float]]:
    """By interval and name, the scores that a restart needs and no validation will bring.

    It is empty if the job may have lost a use of one. All ranks call it.
    """
    loop = trainer.fit_loop.epoch_loop
    batches = loop.batch_progress.total
    if trainer.fit_loop.restarting or batches.processed != batches.ready:
        return {}
    found: dict[str, dict[str, float]] = {"epoch": {}}
    for each in _uses(trainer):
        scores, in_hook = found.setdefault(each.interval, {}), batches.completed != batches.ready
        if each.interval == "step":
            is_due = (in_hook or trainer.validating) and (loop.batch_idx + 1) % each.frequency == 0
        else:
            is_due = in_hook and loop.batch_progress.is_last_batch
            if not loop.batch_progress.is_last_batch:  # The epoch may have had its last validation.
                has_validated = loop.val_loop.batch_progress.total.completed > 0
                is_due = has_validated and not _is_logged_in_training(trainer, each.monitor)
            is_due = is_due and (trainer.current_epoch + 1) % each.frequency == 0
        if is_due and not (in_hook and _comes_later(trainer, each.monitor)):
            score = trainer.callback_metrics.get(each.monitor)
            score = score if each.interval == "step" else _after_validation(trainer, each.monitor)
            scores |= {} if score is None else {each.monitor: float(score)}
    return found


def totals(trainer: Any) -> dict[str, dict[str, torch.Tensor]]:
    """Within an epoch, each rank's running totals of the monitored scores. All ranks call it."""
    loop, found = trainer.fit_loop.epoch_loop, {}
    names = {each.monitor for each in _uses(trainer)}
    for key, each in () if loop.batch_progress.is_last_batch else loop._results.items():
        is_running = each.is_tensor and each.meta.on_epoch and not each.has_reset
        if is_running and names & {each.meta.name, each.meta.forked_name(False)}:
            rows = (trainer.strategy.all_gather(getattr(each, name)) for name in each._defaults)
            found[key] = dict(zip(each._defaults, (r.cpu().flatten() for r in rows), strict=True))
    return found


class _Use(NamedTuple):
    """What goes by a score, in the terms of a scheduler's configuration."""

    monitor: str
    interval: str = "epoch"
    frequency: int = 1


def _uses(trainer: Any) -> list[_Use]:
    plateaus = (each for each in trainer.lr_scheduler_configs if each.reduce_on_plateau)
    uses = [_Use(each.monitor, each.interval, each.frequency) for each in plateaus]
    return uses + [_Use(each.monitor) for each in _stoppers(trainer)]


def _stoppers(trainer: Any) -> list[Any]:
    """Those that look at an epoch's end. The others look as a validation ends."""
    return [e for e in stock_callbacks(trainer, "EarlyStopping") if e._check_on_train_epoch_end]


def _comes_later(trainer: Any, name: str) -> bool:
    """Whether training does not log that score, and a validation follows this batch."""
    loop = trainer.fit_loop
    validates = loop.epoch_loop._should_check_val_fx(loop._data_fetcher)
    return bool(validates) and not _is_logged_in_training(trainer, name)


def _is_logged_in_training(trainer: Any, name: str) -> bool:
    logged = (each.meta for each in trainer.fit_loop.epoch_loop._results.values())
    return any(
        name in (each.name, each.forked_name(True), each.forked_name(False)) for each in logged
    )


def _tensor(score: float) -> torch.Tensor:
    return torch.tensor(score, dtype=torch.float64)


def scores_due(trainer: Any) -> dict[int, float | None]:
    """What each scheduler, by its index, is still to get in this epoch. All ranks call it.

    None stands for a score that is not known yet.
    """
    loop = trainer.fit_loop
    batches, epochs = loop.epoch_loop.batch_progress, loop.epoch_progress.total
    if not batches.is_last_batch or epochs.completed == epochs.ready or loop.restarting:
        return {}
    monitors = {
        index: each.monitor
        for index, each in enumerate(trainer.lr_scheduler_configs)
        if each.reduce_on_plateau and each.interval == "epoch"
        if (trainer.current_epoch + 1) % each.frequency == 0
    }
    if batches.total.completed != batches.total.ready:  # The last batch's own hook is saving.
        return dict.fromkeys(monitors)
    if epochs.processed != epochs.ready:
        return {index: _after_validation(trainer, name) for index, name in monitors.items()}
    known = trainer.callback_metrics if monitors else {}
    return {index: float(known[name]) for index, name in monitors.items() if name in known}


def _after_validation(trainer: Any, name: str) -> float | None:
    """For what training averages, `callback_metrics` does not have this epoch's value yet."""
    for each in trainer.fit_loop.epoch_loop._results.values():
        if each.meta.on_epoch and name in (each.meta.name, each.meta.forked_name(False)):
            if each.has_reset:  # `on_train_epoch_end` has yet to log it.
                return None
            if each._computed is not None:
                return float(each._computed)
            stand_in = copy.copy(each)
            if each.is_tensor and each.meta.is_mean_reduction:  # Ranks add it up in place.
                stand_in.cumulated_batch_size = each.cumulated_batch_size.clone()
            return float(type(each).compute(stand_in))
    score = trainer.callback_metrics.get(name)
    return None if score is None else float(score)
