"""Forming a crew: who is here, and which state do we all go on from?"""

import json
from collections import Counter
from collections.abc import Sequence
from dataclasses import asdict, dataclass, replace
from pathlib import Path

from replayaudit.board import Board
from replayaudit.crew import Crew, Observer
from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Chip, Claim, Hearing, Lineage, Point
from replayaudit.folder import RunFolder
from replayaudit.job import Group, Job, PeerLostError
from replayaudit.roster import Roster
from replayaudit.settings import Settings
from replayaudit.spool import Spool
from replayaudit.tally import Tally

MAX_ANCESTORS = 64


@dataclass(slots=True)
class Greeting:
    """What a worker tells the others as the group forms."""

    host: str
    name: str
    serial: str
    board: tuple[str, int]
    #: (2 if it trained this state itself, 1 if it loaded it, 0 if it is new; attempt; step; the
    #: lineage's digest; the state's fingerprint), or None if its state is damaged.
    holds: tuple[int, int, int, str, str] | None
    named: list[str]
    #: A digest of the settings and the data order, which must be the same everywhere.
    plan: str


def form_crew(
    job: Job,
    group: Group,
    board: Board,
    spool: Spool,
    chip: Chip,
    settings: Settings,
    observer: Observer,
    lineage: Lineage,
    holds: tuple[int, int, int, str, str] | None = None,
    data: bytes = b"",
) -> tuple[Crew, list[Greeting]]:
    """`data` names the order of the data, where the job can tell it."""
    folder = RunFolder(settings.folder)
    key, shared = folder.key(), replace(settings, spool=Path(), service="", listen_host="")
    # Each host has heard the same from the service, or will; a few of them may speak for all.
    named = list(spool.feedback().named) if group.rank < 64 else []
    plan = digest(key, repr(shared), data).hex()
    mine = Greeting(chip.host, chip.name, chip.serial, board.address, holds, named, plan)
    everyone = _greet(group, mine)
    board.introduce(group.rank, [(each.board[0], each.board[1]) for each in everyone])
    crew = Crew(
        job=job,
        group=group,
        board=board,
        tally=Tally(group, board, digest(key, str(everyone[0].board))),
        roster=Roster([Chip(host=e.host, name=e.name, serial=e.serial) for e in everyone]),
        spool=spool,
        folder=folder,
        observer=observer,
        lineage=lineage,
        named={serial for each in everyone for serial in each.named},
    )
    return crew, everyone


def _greet(group: Group, mine: Greeting) -> list[Greeting]:
    greetings = group.gather(json.dumps(asdict(mine)).encode())
    everyone = [Greeting(**json.loads(raw)) for raw in greetings]
    if odd := [each.name for each in everyone if each.plan != everyone[0].plan]:
        raise ValueError(
            f"{odd[0]} and {everyone[0].name} differ in their audit settings, data or run folder; "
            "start all workers alike, with a folder that every host sees"
        )
    return everyone


def share_state(crew: Crew, greetings: Sequence[Greeting]) -> None:
    """Gives every worker the newest state that one of them holds.

    A state is committed only after all replicas have voted for it, so one intact copy is enough.
    """
    offers = Counter(tuple(each.holds) for each in greetings if each.holds)
    if not offers:
        raise ValueError("no worker holds an intact state; resume from a checkpoint")
    best = max(offers, key=lambda offer: (offer[:3], offers[offer]))
    if best[0] == 0 and offers[best] < len(greetings):
        raise ValueError("the workers do not start from the same state; give them the same seed")
    holders = [rank for rank, each in enumerate(greetings) if tuple(each.holds or ()) == best]

    crew.offer("state", crew.job.state())
    mine = crew.lineage.SerializeToString() if crew.rank == holders[0] else b""
    lineage = Lineage.FromString(crew.board.meet(mine))
    if crew.rank not in holders:
        crew.take(holders[crew.rank % len(holders)], "state", crew.job.state())
        if crew.job.adopt().hex() != lineage.state:
            raise PeerLostError("the state that a peer gave is not the one that was voted")
    crew.lineage = lineage
    crew.board.meet(b"")  # nobody changes a state that another is still reading


def begin_attempt(crew: Crew) -> None:
    """Starts a new attempt from the committed state, because its next step may run again."""
    number = str(crew.folder.new_attempt(crew.data_order)).encode() if crew.rank == 0 else b""
    attempt, lineage = int(crew.board.meet(number)), crew.lineage
    before = lineage.attempt or None
    if before:
        lineage.ancestors.append(Point(attempt=before, step=lineage.step))
        del lineage.ancestors[:-MAX_ANCESTORS]
    lineage.attempt = attempt
    crew.tell("attempt", from_attempt=before, from_step=lineage.step)


def data_has_changed(crew: Crew) -> bool:
    """Whether any attempt, from the one that reached this state on, had other data."""
    changed = crew.rank == 0 and crew.folder.data_orders(crew.lineage.attempt) - {crew.data_order}
    return bool(crew.board.meet(b"!" if changed else b""))


def open_claims(crew: Crew) -> list[Claim]:
    """Disputed claims that a crash left unheard."""
    mine = crew.folder.open_claims() if crew.rank == 0 else []
    return list(
        Hearing.FromString(crew.board.meet(Hearing(claims=mine).SerializeToString())).claims
    )
