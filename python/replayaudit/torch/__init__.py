"""The audit for PyTorch jobs. See docs/pytorch.md, and docs/frameworks.md for frameworks."""

from replayaudit.manager import StoppedError
from replayaudit.torch.audit import Audit
from replayaudit.torch.check.ordered import OrderedSums
from replayaudit.torch.checkpoint.state import Variables
from replayaudit.torch.framework import Framework, FrameworkAudit
from replayaudit.torch.preflight import SetupError
from replayaudit.torch.step_audit import StepAudit

__all__ = [
    "Audit",
    "Framework",
    "FrameworkAudit",
    "OrderedSums",
    "SetupError",
    "StepAudit",
    "StoppedError",
    "Variables",
]
