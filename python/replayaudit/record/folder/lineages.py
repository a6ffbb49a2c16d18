"""Questions about lineages and launches that need no storage."""

from collections.abc import Iterable

from replayaudit.evidence_pb2 import (
    Launch,
    Lineage,
    Origin,
    Point,
)

#: The service takes no launch with more.
MAX_ORIGINS = 32
CHIP_ID_BYTES = 16


def led_to(earlier: Point | Lineage, job: Lineage) -> bool:
    """Whether a job's state descends from that of an attempt and step, as far as it remembers."""
    ancestor = any(a.attempt == earlier.attempt and earlier.step <= a.step for a in job.ancestors)
    return ancestor or earlier.attempt == job.attempt


def attempts_of(lineage: Lineage) -> set[int]:
    listed = (ancestor.attempt for ancestor in lineage.ancestors)
    return {lineage.attempt, lineage.first_attempt or lineage.attempt, *listed}


def origins_in(launch: Launch) -> list[Origin]:
    return [each for each in (launch.origin, *launch.further_origins) if each.run]


def add_origins(launch: Launch, origins: Iterable[Origin]) -> None:
    for each in origins:
        if each.run and each not in (known := origins_in(launch)) and len(known) < MAX_ORIGINS:
            (launch.further_origins.add() if known else launch.origin).CopyFrom(each)


def split_ids(ids: bytes) -> set[bytes]:
    return {ids[at : at + CHIP_ID_BYTES] for at in range(0, len(ids), CHIP_ID_BYTES)}
