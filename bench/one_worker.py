"""What the audit's bookkeeping costs one worker of a very large job.

    .venv/bin/python bench/one_worker.py 4096 131072

Rank 0 is real, with a tiny model. The others are echoes of it: they greet as it does, add what it
adds, and say nothing in meetings. So no time is spent on the network, and the inquest, in which
no witness answers, goes through all of its rounds.
"""

import contextlib
import json
import resource
import sys
import tempfile
import time
import zlib
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from replayaudit import Chip, Settings, StoppedError
from replayaudit.exact import Audit
from replayaudit.group.side_channel import SideChannel
from replayaudit.standin.config import Config
from replayaudit.standin.injector import Injector
from replayaudit.standin.model import Model

CHIPS_A_HOST = 8
KEY = bytes(16)
counts: Counter[str] = Counter()


def chip_of(rank: int) -> Chip:
    host = f"host-{rank // CHIPS_A_HOST:05}"
    return Chip(host=host, name=f"{host}-gpu{rank % CHIPS_A_HOST}", serial=f"GPU-{rank:036}")


class Echoes:
    """A `replayaudit.Group`."""

    rank = 0

    def __init__(self, size: int) -> None:
        self.size = size

    def gather(self, item: bytes) -> list[bytes]:
        start_s, mine, items = time.process_time(), chip_of(0), []
        for chip in map(chip_of, range(self.size)):
            text = item[:-4].decode().replace(mine.name, chip.name).replace(mine.host, chip.host)
            greeting = text.replace(mine.serial, chip.serial).encode()
            items.append(greeting + zlib.crc32(greeting).to_bytes(4, "little"))
        counts["bytes gathered"] += sum(map(len, items))
        counts["ms"] -= 1000 * (time.process_time() - start_s)
        return items

    def tally(self, _phase, words):
        counts["tallies"] += 1
        return words * self.size

    def exchange(self, _step, gradient):
        return gradient.reshape(-1) * self.size


def silence(*_) -> bytes:
    counts["fetches"] += 1
    return b""


def measure(size: int, folder: Path) -> None:
    def now() -> dict[str, float]:
        peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
        return {"ms": 1000 * time.process_time(), "more MiB at peak": peak_mib}

    def close(phase: str) -> None:
        counts.update(now())
        figures = (f"{n:,.1f} {unit}".replace(".0 ", " ") for unit, n in counts.items() if n)
        print(f"{size:,} chips, {phase}:", ", ".join(figures))
        counts.clear()
        counts.subtract(now())

    SideChannel.fetch = silence
    (folder / "key").write_bytes(KEY)
    fault = {"chips": [chip_of(0).name], "output": "activation", "steps": [3]}
    (folder / "faults").write_text(json.dumps({"seed": 1, "corruptions": [fault]}))
    injector = Injector(folder / "faults", chip_of(0).name, chip_of(0).host, lambda **_: None)
    model = Model(Config(hosts=size, rows=1, micro_batches=1), KEY, injector)
    settings = Settings(run="echoes", folder=folder, spool=folder / "spool")
    audit = Audit(
        model, chip_of(0), settings, observer=lambda kind, _: kind == "attempt" and close("joining")
    )
    counts.subtract(now())
    audit.join(Echoes(size))
    close("a checkpoint")
    audit.step()
    close("the first step")
    audit.step()
    close("a sound step")
    with contextlib.suppress(StoppedError):
        audit.step()
        sys.exit("the fault went unnoticed")
    close("an inquest, its rescue checkpoint and parting")


if __name__ == "__main__":
    for chips in sys.argv[1:]:
        with tempfile.TemporaryDirectory() as scratch, ProcessPoolExecutor(1) as fresh:
            fresh.submit(measure, int(chips), Path(scratch)).result()
