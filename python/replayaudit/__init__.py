"""Finds silent data corruption in a live training run, and names the chip that caused it.

A PyTorch job needs one class, `Audit`, which is `replayaudit.torch.Audit`. A trainer that works in
exact integer arithmetic implements `Job` and `Group`, and runs under `replayaudit.exact.Audit`.

Both follow the protocol of docs/protocol.md. In every step each rank checks its own arithmetic, and
all ranks sum a few numbers (the tally) to learn whether anyone's check failed. If one did, ranks on
other hosts replay the disputed work (an inquest) before the update is applied. The evidence goes to
a service, which names the faulty chip and certifies checkpoints.

To read the code, start with what both kinds of job share:

1. job.py and settings.py: what a trainer provides, and what it can choose.
2. group/: how ranks find each other, exchange messages and take the tally.
3. replay/: how disputed work is replayed and ruled on.
4. record/: what is written to disk, as evidence and as checkpoints.
5. manager.py: what happens around a step, such as stopping or saving a checkpoint. reporting.py
   tells the service.

Then read torch/ or exact/. standin/ is the test workload and its fault injector, and nothing else
imports it. doctor.py, embedded.py and launch.py help a job to start.
"""

from typing import TYPE_CHECKING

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

if TYPE_CHECKING:
    from replayaudit.torch import Audit as Audit

# `Audit` is left out, so that `from replayaudit import *` works without PyTorch.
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

if not TYPE_CHECKING:  # or a type checker would accept any misspelt name

    def __getattr__(name: str) -> type:
        """Imports `Audit` on first use, since PyTorch is optional and slow to import."""
        if name != "Audit":
            raise AttributeError(f"module 'replayaudit' has no attribute {name!r}")
        try:
            from replayaudit.torch import Audit
        except ModuleNotFoundError as error:
            if error.name != "torch":
                raise
            raise ImportError(
                "replayaudit.Audit needs PyTorch: run pip install 'replayaudit[torch]'. "
                "For a trainer in exact arithmetic, use replayaudit.exact.Audit"
            ) from error
        return Audit
