"""The self-check for floating point. See docs/screen.md."""

from replayaudit.torch.screen.mode import Screen
from replayaudit.torch.screen.report import DEFAULT_LEVEL, LEVELS, Finding, Level, Report

__all__ = ["DEFAULT_LEVEL", "LEVELS", "Finding", "Level", "Report", "Screen"]
