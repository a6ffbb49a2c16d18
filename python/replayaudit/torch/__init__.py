"""The audit for PyTorch jobs. See docs/pytorch.md."""

from replayaudit.steward import StoppedError
from replayaudit.torch.audit import Audit
from replayaudit.torch.check.ordered import OrderedSums
from replayaudit.torch.preflight import SetupError

__all__ = ["Audit", "OrderedSums", "SetupError", "StoppedError"]
