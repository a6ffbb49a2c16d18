"""Runs a function as the ranks of a job, each in its own process."""

import multiprocessing
import os
import re
import time
import traceback
from multiprocessing.connection import wait
from unittest import SkipTest

import torch

from replayaudit.standin import gloo
from replayaudit.standin.local import free_address

PATIENCE_S = 180

# Forking from a process that has imported PyTorch saves seconds for each rank.
FORKSERVER = multiprocessing.get_context("forkserver")
FORKSERVER.set_forkserver_preload(["tests.support.warm"])


def on_ranks(count, function, *args):
    """Each rank calls `function(rank, coordinator, *args)`. Returns their results."""
    coordinator, deadline = free_address(), time.monotonic() + PATIENCE_S
    ranks, results = {}, {}
    try:
        for rank in range(count):
            mine, theirs = FORKSERVER.Pipe()
            call = theirs, function, rank, coordinator, *args
            ranks[mine] = FORKSERVER.Process(target=_answer, args=call)
            ranks[mine].start()
            theirs.close()
        while len(results) < count:
            ready = wait(ranks.keys() - results.keys(), deadline - time.monotonic())
            assert ready, "the job hangs"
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


def _answer(pipe, function, *args):
    try:
        pipe.send(("", function(*args)))
    except Exception:
        pipe.send((traceback.format_exc(), None))
    pipe.poll(PATIENCE_S)  # slower ranks may still need this one's sockets
