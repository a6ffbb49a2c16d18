"""The small values that an update makes of gradients and state, and hands on, such as a norm.

Equal states show nothing of those. A script may sum a wrong norm over ranks and set the rate by it,
and all replicas then go wrong alike. So a rank's twin must have got the same values. Each goes by a
hash of how it was made, since one rank may compute more than the other, as for a log.
"""

from collections.abc import Iterable, Sequence
from typing import Any
from weakref import ref

import torch
from torch import Tensor, UntypedStorage

from replayaudit.digest import draw
from replayaudit.torch import internals
from replayaudit.torch.capture.call import Call
from replayaudit.torch.kernels.fingerprint import Fingerprint, bytes_of, fingerprints, tensors_in
from replayaudit.torch.kernels.operator import number_for

_SMALL_BYTES = 1 << 12

Storage = ref[UntypedStorage]


def storages(tensors: Iterable[Tensor]) -> list[Storage]:
    """Once a storage is freed, its reference equals no other."""
    parts = internals.locals_of(tensors)
    return [ref(each.untyped_storage()) for each in parts if each.layout is torch.strided]


class ByProducts:
    """`lasting` has the gradients and the state, in an order that the twin has too."""

    def __init__(self, lasting: Sequence[Storage]) -> None:
        self._lasting = {each: place for place, each in enumerate(lasting)}
        #: How each was made that follows from nothing else.
        self._made: dict[Storage, int] = {}
        self._hashes, self.fingerprints = dict[int, None](), list[Fingerprint]()

    def before(self, call: Call) -> int | None:
        """Returns what `after` needs."""
        given = storages(call.tensors())
        how = self._how(call.operator.name, given, [*call.args, *call.kwargs.values()])
        if call.operator.func is internals.item or (how is None and call.operator.computes):
            self.hand_on(given)
        return how

    def after(self, how: int | None, made: Sequence[Tensor]) -> None:
        for place, each in enumerate(storages(made)):
            if how is None or each in self._lasting:
                self._made.pop(each, None)
            else:
                self._made[each] = draw(how, place)

    def note_collective(self, sent: Sequence[Tensor], received: Sequence[Tensor]) -> None:
        """What arrives is not followed, since it may be read before it is there."""
        self.hand_on(storages(sent))
        self.after(None, received)

    def hand_on(self, some: Iterable[Storage] | None = None) -> None:
        """Takes the fingerprints of these, by default of all that the script still has."""
        values = []
        for each in self._made if some is None else some:
            how, storage = self._made.get(each), each()
            is_small = storage is not None and 0 < storage.nbytes() <= _SMALL_BYTES
            if storage is not None and is_small and how is not None and how not in self._hashes:
                self._hashes[how] = None
                with internals.unwatched():
                    values.append(bytes_of(storage, 0, storage.nbytes()))
        self.fingerprints += fingerprints(values)

    def listed(self) -> list[tuple[int, int]]:
        """Resolve `fingerprints` first."""
        return list(zip(self._hashes, map(int, self.fingerprints), strict=True))

    def _how(self, name: str, given: list[Storage], arguments: list[Any]) -> int | None:
        parts = [self._made.get(each, self._lasting.get(each)) for each in given]
        if not parts or None in parts:
            return None
        numbers = (each for each in arguments if isinstance(each, int | float))
        offsets = (each.storage_offset() for each in tensors_in(arguments))
        return draw(number_for(name), repr([*parts, *numbers, *offsets]))
