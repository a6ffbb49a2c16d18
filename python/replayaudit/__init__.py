"""Audits a live training run. See docs/protocol.md, and docs/integration.md to adopt it."""

from replayaudit.evidence_pb2 import Chip, Claim, Lineage
from replayaudit.job import (
    Gradient,
    Group,
    Hop,
    Job,
    Outcome,
    PeerLostError,
    Relays,
    TracedGroup,
    Transfer,
    Update,
)
from replayaudit.manager import StoppedError
from replayaudit.record.folder import RunFolder
from replayaudit.settings import Settings

__all__ = [
    "Chip",
    "Claim",
    "Gradient",
    "Group",
    "Hop",
    "Job",
    "Lineage",
    "Outcome",
    "PeerLostError",
    "Relays",
    "RunFolder",
    "Settings",
    "StoppedError",
    "TracedGroup",
    "Transfer",
    "Update",
]
