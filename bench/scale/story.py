"""The starts of the two runs that ranks.py compares, and what ends each."""

import argparse
from dataclasses import dataclass


@dataclass(frozen=True)
class Start:
    name: str
    audited: bool = True
    #: "step" or "save" if a host dies in one, "flip" if a chip errs, or "" if the run ends.
    fault: str = ""
    #: The step in which that happens, and the host's number.
    step: int = 0
    host: int = -1

    @property
    def loses_host(self) -> bool:
        return self.fault in ("step", "save")


def starts(options: argparse.Namespace) -> list[Start]:
    every, hosts = options.checkpoint_every, options.ranks // options.per_host
    return [
        Start("plain", audited=False),
        Start("plain restart", audited=False, fault="step", step=every + 3, host=1),
        Start("audited", fault="step", step=2 * every - 2, host=hosts - 1),
        Start("restart", fault="save", step=2 * every + 1, host=1),
        Start("restart to a flip", fault="flip", step=2 * every + 3, host=hosts // 2),
        Start("last restart"),
    ]


def last_step(options: argparse.Namespace) -> int:
    return int(3 * options.checkpoint_every - 1)


def host_of(options: argparse.Namespace, start: Start, rank: int) -> str:
    """A spare takes the place of each host that the audited run has lost or named."""
    number, story = rank // options.per_host, starts(options)
    gone = (each.host for each in story[: story.index(start)] if each.audited)
    return f"spare{number}" if number in gone else f"h{number}"
