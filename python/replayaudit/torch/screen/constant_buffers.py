"""Checks buffers that never change, such as a table of positions, if kernels take their pointers.

held.py cannot tell whether such a kernel wrote, and a gradient may well write a buffer. So a first
change that PyTorch has not counted is only a lead. It is damage if a rerun does not repeat it.
"""

from collections.abc import Mapping

import torch
from torch import Tensor

from replayaudit.torch import internals
from replayaudit.torch.kernels.fingerprint import Fingerprint
from replayaudit.torch.kernels.parcel import has_memory
from replayaudit.torch.screen.held import Held, Recheck


class ConstantBuffers:
    def __init__(self, held: Held) -> None:
        self._held = held
        #: The names of those that a gradient has changed.
        self._varying: set[str] = set()
        #: The others, each with its count of writes as the gradient began.
        self._watched: list[tuple[str, Tensor, int]] = []
        #: Their fingerprints before the gradient, and after it.
        self._then, self._now = list[Fingerprint](), list[Fingerprint]()

    def begin_gradient(self, buffers: Mapping[str, Tensor]) -> None:
        named = (pair for pair in buffers.items() if pair[0] not in self._varying)
        self._watched = [(n, t, internals.version_of(t)) for n, t in named if _can_watch(t)]
        self._then = self._held.hold([each for _, each, _ in self._watched])

    def end_gradient(self) -> list[list[Fingerprint]]:
        """Returns what must be resolved. Only those that have lost their flags are read."""
        watched = zip(self._watched, self._then, strict=True)
        # A script may have freed one.
        kept = [(each, then) for each, then in watched if has_memory(each[1])]
        self._watched, self._then = [each for each, _ in kept], [then for _, then in kept]
        self._varying.update(n for n, t, was in self._watched if internals.version_of(t) != was)
        self._now = self._held.hold([each for _, each, _ in self._watched])
        return [self._then, self._now]

    def take_leads(self) -> list[Recheck]:
        rows, self._watched = zip(self._watched, self._then, self._now, strict=True), []
        changed = (row for row in rows if row[1] != row[2] and row[0][0] not in self._varying)
        leads = [Recheck(t, [then, now], None, True, name) for (name, t, _), then, now in changed]
        self._varying.update(each.name for each in leads)
        return leads


def _can_watch(buffer: Tensor) -> bool:
    """Not if its memory is NumPy's too, which another thread may write."""
    is_usual = buffer.layout is torch.strided and not buffer.is_inference()
    return is_usual and has_memory(buffer) and buffer.untyped_storage().resizable()
