"""Counts what one rank asks of other ranks, the job's store and the shared storage.

Times on one machine say little about a large job, but counts do. None should grow faster than the
logarithm of the job, and the store and the storage have to serve the sum over all ranks.
"""

import builtins
import functools
import io
import os
import threading
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch.distributed as dist

from replayaudit.group.side_channel import SideChannel
from replayaudit.group.tally import Tally

#: Collectives are the job's own and the audit's. Each tally is also a round of the audit's tree.
NAMES = "collectives", "rounds", "tallies", "fetches", "store_calls", "file_operations"
_ON_PATHS = "open stat lstat mkdir listdir scandir rename replace link unlink rmdir utime statvfs"


def count_calls(shared: Path) -> Callable[[], dict[str, int]]:
    """Returns a function that gives the counts so far. Only files within `shared` count."""
    counts = Counter[str]()

    def is_shared(path: object = None, *_: object) -> bool:
        return isinstance(path, str | Path) and str(path).startswith(str(shared))

    def count(name: str, owner: Any, method: str, when: Any = lambda *_: True) -> None:
        @functools.wraps(plain := getattr(owner, method))
        def counting(*args: Any, **kwargs: Any) -> Any:
            counts[name] += when(*args)
            return plain(*args, **kwargs)

        setattr(owner, method, counting)

    def holds_up_training(*_: object) -> bool:
        return threading.current_thread() is threading.main_thread()

    # Several reductions may share a round. In earlier releases each had its own.
    a_round = "take_round" if hasattr(SideChannel, "take_round") else "all_reduce"
    count("rounds", SideChannel, a_round, holds_up_training)
    count("fetches", SideChannel, "fetch", holds_up_training)
    count("tallies", Tally, "take", holds_up_training)
    for method in "set", "get", "wait", "add", "check", "multi_set", "multi_get":
        count("store_calls", dist.Store, method)
    for owner, method in (io, "open"), (builtins, "open"), *((os, e) for e in _ON_PATHS.split()):
        count("file_operations", owner, method, is_shared)

    def so_far() -> dict[str, int]:
        groups = dist.distributed_c10d._world.pg_names
        return {**counts, "collectives": sum(g._get_sequence_number_for_group() for g in groups)}

    return so_far
