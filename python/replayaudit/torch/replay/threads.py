"""Notes whether another thread of the script could have written to the state during an update.

Such a write looks just like a chip's one-off error, so that update's error then names nobody.
Nothing shows which thread wrote what, so any counts that is not known to leave the state alone.
"""

import contextlib
import threading
from collections.abc import Iterator

from replayaudit.torch import internals
from replayaudit.torch.replay.outside import LOGS

OTHER_THREAD = (
    "its update differs, but its thread {} was running, and a write by that looks the same. If it "
    "comes back on another host, look for it in the software"
)
#: The modules whose threads run none of the script's code that could reach the state.
_HARMLESS = (
    *("replayaudit.", "multiprocessing.queues.", "shutil.", *LOGS),
    *("torch._inductor.", "torch.utils.data."),
)


class OtherThreads:
    def __init__(self) -> None:
        #: The name of the first thread that could have written, or "".
        self.writer = ""

    @contextlib.contextmanager
    def noting(self) -> Iterator[None]:
        """Notes the threads that are running now, and those that start meanwhile."""
        real = threading.Thread.start

        def start(thread: threading.Thread) -> None:
            self._note(thread)
            real(thread)

        threading.Thread.start = start  # type: ignore[method-assign,assignment]
        for each in threading.enumerate():
            if each is not threading.current_thread():
                self._note(each)
        try:
            yield
        finally:
            if threading.Thread.start is start:  # A library may have put its own there since.
                threading.Thread.start = real  # type: ignore[method-assign]

    def _note(self, thread: threading.Thread) -> None:
        if not self.writer and not _is_harmless(thread):
            self.writer = thread.name or "without a name"


def _is_harmless(thread: threading.Thread) -> bool:
    """Goes by where the thread began."""
    if isinstance(thread, threading._DummyThread):  # One of native code, such as autograd's.
        return True
    target = getattr(thread, "_target", None)
    if target is None and type(thread) is threading.Thread:  # Its function has returned.
        return True
    home = getattr(target or type(thread), "__module__", "")
    return f"{home}.".startswith(_HARMLESS) or internals.is_compilers(thread)
