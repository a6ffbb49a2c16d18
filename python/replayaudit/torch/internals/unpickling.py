"""Changes what `torch.load` may unpickle, for one thread only.

PyTorch has one list of safe globals for the whole process. A checkpoint is read back while the
script runs, and the script's own loads must see that list as the script left it.
"""

import contextlib
import threading
from collections.abc import Callable, Iterator
from typing import Any

from torch import _weights_only_unpickler

#: The globals that a script has allowed, by the names that a pickle has for them.
Allowed = dict[str, Any]

_unpickler: Any = _weights_only_unpickler
_of_the_process = _unpickler._get_user_allowed_globals
_thread = threading.local()


@contextlib.contextmanager
def allowing(change: Callable[[Allowed], Allowed]) -> Iterator[None]:
    """Within it, this thread's loads allow what `change` makes of the process's list."""
    _unpickler._get_user_allowed_globals = _of_this_thread
    _thread.allowed = change(_of_the_process())
    try:
        yield
    finally:
        _thread.allowed = None


def _of_this_thread() -> Allowed:
    allowed: Allowed | None = getattr(_thread, "allowed", None)
    return _of_the_process() if allowed is None else allowed
