"""Gives the model and the script what a logged step began with, as far as that can be relied on.

A table that the chip in doubt got wrong would match its own claim in every step. So a tensor is
taken from the log only if a logged step made it, and so answers for it, or if another host had the
same. Any other keeps the replayer's own value. A match then shows that it was right, or not used.
"""

from functools import cached_property, partial
from typing import Any

import torch
from torch import Tensor
from torch.distributed.fsdp import FSDPModule

from replayaudit.torch.history.log_files import LogError
from replayaudit.torch.history.logged_weights import LoggedWeights
from replayaudit.torch.history.replay_log import scalers_of
from replayaudit.torch.history.variables import Packed, ScriptVariables, unpacked
from replayaudit.torch.internals import alone, unwatched
from replayaudit.torch.kernels.fingerprint import combine, fingerprints, local
from replayaudit.torch.lookback.answering import make_unknown
from replayaudit.torch.lookback.reading import AttemptLog, Record
from replayaudit.torch.replay.batch import Batch
from replayaudit.torch.replay.others import Theirs
from replayaudit.torch.replay.script import Attributes, Snapshot
from replayaudit.torch.state.training import State, resolved

_MAX_REMEMBERED = 1 << 16


class Vouched:
    """What other hosts or earlier steps vouch for in one record.

    `shared` has the fingerprints of tensors that another host is known to have had.
    """

    def __init__(self, log: AttemptLog, rank: int, step: int, shared: set[int]) -> None:
        self.record, self._log, self._rank, self._shared = log.record(rank, step), log, rank, shared

    def tensor(self, first: int, place: int) -> Tensor | None:
        record, place = self.record, first + place
        if place not in record.details["made"] and record.given[place] not in self._shared:
            if not (self._other and record.given[place] in self._other.given):
                return None
            if len(self._shared) > _MAX_REMEMBERED:
                self._shared.clear()
            self._shared.add(record.given[place])
        return record.tensors[place]

    def is_shared(self, name: str) -> bool:
        """Whether a variable that the job has never changed is not just this rank's own."""
        theirs = self._other and self._other.details["variables"].get(name)
        return bool(theirs and theirs[0] == self.record.details["variables"][name][0])

    @cached_property
    def _other(self) -> Record | None:
        try:
            control = next(self._log.controls(self._rank, self.record.step), None)
            return None if control is None else self._log.record(control, self.record.step)
        except LogError:
            return None


class Setting:
    """`script` has the variables as they were before the replayer's own first step."""

    def __init__(self, state: State, weights: LoggedWeights) -> None:
        self._state, self._weights = state, weights
        self._attributes = Attributes(state.modules, buffers_travel=True)
        self._sharded = [each for each in state.modules if isinstance(each, FSDPModule)]
        self.variables = ScriptVariables(state)
        self.script: Snapshot | None = None
        #: The weights as the script has made them, unless replicas have compared the job's.
        self._first_weights: list[Tensor] = []

    def note_start(self, function: Any) -> None:
        """Call it just before the script's first micro-batch."""
        self.script = Snapshot(self._state, function, Theirs())
        if any(each.slices == 1 for each in self._weights.places):
            weights = self._state.parameters.values()
            self._first_weights = [local(each).detach().to("cpu", copy=True) for each in weights]

    def wrong_first_weight(self, record: Record) -> str:
        """For step 1, once it is set: one that the script has made here with almost the same bits.

        One that differs all over has come from elsewhere, or from no seed, and cannot be judged.
        """
        loaded, all_alike = self._state.parameters.items(), bool(self._first_weights)
        for (name, weight), own, logged in zip(
            loaded, self._first_weights, self._weights.weights, strict=False
        ):
            now = local(weight).detach().cpu()
            differing = int((own.to(logged.dtype).to(now.dtype) != now).sum())
            if 0 < 2 * differing <= now.numel() > 2:
                return name
            all_alike &= not differing
        own_weights = [each.to(self._state.device) for each in self._first_weights if all_alike]
        is_uncast_wrong = all_alike and combine(resolved(fingerprints(own_weights))) != record.held
        return "one in the bits that the step's cast drops" * is_uncast_wrong

    def begin_step(self, vouched: Vouched, shards: list[Tensor]) -> None:
        assert self.script
        self.script.restore()
        self._set_weights(vouched.record, shards)
        self._set_gradients(vouched.record)
        self._attributes.put(
            _attributes_in(vouched.record.details["attributes"], vouched), Theirs()
        )
        self._set_variables(self.script, vouched)

    def gather(self, record: Record) -> None:
        """For the modules whose weights were gathered already as that step began."""
        for place in record.details.get("gathered", ()):
            self._sharded[place].unshard()

    def begin_micro_batch(self, vouched: Vouched, logged: dict[str, Any], like: Batch) -> Any:
        """Returns its arguments."""
        assert self.script
        tensors = vouched.record.tensors
        for change in self._attributes.in_place_of([], _attributes_in(logged["changes"], vouched)):
            change.redo()
        (call, first), chance = logged["call"], logged["chance"]
        try:
            arguments = like.unpack(call, tensors[first:])
        except KeyError as error:
            raise LogError(f"its batch has a {error}, which the script's first one lacks") from None
        names, first = logged["generators"]
        version, words, gauss = chance["python"]
        self._state.set_rng_state(
            {
                "torch": dict(zip(names, tensors[first:], strict=False)),
                "python": (version, tuple(words), gauss),
                "numpy": tuple(chance["numpy"]),
            }
        )
        self.script.set_generator_states([_state_in(*each) for each in chance.get("own", ())])
        return arguments

    def _set_weights(self, record: Record, shards: list[Tensor]) -> None:
        for module in self._sharded:  # It may have kept another step's weights gathered.
            module.reshard()
        self._weights.load([s[at.shard] for s, at in zip(shards, record.places, strict=True)])
        is_comparable = self._weights.are_uncast and self._weights.is_shard_of(record.places)
        own = [local(each) for each in self._state.parameters.values() if is_comparable]
        if own and combine(resolved(fingerprints(own))) != record.held:
            raise LogError(f"the log's weights are not those that step {record.step} had")
        torch.clear_autocast_cache()

    def _set_gradients(self, record: Record) -> None:
        weights, details = list(self._state.parameters.values()), record.details
        for weight, frozen, had in zip(
            weights, details["frozen"], details["had gradients"], strict=True
        ):
            if weight.requires_grad == frozen:
                weight.requires_grad_(not frozen)
            if not had:
                weight.grad = None
            elif weight.grad is None:
                weight.grad = torch.zeros_like(weight)
        with unwatched():
            for gradient in (local(each.grad) for each in weights if each.grad is not None):
                make_unknown([gradient]) if details["carries gradients"] else gradient.zero_()
            for scaler, logged in zip(scalers_of(self._state), details["scales"], strict=False):
                if (scale := alone.scale_of(scaler)) is not None:
                    scale.fill_(logged if isinstance(logged, float) else record.tensors[logged])

    def _set_variables(self, script: Snapshot, vouched: Vouched) -> None:
        """One that the job never changed may have another value after a restart than at step 0."""
        bindings = dict(self.variables.bindings(script))
        for name, (form, first) in vouched.record.details["variables"].items():
            if not (at := bindings.get(name) or self.variables.binding_of(name, script)):
                continue
            own = at.space.get(at.key)
            if first is not None:
                value = unpacked(form, own, partial(vouched.tensor, first))
            elif not Packed(own).has_form(form) and vouched.is_shared(name):
                value = unpacked(form, own, lambda _: None)
            else:
                continue
            if value is not own:
                at.space[at.key] = value


def _attributes_in(kept: list[Any], vouched: Vouched) -> list[tuple[int, str, Any]]:
    plain, named, first = kept
    tensors = ((place, key, vouched.tensor(first, at)) for at, (place, key) in enumerate(named))
    return [*plain, *(each for each in tensors if each[2] is not None)]


def _state_in(kind: str, state: Any) -> tuple[str, Any]:
    if isinstance(state, dict) and "bytes" in state:
        state = torch.frombuffer(bytearray.fromhex(state["bytes"]), dtype=torch.uint8)
    return kind, state
