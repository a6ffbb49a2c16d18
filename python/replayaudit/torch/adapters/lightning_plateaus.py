"""Makes up the step of `ReduceLROnPlateau` that Lightning takes after an epoch's checkpoint."""

import copy
from typing import Any

#: Under this key a checkpoint has `scores_due`.
KEY = "replayaudit_plateau_scores"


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
