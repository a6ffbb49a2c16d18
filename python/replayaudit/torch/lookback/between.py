"""Repeats what the chip computed around a step, as ../history/between_steps.py has logged it."""

import base64
import functools
import gc
from dataclasses import fields
from typing import Any

from replayaudit.torch.capture.call import Call
from replayaudit.torch.history.between_steps import KEY, Work
from replayaudit.torch.history.log_files import LogError
from replayaudit.torch.lookback.reading import AttemptLog

#: The schedulers to which a framework hands an evaluation's score.
_GO_BY_SCORES = "ReduceLROnPlateau", "GreedyLR"


def check_work_around(log: AttemptLog, rank: int, step: int, set_up: set[int]) -> None:
    """Raises LogError unless another host gets all of it that training has used.

    `set_up` has the fingerprints of what the script has made here before its loop.
    """
    work = _logged(log, rank, step)
    if not set_up.issuperset(work.sources):
        work.add(Work(doubt="a tensor from before the audit began, which has other bits here"))
    twin = log.update(rank, step).get("twin")  # Without one, the update's replay has the norms.
    if work.norms and twin is not None and not {*work.norms} <= {*_logged(log, twin, step).norms}:
        work.add(Work(doubt=f"a norm of the gradients that rank {twin} did not get"))
    if work.has_shared and rank:  # Scripts often have rank 0 decide for all.
        work.add(Work([], (first := _logged(log, 0, step)).doubt, first.has_read))
    if work.has_read and not work.doubt and _has_a_plateau_scheduler():
        work.doubt = "an evaluation that a scheduler may have gone by"
    if doubt := work.doubt or next(filter(None, map(_differing, work.calls)), ""):
        raise LogError(f"the step rests on {doubt}")


def _logged(log: AttemptLog, rank: int, step: int) -> Work:
    """What came before its gradient, and after it."""
    work = Work()
    for details in log.record(rank, step).details, log.update(rank, step):
        is_whole = len(packed := details.get(KEY, ())) == len(fields(Work))
        work.add(Work(*packed) if is_whole else Work([], "work between steps that the log lacks"))
    return work


def _differing(logged: Any) -> str:
    packed, result = logged
    try:
        call = Call.unpack(base64.b64decode(packed))
        is_alike = call.replay()[0] == result
    except (ValueError, RuntimeError) as error:
        return f"an operator between steps that cannot be replayed: {error}"
    return "" if is_alike else f"{call.operator.name} between steps, which gives other bits here"


@functools.cache
def _has_a_plateau_scheduler() -> bool:
    kinds = set(map(type, gc.get_objects()))
    return any(base.__name__ in _GO_BY_SCORES for each in kinds for base in each.__mro__)
