"""Repeats a rank's updates from their tapes (update_tape.py), on another chip.

It carries the rank's state from step to step, and takes it from the rank only where a stretch
begins. That copy must have the fingerprints that the step before left, so that step answers for it.
"""

from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, UntypedStorage

from replayaudit.torch import internals
from replayaudit.torch.capture.call import operator_named
from replayaudit.torch.kernels import parcel
from replayaudit.torch.kernels.fingerprint import (
    Fingerprint,
    bytes_of,
    combine,
    fingerprints,
    resolve,
    tensors_in,
)

#: Ends the doubt of a replay that ran, and got another result.
EITHER = "its chip erred there, or the script changes that out of the audit's sight"


class Verdict(NamedTuple):
    #: The fingerprint of the whole state that the tape says that its update left.
    digest: int
    #: Why that is not known to be right, or "".
    doubt: str
    #: Which of the tape's "others" have gone into it.
    others: list[int]


class _DoubtError(Exception):
    """Says why an update is not known to be right."""


class TapePlayer:
    def __init__(self, rank: int) -> None:
        self._rank = rank
        #: The last step that was played, and why the state that it left is in doubt.
        self.step, self._doubt = 0, ""
        self._last: _Playing | None = None

    def play(self, step: int, tape: dict[str, Any], values: bytearray) -> Verdict:
        """`values` are all that the tape has apart: any state, and then what the update read."""
        others, is_whole = list[int](), tape.get("is whole")
        if is_whole:
            self._last, self._doubt = None, ""
        try:
            if "entries" not in tape:
                raise _DoubtError(f"cannot be replayed: {tape.get('problem', 'it has no tape')}")
            if not (is_whole or self.step == step - 1):
                raise _DoubtError("cannot be replayed, since the one before it was not")
            if not self._doubt:
                with internals.unwatched(), torch.no_grad():
                    last, self._last = self._last, _Playing(tape, values)
                    others = self._last.play(last)
        except Exception as error:  # A tape can be wrong in any way, as the chip in doubt made it.
            why = error if isinstance(error, _DoubtError) else f"cannot be replayed: {error!r}"
            self._last, self._doubt = None, f"rank {self._rank}'s update in step {step} {why}"
        self.step = step
        return Verdict(tape.get("digest", 0), self._doubt, others)


class _Playing:
    """One tape's tensors, by their numbers."""

    def __init__(self, tape: dict[str, Any], values: bytearray) -> None:
        self._tape, self._at = tape, 0
        self._values = torch.from_numpy(np.frombuffer(values, np.uint8))
        self._storages, self._views = dict[int, UntypedStorage](), dict[int, Tensor]()
        self._blanks: dict[tuple[str, torch.device], Tensor] = {}
        #: By storage: which of the tape's "others" have gone into it.
        self._behind: dict[int, set[int]] = {}
        self._sent: list[Fingerprint] = []

    def play(self, last: "_Playing | None") -> list[int]:
        """Returns the "others" behind its results. Raises _DoubtError."""
        tape = self._tape
        before = self._take_over(last) if last else self._load()
        players: dict[str, Callable[..., None]] = {"give": self._give, "other": self._give_other}
        players |= {"call": self._call, "read": self._read, "send": self._send}
        for kind, *rest in tape["entries"]:
            players[kind](*rest)
        results = {name: self[view] for name, view in tape["results"].items()}
        resolve(before, self._sent, got := fingerprints(list(results.values())))
        claimed = dict(tape["left"])
        if combine(list(claimed.values())[: tape["state"]]) != tape["digest"]:
            raise _DoubtError("is not what the ranks tallied")
        if not last and combine(before) != tape["before"]:
            raise _DoubtError(f"began with another state than the step before left: {EITHER}")
        if self._sent != tape["sent"]:
            raise _DoubtError(f"sent other values than its replay: {EITHER}")
        for name in (n for n, each in zip(results, got, strict=True) if each != claimed[n]):
            raise _DoubtError(f"left another {name} than its replay: {EITHER}")
        self._forget_all_but(list(tape["results"].values()))
        return sorted(self._behind_views(list(tape["results"].values())))

    def __getitem__(self, view: int) -> Tensor:
        if view not in self._views:
            number, dtype, *layout = self._tape["views"][view]
            key = dtype, (storage := self._storage(number)).device
            if key not in self._blanks:
                kind = parcel.decode({"torch": dtype})
                self._blanks[key] = torch.empty(0, dtype=kind, device=storage.device)
            self._views[view] = self._blanks[key].new(0).set_(storage, *layout)
        return self._views[view]

    def _load(self) -> list[Fingerprint]:
        own = [self[view] for view in self._tape["own"].values()]
        for each in filter(Tensor.numel, own):
            each.copy_(self._next(each.nbytes).clone().view(each.dtype).view(each.shape))
        return fingerprints(own)

    def _take_over(self, last: "_Playing") -> list[Fingerprint]:
        """State that is laid out as before stays where it is."""
        tape, was, own = self._tape, last._tape, self._tape["own"]
        count = max(own.values(), default=-1) + 1
        if own.items() <= was["results"].items() and tape["views"][:count] == was["views"][:count]:
            self._views = {view: last[view] for view in own.values()}
            self._storages = {n: last._storages[n] for n, *_ in tape["views"][:count]}
        else:
            for name, view in own.items():
                self[view].copy_(last[was["results"][name]])
        return []

    def _forget_all_but(self, views: list[int]) -> None:
        self._views = {view: self[view] for view in views}
        self._storages = {n: self._storages[n] for n in (self._tape["views"][v][0] for v in views)}
        self._values = self._values.new_empty(0)

    def _next(self, size_bytes: int) -> Tensor:
        self._at += size_bytes
        return self._values[self._at - size_bytes : self._at]

    def _storage(self, number: int) -> UntypedStorage:
        if number not in self._storages:
            device, size_bytes = self._tape["storages"][number]
            zeros = torch.zeros(size_bytes, dtype=torch.uint8, device=device)
            self._storages[number] = zeros.untyped_storage()
        return self._storages[number]

    def _give(self, places: list[Any]) -> None:
        for number, start, stop in places:
            bytes_of(self._storage(number), start, stop).copy_(self._next(stop - start))

    def _give_other(self, number: int, start: int, stop: int, place: int) -> None:
        values = torch.frombuffer(bytearray.fromhex(self._tape["others"][place]), dtype=torch.uint8)
        bytes_of(self._storage(number), start, stop).copy_(values)
        self._behind.setdefault(number, set()).add(place)

    def _call(
        self,
        name: str,
        args: list[Any],
        keys: list[str],
        named: list[Any],
        made: list[int | None],
        written: list[Any],
    ) -> None:
        given, values = self._decoded(args), self._decoded(named)
        result = operator_named(name).run(*given, **dict(zip(keys, values, strict=True)))
        for number, each in zip(made, tensors_in(result), strict=True):
            if number is not None:
                self._storages[number] = each.untyped_storage()
        if "out" in keys:  # It may have been resized.
            for view in _views_in(named):
                self._views.pop(view, None)
        if self._behind:
            targets = (self._tape["views"][view][0] for view in _views_in(written))
            self._spread(list(_views_in([args, named])), [*made, *targets])

    def _decoded(self, value: Any) -> Any:
        if type(value) is list:
            return [self[v["tensor"]] if _is_a_place(v) else self._decoded(v) for v in value]
        return parcel.decode(value) if type(value) is dict else value

    def _read(self, view: int, value: str) -> None:
        if repr(self[view].item()) != value:
            raise _DoubtError(f"read another number than its replay: {EITHER}")

    def _send(self, views: list[int], received: list[int]) -> None:
        self._sent += fingerprints([self[each] for each in views])
        self._spread(views, received)

    def _spread(self, views: list[int], targets: list[Any]) -> None:
        if behind := self._behind_views(views):
            for number in (each for each in targets if each is not None):
                self._behind.setdefault(number, set()).update(behind)

    def _behind_views(self, views: list[int]) -> set[int]:
        numbers = (self._tape["views"][each][0] for each in views if self._behind)
        return set[int]().union(*(self._behind.get(each, ()) for each in numbers))


def _is_a_place(value: Any) -> bool:
    return type(value) is dict and "tensor" in value


def _views_in(value: Any) -> Iterator[int]:
    if isinstance(value, list):
        for each in value:
            yield from _views_in(each)
    elif _is_a_place(value):
        yield value["tensor"]
