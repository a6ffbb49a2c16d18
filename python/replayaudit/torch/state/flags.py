"""Saves and restores which weights are frozen, and which modules are in training mode.

Only what the loop has changed is saved. So the script of a later stage may set them otherwise.
"""

from collections.abc import Mapping, Sequence
from typing import Any

from torch import Tensor, nn


class Flags:
    """Make it before any checkpoint is loaded."""

    def __init__(
        self, modules: Sequence[tuple[str, nn.Module]], weights: Mapping[str, Tensor]
    ) -> None:
        self._modules, self._weights = modules, weights
        self._built_trains = self._first_trains = self._trains()
        #: As the loop began.
        self._first_modes = self._modes()
        self._has_loaded_modes = False
        self._loaded: dict[str, bool] = {}
        self._loaded_modes: dict[str, bool] = {}
        #: The last modes that `changes` gave, and those by prefix.
        self._named: tuple[list[bool], dict[str, bool]] = [], {}
        #: If set, these modes are saved in place of the present ones.
        self.modes_to_save: dict[str, bool] | None = None

    def begin_loop(self) -> None:
        self._first_trains, self._first_modes = self._trains(), self._modes()

    def changes(self) -> dict[str, Any]:
        """The part of a checkpoint's layout that `load` takes."""
        trains, modes = self._trains(), self._modes()
        changed = {}
        if self._loaded or trains != self._first_trains or trains != self._built_trains:
            rows = zip(self._weights, trains, self._first_trains, self._built_trains, strict=True)
            changed = {
                name: now
                for name, now, first, built in rows
                if now != first or (now and not built) or self._loaded.get(name) == now
            }
        # A script that finds its weights unfrozen may skip its own `train` or `eval`.
        is_moved = changed or self._has_loaded_modes or modes != self._first_modes
        by_prefix = self._by_prefix(modes) if is_moved else {}
        return {
            "unfrozen": [name for name, each in changed.items() if each],
            "frozen": [name for name, each in changed.items() if not each],
            "modes": by_prefix if self.modes_to_save is None else self.modes_to_save,
        }

    def load(self, layout: Mapping[str, Any]) -> None:
        self._loaded = dict.fromkeys(layout.get("unfrozen", ()), True)
        self._loaded |= dict.fromkeys(layout.get("frozen", ()), False)
        self._loaded_modes = layout.get("modes", {})
        self._has_loaded_modes = bool(self._loaded_modes)
        self.restore_weights()

    def take_only(self, which: str) -> None:
        """Undoes a part of `load`, unless `which` is "all".

        A script's next phase takes "none", as it has set the flags since that checkpoint. An
        earlier release took only the "unfrozen" weights, and the modes if there were any.
        """
        if which == "all":
            return
        unfrozen = (name for name, each in self._loaded.items() if each and which == "unfrozen")
        kept = dict.fromkeys(unfrozen, True)
        for (name, weight), trains in zip(self._weights.items(), self._built_trains, strict=True):
            weight.requires_grad_(kept.get(name, trains))
        self._loaded, self._loaded_modes = kept, self._loaded_modes if kept else {}
        self._has_loaded_modes = bool(self._loaded_modes)

    def restore_weights(self) -> list[str]:
        """Returns the names of those that it has changed."""
        other = [n for n, each in self._loaded.items() if self._weights[n].requires_grad != each]
        for name in other:
            self._weights[name].requires_grad_(self._loaded[name])
        return other

    def restore_modes(self) -> None:
        modes, self._loaded_modes = self._loaded_modes, {}
        for prefix, module in self._modules:
            module.training = modes.get(prefix, module.training)

    def _trains(self) -> list[bool]:
        return [each.requires_grad for each in self._weights.values()]

    def _modes(self) -> list[bool]:
        return [each.training for _, each in self._modules]

    def _by_prefix(self, modes: list[bool]) -> dict[str, bool]:
        """Leaves out a prefix whose modules differ, as a wrapper and its model may."""
        if modes != self._named[0]:
            both = {(prefix, mode) for (prefix, _), mode in zip(self._modules, modes, strict=True)}
            self._named = modes, {p: mode for p, mode in sorted(both) if (p, not mode) not in both}
        return self._named[1]
