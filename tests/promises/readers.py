"""Reads PyTorch checkpoints in processes of their own.

A read gives up the interpreter's lock thousands of times. Among the check's hundreds of threads
it waits for that lock each time, and so takes seconds.
"""

import contextlib
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from functools import cache

from tests.promises import torch_job


@cache
def pool():
    """The first call forks the readers, so make it before any thread is started."""
    readers = ProcessPoolExecutor(2, multiprocessing.get_context("fork"))
    readers.submit(int).result()
    return readers


def digest(path):
    """None if the checkpoint's files cannot be read."""
    return pool().submit(_digest, path).result()


def _digest(path):
    with contextlib.suppress(OSError, torch_job.dcp.CheckpointException):
        return torch_job.digest_of_files(path)
