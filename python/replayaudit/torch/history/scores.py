"""Says whether a score is only reported. That is any value that Python reads from unreplayed work.

Nothing can follow a Python number, and a wrong one may show only in what the job then does not do,
such as cutting the rate. So a score steers training unless someone knows better: the user, by the
setting `evaluations_only_reported`, or an adapter that finds nothing but stock classes that report.
"""

import contextlib
import sys
from collections.abc import Callable, Collection, Iterable, Iterator
from types import FrameType

from replayaudit.environment import switch

SETTING, VARIABLE = "evaluations_only_reported", "REPLAYAUDIT_EVALUATIONS_ONLY_REPORTED"
WAY_ON = f"If no such value steers training, set {VARIABLE}=1"
_ON_THE_WAY = sys.stdlib_module_names | {"torch", "replayaudit"}

#: Each gives the packages whose reads end in a report. The last one counts.
_reporters: list[Callable[[], Collection[str]]] = []


def are_declared(options: dict[str, object]) -> bool:
    """Takes the audit's options."""
    return options.get(SETTING, switch(VARIABLE)) is True


@contextlib.contextmanager
def reported_by(packages: Callable[[], Collection[str]]) -> Iterator[None]:
    """For an adapter. `packages` is asked at each read, since callbacks may be added later."""
    _reporters.append(packages)
    try:
        yield
    finally:
        _reporters.remove(packages)


def is_only_reported(callers: Iterable[FrameType]) -> bool:
    """`callers` begin at the reader. Give none for a value that goes to other ranks."""
    packages = _reporters[-1]() if _reporters else ()
    if not packages:
        return False
    homes = (str(each.f_globals.get("__name__")).partition(".")[0] for each in callers)
    reader = next((each for each in homes if each not in _ON_THE_WAY), None)
    return reader is None or reader in packages
