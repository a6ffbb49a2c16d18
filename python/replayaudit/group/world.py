"""The workers of one job as one of them sees them, from when they form a group until it breaks."""

import contextlib
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Chip, Claim, Grade, Lineage, Point, Work
from replayaudit.group.roster import Roster
from replayaudit.group.side_channel import SideChannel
from replayaudit.group.tally import Tally
from replayaudit.job import Outcome, PeerLostError, Ranks
from replayaudit.record.folder import RunFolder
from replayaudit.record.spool import Spool

#: Told of events as they happen, with the kinds and fields that docs/standin.md lists.
Observer = Callable[[str, dict[str, Any]], None]


@dataclass(slots=True)
class World:
    group: Ranks
    side_channel: SideChannel
    tally: Tally
    roster: Roster
    spool: Spool
    folder: RunFolder
    observer: Observer
    #: The committed state. It is the same on every worker, like `named`.
    lineage: Lineage
    #: Serials of chips that were named before this group formed, or convicted since.
    named: set[str]
    #: The last step in which a hearing convicted anyone.
    conviction_step: int = 0
    #: The job's, where it has one. The run's folder keeps it with each attempt.
    data_order: str = ""

    @property
    def rank(self) -> int:
        return self.group.rank

    @property
    def chip(self) -> Chip:
        return self.roster.chips[self.rank]

    @property
    def step(self) -> int:
        """The step in progress."""
        return self.lineage.step + 1

    def notify(self, kind: str, **fields: Any) -> None:
        self.observer(kind, {"attempt": self.lineage.attempt, "step": self.step, **fields})

    def advance(self, state: str, grade: Grade, *evidence: bytes | int | str) -> None:
        """Commits the step in progress, which led to `state` and earned `grade`."""
        lineage = self.lineage
        if grade == Grade.tainted and lineage.grade != Grade.tainted:
            lineage.first_bad.CopyFrom(Point(attempt=lineage.attempt, step=self.step))
        lineage.digest = digest(lineage.digest, *evidence).hex()
        lineage.grade = min(lineage.grade, grade)
        lineage.state, lineage.step = state, self.step

    def leave(self) -> None:
        """Waits until the evidence is on its way and no peer needs this worker, and hangs up."""
        self.spool.drain()
        # A peer with a damaged tally may still be asking for ours, so part by the group alone.
        with contextlib.suppress(PeerLostError):
            self.group.gather(b"")
        self.side_channel.close()

    def note_replay_share(self, share: float) -> None:
        """A lineage that rests on samples is as weak as the thinnest of them."""
        lineage = self.lineage
        earlier = lineage.replay_share if lineage.step and lineage.grade == Grade.sampled else 1
        lineage.replay_share = min(earlier, share)

    def work(self, kind: Work.Kind, inputs: bytes, rank: int = 0, part: int = 0) -> Work:
        attempt, step = self.lineage.attempt, self.step
        return Work(
            attempt=attempt, step=step, kind=kind, rank=rank, part=part, inputs=inputs.hex()
        )

    def claim(self, work: Work, outcome: Outcome, replay: bool = False) -> Claim:
        return Claim(
            work=work,
            chip=self.chip,
            replay=replay,
            fingerprint=digest(outcome.fingerprint, outcome.checksum).hex(),
            result=f"{outcome.checksum:016x}",
            checks=outcome.checks,
        )
