"""Notices that the script computes on the chip between two gradients. No replay repeats that."""

import sys
from pathlib import Path
from typing import Any

import torch

from replayaudit.torch.capture.overrides import Overrides

_TORCH, _AUDIT = f"{Path(torch.__file__).parent}/", f"{Path(__file__).parents[1]}/"
_ON_THE_WAY = _TORCH, __file__, f"{_AUDIT}capture/", f"{_AUDIT}internals/"


class BetweenSteps:
    """It sees only products, attention and convolutions, and so any pass of a model."""

    def __init__(self, overrides: Overrides) -> None:
        self._overrides, self._has_worked = overrides, False

    def watch(self) -> None:
        """Call it as a gradient ends."""
        self._has_worked, self._overrides.on_product = False, self._note

    def end(self) -> bool:
        """Call it as the next begins. Returns whether the script has computed since."""
        self._overrides.on_product = None
        return self._has_worked

    def _note(self) -> None:
        files = list[str]()
        frame: Any = sys._getframe()
        while frame := frame.f_back:
            files.append(frame.f_code.co_filename)
        caller = next((each for each in files if not each.startswith(_ON_THE_WAY)), "")
        if not (caller.startswith(_AUDIT) or f"{_TORCH}optim/optimizer.py" in files):
            self._has_worked, self._overrides.on_product = True, None
