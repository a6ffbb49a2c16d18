"""What a start of the job was told, and no chip can change: its arguments, length and schedule.

The step logs keep them, and a verifier compares them before its first step. It refuses a mismatch
that is known to matter. Others often do not, as one that turns off its loggers, so it goes on. But
a difference that such a mismatch would cause is no sign of a fault, and is refused too.
"""

import os
import sys
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise
from typing import Any

from torch.optim import Optimizer

from replayaudit.digest import draw

#: What `replayaudit verify` puts in REPLAYAUDIT_RESUME, in case only that variable gets through.
VERIFY_ONLY = "verify-only"
#: What an optimizer's group may have that a schedule sets.
_RATES = "lr", "weight_decay", "betas", "momentum", "eps"
#: The settings of the stock schedulers of PyTorch and DeepSpeed, and their modules.
_SCHEDULES = (
    *("T_max", "T_0", "total_steps", "total_iters", "step_size", "gamma", "eta_min", "_milestones"),
    *("total_num_steps", "warmup_num_steps", "warmup_max_lr"),
)
_STOCK = "torch.optim.lr_scheduler", "deepspeed.runtime.lr_schedules"
#: What Transformers' schedules derive from a job's length.
_TOTAL, _WARM_UP = "num_training_steps", "num_warmup_steps"


@dataclass(frozen=True)
class Plan:
    """What a job was told, as far as its loop or its framework knows.

    Attributes:
        length: Its limits, such as {"max_steps": 100}.
        schedulers: Its schedulers. Any other object among them is ignored.
        options: Those that change its steps in other ways, such as the size of a batch.
    """

    length: Mapping[str, Any] = field(default_factory=dict)
    schedulers: Sequence[Any] = ()
    options: Mapping[str, Any] = field(default_factory=dict)


@dataclass
class Arguments:
    """The record of one start. All is empty in the logs of an older version."""

    #: Short hashes of the words of the command line, which may hold a secret.
    words: list[str] | None = None
    length: dict[str, Any] = field(default_factory=dict)
    schedule: dict[str, Any] = field(default_factory=dict)
    options: dict[str, Any] = field(default_factory=dict)
    #: Whether its job calls `forget_changed`. If not, the values hold only at its start.
    forgets: bool = False

    @classmethod
    def of(cls, plan: Plan, optimizers: Iterable[Optimizer]) -> "Arguments":
        found = [_some(getattr(each, "defaults", {}), _RATES) for each in optimizers]
        found += [_some(vars(each), _SCHEDULES) for each in _schedulers(plan.schedulers)]
        schedule: dict[str, Any] = {}
        for each in *found, *_keywords(plan):
            for name, value in _plain(each).items():
                schedule.setdefault(name, []).append(value)
        homes = (getattr(getattr(f, "func", f), "__module__", "") for f in _functions(plan))
        if any(each != "transformers.optimization" for each in homes):
            schedule |= _plain(plan.length)  # The script's own function may read it.
        words = list(map(_hashed, _words()))
        return cls(words, _plain(plan.length), schedule, _plain(plan.options), forgets=True)

    def forget_changed(self, now: "Arguments") -> None:
        """What changes as the job goes on is no setting, whatever its name. A chip may spoil it."""
        current = now.options | now.schedule
        self.keep({n for n, was in (self.options | self.schedule).items() if current.get(n) == was})

    def keep(self, names: Container[str]) -> None:
        """Forgets all other settings."""
        self.options, self.schedule = (
            {name: value for name, value in each.items() if name in names}
            for each in (self.options, self.schedule)
        )

    def sure_mismatch(self, mine: "Arguments", plan: Plan, is_new: bool) -> str:
        """Lists those of `other_settings` that are known to matter.

        An optimizer's own count only if it `is_new`, since a checkpoint replaces them.
        """
        if not (self.forgets or is_new):
            return ""
        stock = (each for each in _schedulers(plan.schedulers) if type(each).__module__ in _STOCK)
        names = [name for each in stock for name in _some(vars(each), _SCHEDULES)]
        theirs = self.options | _some(self.schedule, [*names, *_RATES * is_new])
        return others(theirs, mine.options | _some(mine.schedule, [*names, *_RATES * is_new]))

    def follow_total(self, plan: Plan, run: "Arguments") -> None:
        """Gives a verifier's stock schedules the total of steps that the run had."""
        own = [each for each in _keywords(plan) if _TOTAL in each and _WARM_UP in each]
        totals, warm_ups = (run.schedule.get(name, []) for name in (_TOTAL, _WARM_UP))
        if own and len(own) == len(totals) == len(warm_ups):
            self.schedule |= {_TOTAL: totals, _WARM_UP: warm_ups}
            for keywords, total, warm_up in zip(own, totals, warm_ups, strict=True):
                keywords.update({_TOTAL: total, _WARM_UP: warm_up})

    def other_settings(self, mine: "Arguments") -> str:
        """Lists this start's options and schedule, where they are not those of this process."""
        return others(self.options | self.schedule, mine.options | mine.schedule)

    def other_words(self, mine: "Arguments") -> str:
        """Describes this start's command line, if it is not that of this process, or gives ""."""
        own = _words_without_the_order()
        lines = mine.words or [], list(map(_hashed, own))
        if self.words is None or any(_are_alike(self.words, each) for each in lines):
            return ""
        more = [each.partition("=")[0] for each in own if _hashed(each) not in self.words]
        flags = " ".join(each for each in more if each.startswith("--"))
        return "other arguments" + f", as for {flags}" * bool(flags)


def others(theirs: Mapping[str, Any], mine: Mapping[str, Any]) -> str:
    """Lists their values where those are not mine."""
    differ = {name: each for name, each in theirs.items() if mine.get(name, each) != each}
    return ", ".join(f"{name}={str(differ[name]).strip('[]')}" for name in sorted(differ))


def rates_of(optimizer: Optimizer) -> int:
    """A hash of what it is about to apply. It leaves out tensors, which would wait for a device."""
    return draw(repr([_plain(_some(group, _RATES)) for group in optimizer.param_groups]))


def _schedulers(objects: Iterable[Any]) -> Iterator[Any]:
    for each in objects:
        if "optimizer" in getattr(each, "__dict__", ()):
            yield each
            yield from _schedulers(vars(each).get("_schedulers", ()))


def _functions(plan: Plan) -> list[Any]:
    found = (f for each in _schedulers(plan.schedulers) for f in vars(each).get("lr_lambdas", ()))
    return list({id(each): each for each in found}.values())


def _keywords(plan: Plan) -> list[dict[str, Any]]:
    """Those of each scheduler's functions, which change with them."""
    return [each.keywords for each in _functions(plan) if type(each) is partial]


def _some(values: Mapping[str, Any], names: Iterable[str]) -> dict[str, Any]:
    return {name: values[name] for name in names if name in values}


def _plain(values: Mapping[str, Any]) -> dict[str, Any]:
    """The numbers and texts among them, as JSON gives them back."""
    kept = {}
    for name, each in values.items():
        parts = each if isinstance(each, list | tuple) else [each]
        if all(isinstance(part, int | float | str) and part == part for part in parts):
            kept[name] = list(each) if parts is each else each
    return kept


def _words() -> list[str]:
    return list(map(str, sys.argv[1:]))


def _words_without_the_order() -> list[str]:
    """A verifier's, without the option that its command adds only if REPLAYAUDIT_RESUME is set."""
    return [
        word
        for word, after in pairwise([*_words(), ""])
        if VERIFY_ONLY not in word and not (after == VERIFY_ONLY and word.startswith("-"))
    ]


def _hashed(word: str) -> str:
    """A word that may pass on REPLAYAUDIT_RESUME gets two hashes: with that value, and without."""
    bare = word.replace(os.environ.get("REPLAYAUDIT_RESUME") or VERIFY_ONLY, "")
    return " ".join(f"{draw(os.fsencode(each)) % 2**16:04x}" for each in sorted({word, bare}))


def _are_alike(theirs: list[str], mine: list[str]) -> bool:
    shared = (set(a.split()) & set(b.split()) for a, b in zip(theirs, mine, strict=True))
    return len(theirs) == len(mine) and all(shared)
