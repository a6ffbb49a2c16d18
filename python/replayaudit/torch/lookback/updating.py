"""Repeats one rank's updates from their tapes (../history/update_tape.py), or finds their twins.

It carries the rank's state from step to step, and takes it from the log only where a stretch
begins. That copy must have the fingerprints that the step before left, so that step answers for it.
"""

import itertools
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import torch
from torch import Tensor, UntypedStorage

from replayaudit.torch import internals
from replayaudit.torch.capture.call import operator_named
from replayaudit.torch.history.log_files import LogError
from replayaudit.torch.kernels import parcel
from replayaudit.torch.kernels.fingerprint import bytes_of, combine, fingerprints, tensors_in
from replayaudit.torch.lookback.reading import AttemptLog
from replayaudit.torch.state.training import resolved

#: How many other hosts' tapes are searched for a value from outside the update.
_WITNESSES = 2
_EITHER = "its chip erred there, or the script changes that out of the audit's sight"

#: A value from outside the update: how many came before it, and its bytes.
_Other = tuple[int, bytes]


class _DoubtError(Exception):
    """Says why an update is not known to be right."""


class Updates:
    """It is quickest for one rank's steps in order."""

    def __init__(self) -> None:
        self._of: tuple[AttemptLog, int] | None = None
        #: The last step that was played, the state that it left, and why that is in doubt.
        self._step, self._state, self._doubt = 0, dict[str, Tensor](), ""

    def check(self, log: AttemptLog, rank: int, step: int) -> None:
        """Raises LogError unless another host gets all that the chip's update left in that step."""
        if self._of != (log, rank):
            self._log, self._rank = self._of = log, rank
            self._step = 0
        details = log.update(rank, step)
        if "twin" in details:
            twin = details["twin"]
            is_alike = log.update(twin, step)["digest"] == details["digest"]
            if not is_alike or log.chip(twin).host == log.chip(rank).host:
                raise LogError(f"ranks {rank} and {twin} made other updates in step {step}")
            return
        tapes = [details]
        while not (tapes[-1].get("is whole", True) or step - len(tapes) == self._step > 0):
            tapes.append(log.update(rank, step - len(tapes)))
        for each, tape in enumerate(reversed(tapes), step - len(tapes) + 1):
            self._advance(each, tape)
        if self._doubt:
            raise LogError(self._doubt)

    def _advance(self, step: int, tape: dict[str, Any]) -> None:
        if tape.get("is whole"):
            self._state, self._doubt = {}, ""
        self._step = 0
        try:
            if "entries" not in tape:
                raise _DoubtError(f"cannot be replayed: {tape.get('problem', 'it has no tape')}")
            if not self._doubt:
                with internals.unwatched(), torch.no_grad():
                    self._play(step, tape)
        except LogError:
            raise
        except _DoubtError as error:
            self._doubt = f"rank {self._rank}'s update in step {step} {error}"
        except Exception as error:  # A tape can be wrong in any way, as the chip in doubt made it.
            self._doubt = f"rank {self._rank}'s update in step {step} cannot be replayed: {error!r}"
        self._step = step

    def _play(self, step: int, tape: dict[str, Any]) -> None:
        player = _Player(tape, self._log.update_values(self._rank, step), self._state)
        self._state = player.play()
        if not player.unvouched:
            return
        log, host = self._log, self._log.chip(self._rank).host
        others = [r for r in log.peers_of(self._rank) if log.chip(r).host != host]
        for other in (others or [r for r in log.ranks if log.chip(r).host != host])[:_WITNESSES]:
            if "entries" in (theirs := log.update(other, step)):
                player.unvouched -= {*enumerate(_others_in(theirs, log.update_values(other, step)))}
        if player.unvouched:
            raise _DoubtError("used a tensor from outside it, which no other host had")


class _Player:
    """Plays one tape, from the `state` before it. Raises _DoubtError."""

    def __init__(self, tape: dict[str, Any], values: bytes, state: dict[str, Tensor]) -> None:
        self._tape, self._values, self._at, self._state = tape, values, 0, state
        self._storages: dict[int, UntypedStorage] = {}
        #: By storage: the values from outside the update that have gone into it.
        self._behind: dict[int, set[_Other]] = {}
        self._others = itertools.count()
        #: Those that have gone into its results.
        self.unvouched = set[_Other]()
        self._sent = iter(tape["sent"])

    def play(self) -> dict[str, Tensor]:
        """Returns the results."""
        tape = self._tape
        for name, view in () if tape["is whole"] else tape["own"].items():
            self[view].copy_(self._state[name])
        players: dict[str, Callable[..., None]] = {"give": self._give, "state": self._give_state}
        players |= {"call": self._call, "read": self._read, "send": self._send}
        for kind, *rest in tape["entries"]:
            players[kind](*rest)
        results = {name: self[view] for name, view in tape["results"].items()}
        claimed = dict(tape["left"])
        if combine(list(claimed.values())[: tape["state"]]) != tape["digest"]:
            raise _DoubtError("is not what the ranks tallied")
        for name, got in zip(results, resolved(fingerprints([*results.values()])), strict=True):
            if got != claimed[name]:
                raise _DoubtError(f"left another {name} than its replay: {_EITHER}")
        self.unvouched = self._behind_views(list(tape["results"].values()))
        return results

    def __getitem__(self, view: int) -> Tensor:
        number, dtype, *layout = self._tape["views"][view]
        storage = self._storage(number)
        empty = torch.empty(0, dtype=parcel.decode(dtype), device=storage.device)
        return empty.set_(storage, *layout)

    def _storage(self, number: int) -> UntypedStorage:
        if number not in self._storages:
            device, size_bytes = self._tape["storages"][number]
            zeros = torch.zeros(size_bytes, dtype=torch.uint8, device=device)
            self._storages[number] = zeros.untyped_storage()
        return self._storages[number]

    def _give(self, places: list[Any]) -> None:
        for number, start, stop, is_other in places:
            values = np.frombuffer(self._values, np.uint8, stop - start, self._at)
            bytes_of(self._storage(number), start, stop).copy_(torch.from_numpy(values.copy()))
            self._at += stop - start
            if is_other:
                self._behind.setdefault(number, set()).add((next(self._others), values.tobytes()))

    def _give_state(self, places: list[Any]) -> None:
        self._give(places)
        own = [self[view] for view in self._tape["own"].values()]
        if combine(resolved(fingerprints(own))) != self._tape["before"]:
            raise _DoubtError(f"began with another state than the step before left: {_EITHER}")

    def _call(
        self,
        name: str,
        args: list[Any],
        keys: list[str],
        named: list[Any],
        made: list[int | None],
        written: list[int],
    ) -> None:
        views: Any = self
        given, values = parcel.decode([args, named], views)
        result = operator_named(name).run(*given, **dict(zip(keys, values, strict=True)))
        for number, each in zip(made, tensors_in(result), strict=True):
            if number is not None:
                self._storages[number] = each.untyped_storage()
        if self._behind:
            self._spread(list(_views_in([args, named])), [*made, *written])

    def _read(self, view: int, value: str) -> None:
        if repr(self[view].item()) != value:
            raise _DoubtError(f"read another number than its replay: {_EITHER}")

    def _send(self, views: list[int], received: list[int]) -> None:
        for got in resolved(fingerprints([self[each] for each in views])):
            if got != next(self._sent):
                raise _DoubtError(f"sent other values than its replay: {_EITHER}")
        self._spread(views, received)

    def _spread(self, views: list[int], targets: list[Any]) -> None:
        if behind := self._behind_views(views):
            for number in (each for each in targets if each is not None):
                self._behind.setdefault(number, set()).update(behind)

    def _behind_views(self, views: list[int]) -> set[_Other]:
        numbers = (self._tape["views"][each][0] for each in views)
        return set[_Other]().union(*(self._behind.get(each, ()) for each in numbers))


def _views_in(value: Any) -> Iterator[int]:
    if isinstance(value, list):
        for each in value:
            yield from _views_in(each)
    elif isinstance(value, dict) and "tensor" in value:
        yield value["tensor"]


def _others_in(tape: dict[str, Any], values: bytes) -> Iterator[bytes]:
    at = 0
    for _, places, *_ in (each for each in tape["entries"] if each[0] in ("give", "state")):
        for _, start, stop, is_other in places:
            if is_other:
                yield values[at : at + stop - start]
            at += stop - start
