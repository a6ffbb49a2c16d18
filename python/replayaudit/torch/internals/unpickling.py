"""Changes what `torch.load` may unpickle, and how `torch.save` writes, for one thread only.

PyTorch has one list of safe globals for the whole process. A checkpoint is read back while the
script runs, and the script's own loads must see that list as the script left it.
"""

import contextlib
import threading
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any

from torch import _weights_only_unpickler
from torch.utils.serialization import config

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


def without_crcs() -> contextlib.AbstractContextManager[object]:
    """Within it `torch.save` leaves out its CRCs, which take longer than writing.

    It does nothing in a PyTorch that has one such setting for all threads.
    """
    settings: Any = config
    entry = settings._config.get(name := "save.compute_crc32")
    is_the_threads = isinstance(getattr(entry, "user_override", None), ContextVar)
    return settings.patch(name, False) if is_the_threads else contextlib.nullcontext()


def _of_this_thread() -> Allowed:
    allowed: Allowed | None = getattr(_thread, "allowed", None)
    return _of_the_process() if allowed is None else allowed
