"""Keeps the generators that shuffle Accelerate's loaders, since its checkpoints lack them.

Without them a restart would shuffle as in the first epoch. Only rank 0's count, as Accelerate
broadcasts them as each epoch begins.
"""

import json
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

import torch
from torch.utils.data import RandomSampler

from replayaudit.torch import internals


@dataclass
class _Course:
    """One generator's states, in hexadecimal."""

    #: As the last epoch began, and the run's second.
    began: str = ""
    second: str = ""
    #: The loader of the last epoch, which may be a copy that skips batches.
    loader: Any = None
    #: Until a restart's first epoch: as the next was to begin, or "" if it was saved within one.
    loaded: str | None = None


class Shuffles:
    def __init__(self, accelerator: Any) -> None:
        self._accelerator = accelerator
        #: By the loader's place among the accelerator's.
        self._courses: dict[int, _Course] = {}
        #: Whether the job has begun a step since it loaded a state.
        self.has_trained = True

    def packed(self) -> bytes:
        """For a save. It is empty if nothing has been shuffled."""
        noted = {}
        for place, each in self._courses.items():
            following = each.loaded
            if following is None:
                generator = self._generator_of(each.loader)
                following = _state_of(generator) * each.loader.end_of_dataloader
            noted[place] = each.began, each.second, following
        return json.dumps(noted).encode() if noted else b""

    def load(self, packed: bytes) -> None:
        for place, (began, second, following) in json.loads(packed or "{}").items():
            self._courses[int(place)] = _Course(began, second, loaded=following)
        self.has_trained = False

    def iterate(self, plain: Callable[[Any], Iterator[Any]], loader: Any) -> Iterator[Any]:
        """Stands in for a loader's `__iter__`."""
        generator, place = self._generator_of(loader), self._place_of(loader)
        if generator is None or place is None:
            yield from plain(loader)
            return
        course = self._courses.setdefault(place, _Course())
        loaded, course.loaded, course.loader = course.loaded, None, loader
        skips = loader.skip_batches or getattr(loader.batch_sampler, "skip_batches", 0)
        if loaded is None:
            course.second = course.second or (course.began and _state_of(generator))
        elif skips or not loaded:
            _set_state(generator, course.began)
        elif generator is not torch.default_generator:  # Accelerate has loaded that one.
            _set_state(generator, loaded)
            course.second = course.second or loaded
        course.began = _state_of(generator)
        yield from plain(loader)
        is_dropped = loaded is not None and not (skips or self.has_trained)
        if is_dropped and course.second and generator is not torch.default_generator:
            _set_state(generator, course.second)  # The script goes through its old epochs again.

    def _generator_of(self, loader: Any) -> Any:
        """None if it does not shuffle by one, or saves that itself."""
        if not hasattr(loader, "synchronized_generator") or loader.use_stateful_dataloader:
            return None
        if self._accelerator.num_processes > 1:
            is_broadcast = "generator" in (loader.rng_types or ())
            return loader.synchronized_generator if is_broadcast else None
        sampler = loader.batch_sampler
        sampler = getattr(getattr(sampler, "batch_sampler", sampler), "sampler", None)
        if type(sampler) is not RandomSampler:
            return None
        return sampler.generator or torch.default_generator

    def _place_of(self, loader: Any) -> int | None:
        """A copy that skips batches has the same data and generator."""
        for place, each in enumerate(self._accelerator._dataloaders):
            is_like = each.dataset is loader.dataset
            if is_like and self._generator_of(each) is self._generator_of(loader):
                return place
        return None


def _state_of(generator: torch.Generator) -> str:
    with internals.unwatched():
        return generator.get_state().numpy().tobytes().hex()


def _set_state(generator: torch.Generator, state: str) -> None:
    generator.set_state(torch.frombuffer(bytearray.fromhex(state), dtype=torch.uint8))
