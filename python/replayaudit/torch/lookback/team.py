"""The processes that replay one whole replica together, each as one of its ranks.

Under tensor, pipeline or expert parallelism a rank's step needs its partners' activations, which
are too large to log. So those collectives run for real. Without such parallelism a team is one
process. See journal/looking-back-in-teams.md.
"""

import contextlib
import json
import os
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path
from typing import Any

import torch.distributed as dist

from replayaudit.digest import digest
from replayaudit.torch.history.log_files import LogError

#: These tell one start of a launcher from all others.
_LAUNCH = "MASTER_ADDR", "MASTER_PORT", "TORCHELASTIC_RUN_ID", "TORCHELASTIC_RESTART_COUNT"
#: A partner may be compiling. The command ends replayers that hang long before this.
_PATIENCE = timedelta(hours=1)


class RanOtherwiseError(LogError):
    """The replayer got another result, in a way that says nothing against the logged chip."""


class UnmatchedError(LogError):
    """The replayer got another result, and the log does not show who erred, if anyone did."""


_ERRORS = LogError, UnmatchedError, RanOtherwiseError


class Team:
    """Neighbours by their launcher's numbering make a team, so it spans hosts as a replica did.

    `own_rank` and `launched` are this process's number and their count. `folder` is emptied
    before each start. All members make the same calls, in the same order.
    """

    def __init__(self, ranks: list[int], own_rank: int, launched: int, folder: Path) -> None:
        #: Why this process has no team, or "". It is then one by itself.
        self.problem = ""
        number, self.seat = divmod(own_rank, len(ranks))
        #: Whether it is only left over, beside others that have one.
        self.is_spare = 0 < launched // len(ranks) <= number and len(ranks) > 1
        if len(ranks) > 1 and launched // len(ranks) <= number:
            self.problem = (
                f"a replica of this job has {len(ranks)} ranks, so one launcher must start that "
                f"many replayers, with RANK and WORLD_SIZE set; it started {launched}"
            )
            ranks, self.seat = ranks[self.seat :][:1], 0
        #: The ranks that it poses as, by seat.
        self.ranks, self._rounds = ranks, 0
        self.store: Any = dist.HashStore()
        if len(ranks) > 1:
            name = digest(number, *(os.environ.get(each, "") for each in _LAUNCH)).hex()
            self.store = dist.FileStore(str(folder / f"team-{name}"))
            self.store.set_timeout(_PATIENCE)

    def gather(self, mine: Any) -> list[Any]:
        """Every member's value, by seat. It must suit JSON."""
        if len(self.ranks) == 1:
            return [mine]
        self._rounds += 1
        self.store.set(f"{self._rounds}/{self.seat}", json.dumps(mine))
        seats = range(len(self.ranks))
        return [json.loads(self.store.get(f"{self._rounds}/{seat}")) for seat in seats]

    @contextlib.contextmanager
    def agreeing(self) -> Iterator[None]:
        """A LogError within it on any member is raised on all."""
        found = 0, ""
        try:
            yield
        except LogError as error:
            found = (
                max(at for at, kind in enumerate(_ERRORS) if isinstance(error, kind)),
                str(error),
            )
        place, problem = max(self.gather(found))
        if problem:
            raise _ERRORS[place](problem)

    @contextlib.contextmanager
    def in_step(self) -> Iterator[None]:
        """Partners may be waiting in a collective, so a member that leaves a step must end."""
        try:
            yield
        except LogError as error:
            if len(self.ranks) > 1:
                raise RuntimeError(str(error)) from None
            raise
