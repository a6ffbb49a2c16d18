"""Measures what a replayer pays to read a large job's replay log, on one machine.

    python bench/read_log.py write FOLDER --ranks 4096 --steps 96
    python bench/read_log.py read FOLDER --after 32

`write` has the real writers log a made-up job, whose records have the sizes of bench/scale's.
`read` asks of that log all that a replayer does for one task, and computes nothing. Each listing,
opening and read of a file takes `--delay` seconds.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import resource
import time
from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch

from replayaudit.digest import draw
from replayaudit.job import PRIME
from replayaudit.replayer_pb2 import ReplayOrder
from replayaudit.torch.capture.transcript import Outcome, term_of
from replayaudit.torch.history import log_files
from replayaudit.torch.history.between_steps import KEY, Work
from replayaudit.torch.history.log_files import STRETCH_STEPS, Frame
from replayaudit.torch.history.log_reader import Folder
from replayaudit.torch.history.log_writer import LogWriter
from replayaudit.torch.kernels import parcel
from replayaudit.torch.kernels.fingerprint import combine, fingerprints
from replayaudit.torch.lookback.between import check_work_around
from replayaudit.torch.lookback.reading import AttemptLog
from replayaudit.torch.lookback.updating import Updates
from replayaudit.torch.state.training import resolved

RUN_KEY, LAUNCH, SLICE_BYTES, DETAILS_BYTES, PER_HOST = b"key", "1-a", 8, 7600, 8


class Writer(LogWriter):
    """It works on the caller's thread."""

    def _add(self, work: Callable[[], None], steps: int, size_bytes: int) -> None:
        work()


def write_block(args: argparse.Namespace, first: int) -> None:
    block, writers = range(first, first + args.block_ranks), []
    for rank in block:
        heading = log_files.heading_of(
            chip={"host": f"h{rank // PER_HOST}"},
            places=[[0, 0, 1, rank, args.ranks]],
            layout="",
            width=4,
            setup={f"the setting {each}": f"{draw(each):x}" for each in range(70)},
        )
        who: Any = RUN_KEY, LAUNCH, rank, args.ranks, heading, 4, *[block][: len(block) - 1]
        writers.append(writer := Writer(args.folder / "replay-log", *who))
        writer.share = 1
        if rank != first:
            vars(writer)["_store"] = writers[0]._store
    digests = sum(draw(rank, 0) for rank in range(args.ranks)) % PRIME
    for step in range(1, args.steps + 1):
        noise = np.random.default_rng(step).integers(256, size=DETAILS_BYTES, dtype=np.uint8)
        outcome, batch, work = Outcome(step, 0, 0, [], {}), torch.from_numpy(noise), Work().packed()
        term = term_of(0, combine(resolved(fingerprints([batch]))), outcome)
        facts = {"outcome": outcome, "given": 1, "partners": [], "for replicas": [0], KEY: work}
        details = parcel.pack(json.dumps(facts | {"after sums": 0, "has sums": False}), [batch])
        for each in writers:
            packed = each.pack(step, [noise[:SLICE_BYTES]], SLICE_BYTES)
            frame = Frame(step, 0, term, term * args.ranks % PRIME, *[0] * 5)
            each.write(packed, frame, partial(bytes, details), 0)
        for rank, each in zip(block, writers, strict=True):
            update = {"twin": (rank + PER_HOST) % args.ranks, "by-products": [], KEY: work}
            frame = Frame(step, 0, draw(rank, 0), digests, *[0] * 5)
            each.write_update(frame, (), json.dumps(update).encode)
    for each in writers:
        each.close()


def write(args: argparse.Namespace) -> None:
    (args.folder / "logged").mkdir(parents=True)
    (args.folder / "key").write_bytes(RUN_KEY)
    chips = [{"host": f"h{rank // PER_HOST}", "serial": f"{rank}"} for rank in range(args.ranks)]
    note = {"logFolder": "replay-log", "launch": LAUNCH, "chips": chips}
    note |= {"blockRanks": args.block_ranks} if args.block_ranks > 1 else {}
    (args.folder / "logged/1.json").write_text(json.dumps(note))
    vars(os)["fdatasync"] = lambda _: None
    with multiprocessing.get_context("fork").Pool(3) as pool:
        pool.map(partial(write_block, args), range(0, args.ranks, args.block_ranks))


def slow_down(delay_s: float) -> list[int]:
    """Returns a list that gets the bytes of each file operation."""
    operations, names, opened = list[int](), Folder.names, Folder.opened

    def charged(result: Any, size_bytes: int = 0) -> Any:
        time.sleep(delay_s)
        operations.append(size_bytes)
        return result

    @contextlib.contextmanager
    def slowly_opened(*what: Any) -> Iterator[Callable[[int, int], bytes]]:
        with charged(opened(*what)) as read:
            yield lambda *where: charged(data := read(*where), len(data))

    slow = {"names": lambda *what: charged(names(*what)), "opened": slowly_opened}
    for name, method in slow.items():
        setattr(Folder, name, method)
    return operations


def read(args: argparse.Namespace) -> None:
    ranks = len(json.loads((args.folder / "logged/1.json").read_text())["chips"])
    order, rank = ReplayOrder(folder=str(args.folder), ranks=ranks), ranks // 2
    weights: Any = SimpleNamespace(layout="", slice_bytes=SLICE_BYTES, width=4, places=[0])
    operations, updates, seconds = slow_down(args.delay), Updates(), Counter[int]()
    began_s, cpu_s, log = time.monotonic(), time.process_time(), None
    for step in range(args.after + 1, args.after + STRETCH_STEPS + 1):
        log = log or AttemptLog(order, 1, args.folder)
        log.frames(step), log.chip(rank), log.replica_of(rank, step)
        log.shards(rank, step, weights), log.record(rank, step), log.check_after_sums(rank, step)
        log.record(next(log.controls(rank, step)), step)
        updates.check(log, rank, step)
        check_work_around(log, rank, step, set(), False)
        seconds[step] = round(1000 * (time.monotonic() - began_s)) - seconds.total()
    each_step = {
        "seconds": seconds.total() / 1000,
        "processor_s": time.process_time() - cpu_s,
        "file_operations": len(operations),
        "megabytes": sum(operations) / 1e6,
    }
    found = {name: round(value / STRETCH_STEPS, 3) for name, value in each_step.items()}
    peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024
    first_s = seconds[args.after + 1] / 1000
    print(json.dumps({"ranks": ranks, **found, "first_step_s": first_s, "peak_mib": peak_mib}))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("what", choices=["write", "read"])
    parser.add_argument("folder", type=Path)
    for name, default in {"ranks": 4096, "block-ranks": 64, "steps": 64, "after": 32}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--delay", type=float, default=0.013)
    args = parser.parse_args()
    write(args) if args.what == "write" else read(args)


if __name__ == "__main__":
    main()
