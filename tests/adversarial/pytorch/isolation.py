"""Runs a test's work in a process of its own.

That work changes PyTorch's global settings, forks ranks, and may crash or hang. None of it may
reach pytest's own process.
"""

import contextlib
import math
import multiprocessing
import os
import signal
import traceback

from tests.support.patience import LOOK_S, Patience
from tests.support.ranks import FORKSERVER

FORK = multiprocessing.get_context("fork")


def isolated(function, *args, patience_s=math.inf, context=FORKSERVER):
    """Returns `function(*args)`. With `context=FORK`, neither needs to be picklable."""
    mine, theirs = context.Pipe()
    process = context.Process(target=_answer, args=(theirs, function, args))
    process.start()
    theirs.close()
    try:
        patience = Patience(patience_s, [process])
        while not mine.poll(LOOK_S):
            assert patience.lasts(), "it hangs"
        failure, result = mine.recv()  # EOFError means that it crashed
        assert not failure, failure
        return result
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.kill()
        process.join()


def _answer(pipe, function, args):
    os.setpgid(0, 0)  # so that all that it starts is killed with it
    try:
        pipe.send(("", function(*args)))
    except Exception:
        pipe.send((traceback.format_exc(), None))
