"""Runs the commands that ask the service. A start begins them early, and all at once.

An early answer is given only for the very same command, only once, and only while it is fresh.
Otherwise the command is run anew, so a wrong guess of what will be asked costs only time.
"""

import contextlib
import os
import subprocess
import threading
import time
from concurrent.futures import Future

#: An answer that has lain for longer, as while a large checkpoint was loaded, is not used.
MAX_AGE_S = 10.0
#: The exit codes of a command that got an answer which was up to date.
_ANSWERED = 0, 1, 4

Answer = subprocess.CompletedProcess[str]

#: By the command and its credential: the answer, and when it came.
_begun: dict[tuple[str, ...], Future[tuple[Answer, float]]] = {}


def ask(command: list[str], limit_s: float, env: dict[str, str] | None = None) -> Answer:
    """Raises OSError and TimeoutExpired, as `subprocess.run` does."""
    if env is None and (early := _begun.pop(_key(command), None)):
        has_lain = early.done()
        answer, came_s = early.result()
        # The service may have come back since it was silent.
        is_of_use = answer.returncode in _ANSWERED or not has_lain
        if is_of_use and time.monotonic() - came_s <= MAX_AGE_S:
            return answer
    return subprocess.run(command, capture_output=True, text=True, timeout=limit_s, env=env)


def begin(command: list[str], limit_s: float) -> None:
    """Starts a command that will probably be given to `ask`, unless it has been begun."""
    if _key(command) in _begun:
        return
    outcome = Future[tuple[Answer, float]]()

    def collect(process: subprocess.Popen[str]) -> None:
        try:
            with process:
                try:
                    said = process.communicate(timeout=limit_s)
                finally:
                    process.kill()
            outcome.set_result((Answer(command, process.returncode, *said), time.monotonic()))
        except Exception as error:
            outcome.set_exception(error)

    with contextlib.suppress(OSError):  # `ask` will meet it again.
        # On the caller's thread, or a loader's worker that is being forked could get the pipes.
        pipe = subprocess.PIPE
        process = subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True)
        threading.Thread(target=collect, args=(process,), daemon=True).start()
        _begun[_key(command)] = outcome


def forget() -> None:
    """Drops the answers that nobody has asked for."""
    _begun.clear()


def _key(command: list[str]) -> tuple[str, ...]:
    return os.environ.get("REPLAYAUDIT_CREDENTIAL", ""), *command
