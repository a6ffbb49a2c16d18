"""Times what a PyTorch job waits for its notes and saves, at a large cluster's delays.

Four ranks train a tiny model. Each operation on a file of the run's folder sleeps FILE_S, and each
round of the side channel ROUND_S. It prints rank 0's waits as one line of JSON. From the root:

    python -m bench.save_waits
"""

import json
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any

from replayaudit.group import background
from replayaudit.group.side_channel import SideChannel
from replayaudit.record.spool import Spool
from tests.support.hung_storage import HungStorage
from tests.support.ranks import on_ranks
from tests.torch.saving_jobs import Loop

FILE_S, ROUND_S, EVERY = 0.05, 0.15, 4


def measure(rank: int, coordinator: Any, root: Path) -> dict[str, Any]:
    loop, counts = Loop(rank, coordinator, root, "", ranks=4), Counter[str]()
    found: dict[str, list[Any]] = {"step": [], "save": [], "to its report": []}

    def wait(kind: str, seconds: float) -> None:
        where = "main" if threading.current_thread() is threading.main_thread() else "other"
        counts[f"{'save' if background.is_current() else where} {kind}"] += 1
        time.sleep(seconds)

    def since(then: tuple[float, Counter[str]], where: str) -> list[float]:
        more = counts - then[1]
        return [
            round(time.monotonic() - then[0], 2),
            more[f"{where} rounds"],
            more[f"{where} files"],
        ]

    class SlowStorage(HungStorage):
        def _held_up(self, _path: str) -> None:
            wait("files", FILE_S)

    name = "take_round" if hasattr(SideChannel, "take_round") else "all_reduce"
    real_round, real_report = getattr(SideChannel, name), Spool.report

    def take_round(*args: Any, **options: Any) -> Any:
        wait("rounds", ROUND_S)
        return real_round(*args, **options)

    def report(spool: Spool, mine: Any, *args: Any, **options: Any) -> None:
        if background.is_current():
            found["to its report"].append(since(saved, "save"))
        real_report(spool, mine, *args, **options)

    def between_steps(step: int) -> None:
        nonlocal began, saved
        found["step"].append(since(began, "main"))
        loop.await_save() if step % EVERY == 0 else None
        began = time.monotonic(), counts.copy()
        checkpoint_if_due(step)
        if step % EVERY == 0:
            found["save"].append(since(began, "main"))
            saved = time.monotonic(), counts.copy()
        began = time.monotonic(), counts.copy()

    began = saved = time.monotonic(), counts.copy()
    for done in loop.steps(3 * EVERY + 1, checkpoint_every=EVERY, embedded=False):
        if done == 0:
            SlowStorage(loop.folder).hang()
            setattr(SideChannel, name, take_round)
            Spool.report = report
            checkpoint_if_due = loop.audit._checkpoint_if_due
            loop.audit._checkpoint_if_due = between_steps
            loop.audit._stepper._parts.gradients._is_drawn = lambda step: step in (1, 7)
            began = time.monotonic(), counts.copy()
    steps = found.pop("step")
    return {"first step": steps[0], "sample": steps[6:8], "after a save": steps[8], **found}


if __name__ == "__main__":
    from bench.save_waits import measure as importable

    with tempfile.TemporaryDirectory() as folder:
        json.dump(on_ranks(4, importable, Path(folder))[0], sys.stdout)
    print(" (seconds, rounds, file operations)")
