"""Audits trainers that compute in exact integer arithmetic. See docs/integration.md.

With no rounding error, a cheap check can verify every bit of every step, so such a job earns the
grade `clean` as it runs. The trainer implements `replayaudit.Job`, checks its own buffers with the
classes here, and lets `Audit` run its steps. To read the code:

1. check.py: the building blocks of a trainer's self-check. docs/integration.md has the method.
   kernels.py is their arithmetic, and key_guard.py protects their keys.
2. audit.py: the calls that a trainer makes. world.py gives new ranks the state.
3. stepping.py: one step, healthy or not. saving.py: a checkpoint.
4. disputes.py and replaying.py: the inquest, and its witnesses.
5. reopening.py: cases that a crash left open.
"""

from replayaudit.exact.audit import Audit
from replayaudit.exact.check import (
    ALL,
    Check,
    CheckBeforeOverwrite,
    Findings,
    Operand,
    Reader,
    Relation,
    RunningSketch,
    Sketch,
    checksum,
    draw_key,
    tiles,
)
from replayaudit.exact.kernels import (
    C_REQUANTISE,
    C_TILE,
    ENERGY,
    INSTRUCTION_SETS,
    MAX_OPERAND_SIDE,
    SKETCH,
    WRONG,
    Dots,
    Kernels,
    Key,
    Keyed,
    Pass,
    Projections,
    Reading,
    Requantise,
    instruction_set,
)
from replayaudit.exact.key_guard import KeyGuard

__all__ = [
    "ALL",
    "C_REQUANTISE",
    "C_TILE",
    "ENERGY",
    "INSTRUCTION_SETS",
    "MAX_OPERAND_SIDE",
    "SKETCH",
    "WRONG",
    "Audit",
    "Check",
    "CheckBeforeOverwrite",
    "Dots",
    "Findings",
    "Kernels",
    "Key",
    "KeyGuard",
    "Keyed",
    "Operand",
    "Pass",
    "Projections",
    "Reader",
    "Reading",
    "Relation",
    "Requantise",
    "RunningSketch",
    "Sketch",
    "checksum",
    "draw_key",
    "instruction_set",
    "tiles",
]
