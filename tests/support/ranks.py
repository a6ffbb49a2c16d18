"""Runs a function as the ranks of a job, each in its own process."""

import contextlib
import faulthandler
import multiprocessing
import os
import re
import signal
import sys
import time
import traceback
from multiprocessing.connection import wait
from unittest import SkipTest

import torch

from replayaudit.standin import gloo
from replayaudit.standin.local import free_address
from tests.support.patience import LOOK_S, Patience

PATIENCE_S = 180
#: Has a rank write its stacks. Nothing else uses it, and by default it is ignored.
STACKS = signal.SIGURG

# Forking from a process that has imported PyTorch saves seconds for each rank.
FORKSERVER = multiprocessing.get_context("forkserver")
FORKSERVER.set_forkserver_preload(["tests.support.warm"])


def on_ranks(count, function, *args):
    """Each rank calls `function(rank, coordinator, *args)`. Returns their results."""
    coordinator, ranks, results = free_address(), {}, {}
    try:
        for rank in range(count):
            mine, theirs = FORKSERVER.Pipe()
            call = theirs, function, rank, coordinator, *args
            ranks[mine] = FORKSERVER.Process(target=_answer, args=call)
            ranks[mine].start()
            theirs.close()
        patience = Patience(PATIENCE_S, ranks.values())
        while len(results) < count:
            while not (ready := wait(ranks.keys() - results.keys(), LOOK_S)):
                if not patience.lasts():
                    _show_stacks(ranks.values())
                    raise AssertionError("the job hangs")
            failure, results[ready[0]] = ready[0].recv()
            if torch.__version__ < "2.14" and re.search("upgrade PyTorch|SkipTest: ", failure):
                raise SkipTest(failure.splitlines()[-1])
            assert not failure, failure
        return [results[pipe] for pipe in ranks]
    finally:
        for process in ranks.values():
            process.kill()
            process.join()


def start_rank(rank, coordinator, root, ranks=3, host="h{rank}"):
    """Makes this process a rank that can be audited, on a host of its own that spools in `root`."""
    os.environ |= {"REPLAYAUDIT_HOST": host, "REPLAYAUDIT_SPOOL": f"{root}/spools"}
    torch.use_deterministic_algorithms(True)
    torch.set_num_threads(1)
    gloo.connect(coordinator, rank, ranks)


def _show_stacks(processes):
    for process in (each for each in processes if each.is_alive()):
        with contextlib.suppress(ProcessLookupError):
            os.kill(process.pid, STACKS)
        time.sleep(LOOK_S)  # They share one stderr.


def _answer(pipe, function, *args):
    faulthandler.register(STACKS, file=2)
    if warm := sys.modules.get("tests.support.warm"):  # A rank that was spawned has none.
        warm.keep_the_list_of_kernels()
    try:
        pipe.send(("", function(*args)))
    except Exception:
        pipe.send((traceback.format_exc(), None))
    pipe.poll(None)  # slower ranks may still need this one's sockets
