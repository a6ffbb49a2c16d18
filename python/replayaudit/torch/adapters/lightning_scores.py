"""Lets a proof check the scores by which Lightning's `ModelCheckpoint`s rank checkpoints.

A ranking cannot be compared with the verifier's own, since its paths differ and a restart may empty
it. So it must hold only scores that verifiers have got, and lack none that it should have kept.
"""

import contextlib
import functools
import json
import math
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple
from unittest import mock

import torch

from replayaudit.record import checkpoint
from replayaudit.record.files import write_file
from replayaudit.torch.checkpoint.foreign import sidecar_folder

#: Under this key a checkpoint is read as True, unless its scores differ from the verifier's.
AGREE = "ModelCheckpoint scores"
#: The key of a score that this proof cannot get again, and that no earlier one has confirmed.
_UNPROVED = "a score from before the proof's start (remove the clean copy there, to begin earlier)"
#: Beside a clean copy's manifest: the scores up to the end of its step. That step may get one after
#: the copy was saved, and Lightning does not score it again at a restart.
_FILE = "scores.json"


class _Score(NamedTuple):
    saver: str  #: the `state_key` of its `ModelCheckpoint`
    step: int
    value: float
    #: Whether the run must have kept it, if it kept a worse one.
    ranked: bool = False
    #: Each rank's, if the saver keeps only the best. The run must have kept it if it beats that one
    #: on all ranks.
    by_rank: tuple[float, ...] = ()


class Scores:
    """The scores that a verifier has got, and those that led to its `start`, which it `loaded`."""

    def __init__(self, trainer: Any, start: Path | None, loaded: dict[str, Any]) -> None:
        self._trainer, self._first_step = trainer, loaded.get("global_step", 0)
        savers = (each for each in trainer.checkpoint_callbacks if getattr(each, "monitor", None))
        self._savers = {each.state_key: each for each in savers}
        self._got = {_Score(key, 0, v) for key in self._savers for v in self._held(loaded, key)}
        if start:
            with contextlib.suppress(OSError, ValueError):
                noted = json.loads((sidecar_folder(start) / _FILE).read_text())
                for saver, step, value, ranked, *more in noted:  # Older notes have no `by_rank`.
                    self._got.add(_Score(saver, step, value, ranked, tuple(*more)))

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        wrappers: dict[str, Callable[..., Any]] = {
            "_should_skip_saving_checkpoint": self._consider,
            "_save_monitor_checkpoint": self._rank,
        }
        with contextlib.ExitStack() as stack:
            for saver in self._savers.values():
                for name, wrapper in wrappers.items():
                    wrapped = functools.partial(wrapper, getattr(saver, name), saver)
                    stack.enter_context(mock.patch.object(saver, name, wrapped))
            yield

    def keep(self, copy: Path) -> None:
        """Leaves what the next proof needs with this one's copy. Call it at the end of the step."""
        newest = {each.saver: each.step for each in sorted(self._got)}
        needed = sorted(s for s in self._got if s.ranked or s.by_rank or s.step == newest[s.saver])
        write_file(sidecar_folder(copy) / _FILE, json.dumps(needed).encode())

    def compare(self, path: Path, saved: dict[str, Any]) -> dict[str, Any]:
        """What to add to a checkpoint's contents.

        A score from before this proof is only unproved, since no other try could answer a dissent.
        """
        lineage = checkpoint.read_lineage(sidecar_folder(path))
        resumed_at = max((each.step for each in lineage.ancestors), default=0)
        steps = [step for key in self._savers for step in self._wrong(key, saved, resumed_at)]
        if any(step > self._first_step or not self._first_step for step in steps):
            return {AGREE: False}
        return {AGREE: True} | ({_UNPROVED: 0.0} if steps else {})

    def _consider(self, should_skip: Callable[[Any], bool], saver: Any, trainer: Any) -> bool:
        """Notes all that a saver could rank, as one may go by the clock."""
        value = float(saver._monitor_candidates(trainer).get(saver.monitor, math.nan))
        if not math.isnan(value):
            self._got.add(_Score(saver.state_key, trainer.global_step, value))
        return should_skip(trainer)

    def _rank(self, rank: Callable[..., None], saver: Any, trainer: Any, metrics: Any) -> None:
        value, strategy = float(metrics.get(saver.monitor, math.nan)), trainer.strategy
        mine = torch.tensor(value, dtype=torch.float64, device=strategy.root_device)
        # Ranks that have scores of their own keep one only if it is better on all of them.
        scores = tuple(strategy.all_gather(mine).flatten().tolist())
        shared, by_rank = set(scores) == {value}, scores if saver.save_top_k == 1 else ()
        # A saver that goes by steps or time may take an old score, which a restart does not have.
        timely = not (saver._every_n_train_steps or saver._train_time_interval)
        overwrites_best = saver.save_top_k != 1 and not saver._enable_version_counter
        is_new = trainer.global_step > self._first_step
        if all(map(math.isfinite, scores)) and timely and is_new and not overwrites_best:
            self._got.add(_Score(saver.state_key, trainer.global_step, value, shared, by_rank))
        rank(trainer, metrics)

    def _wrong(self, key: str, saved: dict[str, Any], resumed_at: int) -> list[int]:
        """The steps whose scores a ranking lacks or has wrong. 0 stands for an unknown step."""
        ranking, got = _ranking(saved, key), [each for each in self._got if each.saver == key]
        if not ranking:
            return []
        kept = {float(value): name for name, value in ranking["best_k_models"].items()}
        sign, shared = self._sign(key), {each.value for each in got if each.ranked}
        # To beat a score that only rank 0 had says nothing of the other ranks.
        rivals = (v for v in kept if sign * v == math.inf or v in shared)
        worst = max((sign * value for value in rivals), default=-math.inf if kept else math.inf)
        due = (s for s in got if s.ranked and s.step > resumed_at and sign * s.value < worst)
        unknown = self._held(saved, key).difference(each.value for each in got)
        lacked = [each.step for each in due if each.value not in kept]
        own = [each for each in got if each.by_rank]
        for value in kept:
            best = [each for each in own if each.value == value]  # Rank 0 may have had it twice.
            if best and min(each.step for each in best) > resumed_at:
                since = (each for each in own if each.step > resumed_at)
                lacked += [s.step for s in since if all(_beats(s, b, sign) for b in best)]
        return lacked + [self._step_of(kept[value]) if value in kept else 0 for value in unknown]

    def _sign(self, key: str) -> int:
        return 1 if self._savers[key].mode == "min" else -1

    def _held(self, saved: dict[str, Any], key: str) -> set[float]:
        """The scores in a ranking. The worst infinity stands for none, or for NaN."""
        ranking = _ranking(saved, key)
        ends = ranking.get("best_model_score"), ranking.get("kth_value")
        values = *ranking.get("best_k_models", {}).values(), *ends
        return {float(v) for v in values if v is not None and self._sign(key) * v < math.inf}

    def _step_of(self, name: str) -> int:
        with contextlib.suppress(ValueError):
            step = checkpoint.read_lineage(sidecar_folder(Path(name))).step
            return step if step <= self._trainer.global_step else 0  # Names are used again.
        return 0


def _beats(score: _Score, other: _Score, sign: int) -> bool:
    """Whether it is of another step, and better on every rank."""
    pairs = zip(score.by_rank, other.by_rank, strict=False)
    return score.step != other.step and all(sign * a < sign * b for a, b in pairs)


def _ranking(saved: dict[str, Any], key: str) -> dict[str, Any]:
    return dict(saved.get("callbacks", {}).get(key, {}))
