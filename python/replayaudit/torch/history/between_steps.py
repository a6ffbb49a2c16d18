"""Notices that the script computes on the chip between two gradients. No replay repeats that."""

import sys
from pathlib import Path
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook
from torch.utils.hooks import RemovableHandle

from replayaudit.torch import internals
from replayaudit.torch.capture.overrides import Overrides
from replayaudit.torch.kernels.fingerprint import Fingerprint, local
from replayaudit.torch.screen.held import Held
from replayaudit.torch.state.training import State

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


class LateWrites:
    """Notices a change of the weights after the optimizer's step, where no replica votes on it."""

    def __init__(self, state: State, held: Held) -> None:
        self._state, self._held = state, held
        self._hook: RemovableHandle | None = None
        self._stepped: list[Fingerprint] = []

    def watch(self) -> None:
        """Call it as a gradient ends. Master weights are copied after the step, under checks."""
        if not (self._hook or self._state.ddps or self._state.has_masters()):
            self._hook = register_optimizer_step_post_hook(internals.StepWatcher(self._note))

    def end(self) -> list[Fingerprint]:
        """Returns the weights' fingerprints as the last optimizer left them, if one has stepped."""
        if self._hook:
            self._hook.remove()
        stepped, self._stepped, self._hook = self._stepped, [], None
        return stepped

    def _note(self, _: torch.optim.Optimizer) -> None:
        with internals.unwatched():
            self._stepped = list(self._held.peek(list(map(local, self._state.parameters.values()))))
