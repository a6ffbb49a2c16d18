"""The audit for exact jobs, and the building blocks of their self-check. See docs/self-check.md."""

from replayaudit.exact.audit import Audit
from replayaudit.exact.check import (
    ALL,
    Check,
    CheckBeforeOverwrite,
    Operand,
    Reader,
    Relation,
    Sketch,
    checksum,
    draw_key,
    tiles,
)
from replayaudit.exact.kernels import (
    C_REQUANTISE,
    C_TILE,
    INSTRUCTION_SETS,
    MAX_OPERAND_SIDE,
    Kernels,
    Key,
    Keyed,
    Projections,
    Requantise,
    Requantised,
    instruction_set,
)
from replayaudit.exact.key_guard import KeyGuard

__all__ = [
    "ALL",
    "C_REQUANTISE",
    "C_TILE",
    "INSTRUCTION_SETS",
    "MAX_OPERAND_SIDE",
    "Audit",
    "Check",
    "CheckBeforeOverwrite",
    "Kernels",
    "Key",
    "KeyGuard",
    "Keyed",
    "Operand",
    "Projections",
    "Reader",
    "Relation",
    "Requantise",
    "Requantised",
    "Sketch",
    "checksum",
    "draw_key",
    "instruction_set",
    "tiles",
]
