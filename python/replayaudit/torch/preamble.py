"""Deals with what a script does to the small state between `Audit(...)` and its loop.

An unbroken job ran that code once, before step 0, and the checkpoint holds its effect. A restart
runs it again, on the loaded state. So as the loop begins, that state is put back.

But the script may have drawn a batch there and still hold it, and then its position must stay. That
looks like any other change. So only what is known to be training's is put back: gradients, the
optimizers' state, schedulers, scalers, layers in which a fraction has changed, and the buffers that
the marked function changes, as it draws no data. All else is left with a warning, also a module in
`extra` without weights.

Learning rates and schedulers need care, since that is where a script gives a restart new
ones. They are put back only if the script has set them as it did at step 0. If it changed them
then too, and now gets other values, nothing shows which was meant, and the job is refused.
"""

import contextlib
import json
import logging
from collections.abc import Iterator, Mapping
from typing import Any

from torch import Tensor, nn
from torch.amp.grad_scaler import GradScaler
from torch.optim.lr_scheduler import LRScheduler

from replayaudit.evidence_pb2 import Point
from replayaudit.group.world import World
from replayaudit.record import notes
from replayaudit.record.files import read_if_there, write_file
from replayaudit.torch import internals
from replayaudit.torch.checkpoint.foreign import as_rank_0_sees
from replayaudit.torch.history.step_log import StepLog
from replayaudit.torch.kernels.fingerprint import local
from replayaudit.torch.preflight import refuse_alike
from replayaudit.torch.state.objects import whole_fingerprint
from replayaudit.torch.state.training import State, leaves_of
from replayaudit.torch.verify.proof import Proof

#: A key of `StepLog.setup` with what a restart has put back, so that a verifier can do the same.
PUT_BACK = "the restart has put back"
ALL, ALL_BUT_RATES = "all", "all but the rates"
_FIRST_RATES, _UNCLEAR = "first-rates.json", "unclear"
_COUNTS = "counted-buffers.json"
_CHANGED_TWICE = (
    "the script has changed a learning rate or a scheduler after the audit had resumed, as it did "
    "before step 0, so that change would count twice. Make it before `Audit(...)`. To give a "
    "restart other rates, set them in the loop's body"
)
_FLAG_PUT_BACK = (
    "replayaudit: %s is frozen or trained as the run had left it, and not as the script has set it "
    "since the audit resumed. A change that is meant for a restart belongs in the loop's body"
)
_LEFT = (
    "replayaudit: the script has changed %s since the audit resumed. That stands, as is right if "
    "it has drawn its first batch. Any other change counts twice, and belongs before `Audit(...)`"
)

log = logging.getLogger("replayaudit")


@contextlib.contextmanager
def noting_counts(world: World, state: State) -> Iterator[None]:
    """Around the run's first call of the marked function: notes the buffers that it changes."""

    def look() -> dict[str, int]:
        with internals.unwatched():
            return {name: whole_fingerprint(each) for name, each in state.buffers().items()}

    before = look()
    yield
    if names := [name for name, now in look().items() if before.get(name) != now]:
        loss = "a restart will leave counters in buffers as the script has them"
        notes.put_file(world.folder.path / _COUNTS, json.dumps(names).encode(), loss)


def restart_at_start_of(world: World, proof: Proof) -> StepLog | None:
    """The log of the run's job that began where a proof does, if any. A repair is none."""
    if not proof.begins_at_a_restart:
        return None
    run, entry = proof.at(proof.first_step + 1)
    launch = world.folder.launches(entry.attempt, Point())[-1]
    return run if launch.first_attempt > int(run.previous.split("-")[1]) else None


class Preamble:
    """Make it as the audit is made. All ranks call one of its methods, as the loop begins."""

    def __init__(self, world: World, state: State, resumed: bool) -> None:
        self._world, self._state = world, state
        self._schedulers = [n for n, each in state.extra.items() if isinstance(each, LRScheduler)]
        self._loaded: dict[str, Any] = state.small_state() if resumed else {}
        self._rates = self._rates_now()

    def note_first_start(self) -> None:
        rates = self._rates_now()
        noted = {"rates": rates, "changed": bool(self._changed(rates))}
        with contextlib.suppress(OSError):  # A restart's rates are then the script's.
            if self._world.rank == 0:
                write_file(self._world.folder.path / _FIRST_RATES, json.dumps(noted).encode())

    def restart(self, report_only: bool) -> str:
        """Returns what it has put back. Raises SetupError."""
        world = self._world
        what, counted = as_rank_0_sees(world, lambda: (self._what_to_put_back(), self._counted()))
        refuse_alike(world, _CHANGED_TWICE, when=what == _UNCLEAR and not report_only)
        self._put_back(what == ALL, counted)
        return ALL if what == ALL else ALL_BUT_RATES

    def begin_proof(self, proof: Proof) -> None:
        """Does as the run did if that was restarted here. An earlier release put nothing back."""
        run = restart_at_start_of(self._world, proof)
        what = run.setup.get(PUT_BACK) if run else ALL
        if what:
            self._put_back(what == ALL, as_rank_0_sees(self._world, self._counted))

    def _what_to_put_back(self) -> str:
        first: dict[str, Any] = {}
        if changed := self._changed(self._rates_now()):
            with contextlib.suppress(ValueError):
                first = json.loads(read_if_there(self._world.folder.path / _FIRST_RATES))
        if changed.items() <= first.get("rates", {}).items():
            return ALL
        return _UNCLEAR if first.get("changed") else ALL_BUT_RATES

    def _counted(self) -> list[str]:
        with contextlib.suppress(ValueError):
            return list(json.loads(read_if_there(self._world.folder.path / _COUNTS)))
        return []

    def _rates_now(self) -> dict[str, int]:
        schedulers = {name: self._state.extra_states.get(name) for name in self._schedulers}
        leaves = leaves_of("", [self._state.settings(), schedulers])
        return {name: whole_fingerprint(leaf) for name, leaf in leaves}

    def _changed(self, rates: Mapping[str, int]) -> dict[str, int]:
        return {name: each for name, each in rates.items() if self._rates.get(name, each) != each}

    def _put_back(self, with_rates: bool, counted: list[str]) -> None:
        state, loaded = self._state, self._loaded
        if (flagged := state.flags.restore_weights()) and self._world.rank == 0:
            log.warning(_FLAG_PUT_BACK, flagged[0])
        now = state.small_state()
        changed = [
            name
            for name, each in now["extra"].items()
            if _differ(loaded["extra"][name], each)
            # One that draws a batch ahead may have the checkpoint's state only once it has.
            and whole_fingerprint(each) != state.extra_states.loaded.get(name)
            and (with_rates or name not in self._schedulers)
        ]
        extra = [name for name in changed if self._is_trainings(name, now["extra"][name])]
        # The script may have added buffers and groups of weights, which keep what they have.
        old, new = loaded["buffers"], now["buffers"]
        counts = {n: old[n] for n in counted if n in old}
        loaded["buffers"] = new | _of_moved_layers(old, new) | counts
        left = [n for n in old if n in new and _differ(old[n], loaded["buffers"][n])]
        left += [f"extra[{name!r}]" for name in changed if name not in extra]
        pairs = zip(loaded["modules"], now["modules"], strict=True)
        loaded["modules"] = [old if _has_moved(old, new) else new for old, new in pairs]
        groups = zip(loaded["settings"], now["settings"], strict=True)
        loaded["settings"] = [old[: len(new)] + new[len(old) :] for old, new in groups]
        kept = {"chance", "extra", *(() if with_rates else ("settings",))}
        parts = [name for name in loaded if name not in kept and _differ(loaded[name], now[name])]
        if self._world.rank == 0 and left:
            log.warning(_LEFT, ", ".join(left))
        if not (parts or extra):
            return
        for name, weight in state.parameters.items():
            if name not in loaded["gradients"]:
                weight.grad = None
        with state.extra_states.setting_only(extra):
            state.set_small_state(now | {name: loaded[name] for name in (*parts, "extra")})
        if self._world.rank == 0:
            log.warning(
                "replayaudit: the script has changed %s since the audit resumed. That is undone; "
                "a change that is meant for a restart belongs in the loop's body",
                ", ".join([*parts, *(f"extra[{name!r}]" for name in extra)]),
            )

    def _is_trainings(self, name: str, now: Any) -> bool:
        each = self._state.extra[name]
        if isinstance(each, nn.Module):
            return bool(list(each.parameters())) and _has_moved(self._loaded["extra"][name], now)
        return isinstance(each, LRScheduler | GradScaler)


def _of_moved_layers(old: Mapping[str, Tensor], new: Mapping[str, Tensor]) -> dict[str, Tensor]:
    layers = {name: name.rpartition(".")[0] for name in old}
    moved = {layers[name] for name in old if _has_moved(old[name], new.get(name))}
    return {name: each for name, each in old.items() if layers[name] in moved or name not in new}


def _has_moved(old: Any, new: Any) -> bool:
    """Whether a tensor in it has changed that holds, or held, more than whole numbers."""
    before, after = (dict(leaves_of("state", each)) for each in (old, new))
    pairs = ((each, after.get(name)) for name, each in before.items())
    return any(_differ(*pair) and any(map(_has_fractions, pair)) for pair in pairs)


def _has_fractions(value: Any) -> bool:
    if not (isinstance(value, Tensor) and value.is_floating_point()):
        return False
    return bool(local(value).to_dense().float().frac().any())


def _differ(one: Any, other: Any) -> bool:
    return whole_fingerprint(one) != whole_fingerprint(other)
