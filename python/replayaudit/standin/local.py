"""Runs a whole job as threads of this process, over real sockets. For tests and campaigns."""

import json
import shutil
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from replayaudit.standin.config import Config
from replayaudit.standin.links import Address, loopback_address
from replayaudit.standin.worker import Host, Line, Worker


@dataclass(frozen=True)
class Record:
    codes: set[int]
    lines: list[Line]

    def of(self, kind: str) -> list[Line]:
        return [line for line in self.lines if line["kind"] == kind]


def free_address() -> Address:
    """A fresh loopback address, with a port below the range that the system assigns."""
    return loopback_address(), 7400


def discard(folder: Path) -> None:
    """Takes a folder away at once, though an agent may still be adding a note to it."""
    aside = Path(tempfile.mkdtemp(dir=folder.parent))
    folder.rename(aside / folder.name)
    shutil.rmtree(aside, ignore_errors=True)


def train(
    job: dict[str, Any],
    spools: Path,
    corruptions: Sequence[dict[str, Any]] = (),
    seed: int = 0,
    resume: Path | None = None,
    watch: Callable[[Line], None] = lambda _line: None,
    settle: bool = False,
) -> Record:
    """Runs a job to its end, and returns its exit codes and lines.

    `job` is a JOB.json, and `corruptions` is the injector's plan. Host h has its spool in
    `spools`/h.
    """
    folder = Path(job["folder"])
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "job.json").write_text(json.dumps({"max_steps_per_s": 1e6, **job}))
    config = Config.load(folder / "job.json")
    faults = folder / "faults.json"
    faults.write_text(json.dumps({"seed": seed, "corruptions": corruptions}))
    coordinator, lines = free_address(), []

    def output(line: Line) -> None:
        lines.append(line)
        watch(line)

    def chip(rank: int) -> int:
        slot, index = divmod(rank, config.workers_per_host)
        host = Host(
            name=f"h{slot}",
            slot=slot,
            coordinator=coordinator,
            spool=spools / f"h{slot}",
            resume=resume,
            faults=faults if corruptions else None,
            settle=settle,
        )
        return Worker(config, host, index, output).run()

    with ThreadPoolExecutor(config.chips) as pool:
        return Record(set(pool.map(chip, range(config.chips))), lines)
