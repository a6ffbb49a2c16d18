"""Lets a proof check the scores by which Lightning's `ModelCheckpoint`s rank checkpoints.

A ranking cannot be compared with the verifier's own: its paths differ, a restart may empty it, and
it has no trace of a score that was turned down. So each checkpoint also records every score that
each rank has had ranked, and the verifier must get them all.
"""

import contextlib
import functools
import json
import math
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple
from unittest import mock

import torch

from replayaudit.record.files import read_file, write_file
from replayaudit.torch.checkpoint.foreign import sidecar_folder

#: Under this key a checkpoint has `Scores.record`.
KEY = "replayaudit_scores"
#: Under this key a checkpoint is read as True, unless its scores differ from the verifier's.
AGREE = "ModelCheckpoint scores"
#: The keys of scores that this proof cannot get again. No other try could answer a dissent on them.
_EARLIER = "a score from before the proof's start (remove the clean copy there, to begin earlier)"
_RESTARTED = "a score of an epoch that was restarted (first verify the save that it went on from)"
_UNRECORDED = "a ranking without a good score, from a version that did not record the scores"
#: Beside a clean copy's manifest: each rank's last scores, as of the end of its step. That step may
#: get one after the copy was saved, and Lightning does not score it again at a restart.
_FILE = "last-scores.json"


class _Score(NamedTuple):
    saver: str  #: the `state_key` of its `ModelCheckpoint`
    step: int
    value: str  #: as text, so that NaN equals itself


class Scores:
    """This rank's scores, from those in the checkpoint that it has `loaded`, if any."""

    def __init__(self, trainer: Any, loaded: Mapping[str, Any], within_epoch: bool) -> None:
        self._trainer, self._first_step = trainer, loaded.get("global_step", 0)
        savers = (each for each in trainer.checkpoint_callbacks if getattr(each, "monitor", None))
        self._savers = {each.state_key: each for each in savers}
        #: The step after which scores are recorded, and each score that was ranked, with whether it
        #: may be a mean over only a part of its epoch.
        self._since, self._ranked = _recorded(loaded, trainer.global_rank)
        #: A saver that goes by steps may rank a restarted epoch's mean throughout the next epoch.
        self._partial_until = loaded["epoch"] + 1 if within_epoch else -1
        # For a verifier: the scores that earlier proofs got, and all that it could have had ranked.
        self._proved, self._got = set(self._ranked), set[_Score]()
        self._before = {(key, value) for key in self._savers for value in self._held(loaded, key)}
        self._last: list[_Score] = []
        self._notes: list[list[_Score]] = []

    @contextlib.contextmanager
    def watching(self, verifying: bool) -> Iterator[None]:
        wrappers: dict[str, Callable[..., Any]] = {"_save_monitor_checkpoint": self._rank}
        if verifying:
            wrappers["_should_skip_saving_checkpoint"] = self._consider
        with contextlib.ExitStack() as stack:
            for saver in self._savers.values():
                for name, wrapper in wrappers.items():
                    wrapped = functools.partial(wrapper, getattr(saver, name), saver)
                    stack.enter_context(mock.patch.object(saver, name, wrapped))
            yield

    def record(self) -> dict[str, str]:
        """What to add to a checkpoint. All ranks call it."""
        if not self._savers:
            return {}
        mine = [(*score, partial) for score, partial in self._ranked.items()]
        return {KEY: json.dumps({"since": self._since, "ranks": self._gathered(mine)})}

    def take_notes(self, start: Path) -> None:
        """Reads what the proof before has left with its copy."""
        with contextlib.suppress(FileNotFoundError, ValueError):
            ranks = json.loads(read_file(sidecar_folder(start) / _FILE))
            self._last = [_Score(*each) for each in ranks[self._trainer.global_rank % len(ranks)]]
            self._before |= {(each.saver, each.value) for each in self._last}

    def gather_notes(self) -> None:
        """All ranks call it at the end of the proof's last step, before `leave_notes`."""
        scores = sorted({*self._last, *self._got})
        newest = {each.saver: each.step for each in scores}
        self._notes = self._gathered([each for each in scores if each.step == newest[each.saver]])

    def leave_notes(self, copy: Path) -> None:
        write_file(sidecar_folder(copy) / _FILE, json.dumps(self._notes).encode())

    def remainder(self) -> dict[str, Any]:
        """What `compare` should give, and the scores that another try of the proof should get."""
        return {AGREE: True, f"{AGREE} of the verifier": repr(sorted(self._got))}

    def compare(self, saved: Mapping[str, Any]) -> dict[str, Any]:
        """What to add to a checkpoint's contents. A key with a float is one that nothing proves."""
        since, ranked = _recorded(saved, self._trainer.global_rank)
        scored = {(each.saver, each.step) for each in self._got}
        problems = set()
        for each in ranked.keys() - self._proved - self._got:
            if (each.saver, each.value) not in self._before:  # A saver may rank an old score.
                is_new = each.step > self._first_step and (each.saver, each.step) in scored
                problem = AGREE if is_new or not self._first_step else _EARLIER
                problems.add(_RESTARTED if ranked[each] else problem)
        known = self._before | {(each.saver, each.value) for each in (*ranked, *self._got)}
        for key in self._savers if self._trainer.is_global_zero else ():
            if any((key, value) not in known for value in self._held(saved, key)):
                problems.add(_EARLIER if self._first_step else AGREE)
            if self._has_gap(saved, key, since):
                problems.add(_UNRECORDED)
        return dict.fromkeys(problems, 0.0) | {AGREE: AGREE not in problems}

    def _gathered(self, mine: Any) -> list[Any]:
        """Each rank's value, by way of JSON. Ranks can gather only tensors of one size."""
        strategy, text = self._trainer.strategy, json.dumps(mine).encode()
        size = int(strategy.all_gather(torch.tensor(len(text), device=strategy.root_device)).max())
        padded = torch.frombuffer(bytearray(text.ljust(size)), dtype=torch.uint8)
        rows = strategy.all_gather(padded.to(strategy.root_device)).cpu().view(-1, size)
        return [json.loads(each.numpy().tobytes()) for each in rows]

    def _rank(self, rank: Callable[..., None], saver: Any, trainer: Any, metrics: Any) -> None:
        for each in _scores_in(metrics, saver, trainer):
            self._ranked.setdefault(each, trainer.current_epoch <= self._partial_until)
        rank(trainer, metrics)

    def _consider(self, should_skip: Callable[[Any], bool], saver: Any, trainer: Any) -> bool:
        """Notes all that a saver could rank, as one may go by the clock."""
        self._got.update(_scores_in(saver._monitor_candidates(trainer), saver, trainer))
        return should_skip(trainer)

    def _has_gap(self, saved: Mapping[str, Any], key: str, since: int) -> bool:
        """Whether a ranking lacks a score, from before they were recorded, that beats one in it."""
        held, sign = self._held(saved, key), self._sign(key)
        worst = max((sign * float(each) for each in held), default=-math.inf)
        mine = (s for s in self._ranked.keys() - self._proved if s.saver == key and s.step <= since)
        return any(sign * float(each.value) < worst and each.value not in held for each in mine)

    def _sign(self, key: str) -> int:
        return 1 if self._savers[key].mode == "min" else -1

    def _held(self, saved: Mapping[str, Any], key: str) -> set[str]:
        """The scores in a ranking. The worst infinity stands for none, or for NaN."""
        ranking = saved.get("callbacks", {}).get(key, {})
        ends = ranking.get("best_model_score"), ranking.get("kth_value")
        values = *ranking.get("best_k_models", {}).values(), *ends
        return {repr(float(v)) for v in values if v is not None and self._sign(key) * v < math.inf}


def _scores_in(metrics: Mapping[str, Any], saver: Any, trainer: Any) -> Iterator[_Score]:
    if saver.monitor in metrics:
        yield _Score(saver.state_key, trainer.global_step, repr(float(metrics[saver.monitor])))


def _recorded(saved: Mapping[str, Any], rank: int) -> tuple[int, dict[_Score, bool]]:
    if KEY not in saved:
        return saved.get("global_step", 0), {}
    record = json.loads(saved[KEY])
    mine = record["ranks"][rank % len(record["ranks"])]
    return record["since"], {_Score(*score): partial for *score, partial in mine}
