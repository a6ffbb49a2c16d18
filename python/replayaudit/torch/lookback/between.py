"""Repeats what the chip computed around a step, as ../history/between_steps.py has logged it."""

import base64
from typing import Any

from replayaudit.torch.capture.call import Call
from replayaudit.torch.history import scores
from replayaudit.torch.history.between_steps import KEY, UNREPLAYED, Work
from replayaudit.torch.history.log_files import LogError
from replayaudit.torch.lookback.reading import AttemptLog
from replayaudit.torch.lookback.team import UnmatchedError

#: How many fields a packed `Work` has at least.
_FIELDS = 6


def check_work_around(
    log: AttemptLog, rank: int, step: int, set_up: set[int], only_reports: bool
) -> None:
    """Raises LogError unless another host gets all of it that training has used.

    `set_up` has the fingerprints of what the script has made here before its loop. With
    `only_reports`, the user has declared that no score steers training, if only since the job ran.
    """
    work = _logged(log, rank, step)
    if not set_up.issuperset(work.sources):
        work.add(Work(doubt="a tensor from before the audit began, which has other bits here"))
    twin = log.update(rank, step).get("twin")  # Without one, the update's replay has the norms.
    if work.norms and twin is not None and not {*work.norms} <= {*_logged(log, twin, step).norms}:
        work.add(Work(doubt=f"a norm of the gradients that rank {twin} did not get"))
    if work.twinned and twin is None:
        work.add(Work(doubt="values in `extra` of which `state_dict` gives only copies"))
    elif work.twinned and twin is not None and work.twinned != _logged(log, twin, step).twinned:
        work.add(Work(doubt=f"an average or the like in `extra`, which rank {twin} has otherwise"))
    if work.has_shared and rank:  # Scripts often have rank 0 decide for all.
        work.add(Work([], (first := _logged(log, 0, step)).doubt, first.has_read))
    if work.has_read and not only_reports:
        work.add(Work(doubt=f"a score or other value from {UNREPLAYED}. {scores.WAY_ON}"))
    if work.doubt:
        raise LogError(f"the step rests on {work.doubt}")
    for each in work.calls:
        _replay(each)


def _logged(log: AttemptLog, rank: int, step: int) -> Work:
    """What came before its gradient, and after it."""
    own = (each.get(KEY, ()) for each in (log.record(rank, step).details, log.update(rank, step)))
    lacking, late = Work(doubt="work between steps that the log lacks"), log.late(rank, step)
    work = Work()
    for packed in *own, *late:
        work.add(part := Work(*packed) if len(packed) >= _FIELDS else lacking)
        if part.is_open and not late:
            work.add(lacking)
    return work


def _replay(logged: Any) -> None:
    packed, result = logged
    try:
        call = Call.unpack(base64.b64decode(packed))
        is_alike = call.replay()[0] == result
    except (ValueError, RuntimeError) as error:
        what = f"an operator between steps that cannot be replayed: {error}"
        raise LogError(f"the step rests on {what}") from None
    if not is_alike:
        what = f"{call.operator.name} between steps, which gives other bits here"
        raise UnmatchedError(f"the step rests on {what}")
