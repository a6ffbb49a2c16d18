"""Audits a live training run. See docs/protocol.md, and docs/integration.md to adopt it."""

from replayaudit.evidence_pb2 import Chip, Claim, Lineage
from replayaudit.exact.audit import Audit
from replayaudit.folder import RunFolder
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
from replayaudit.settings import Settings
from replayaudit.steward import StoppedError

__all__ = [
    "Audit",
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
