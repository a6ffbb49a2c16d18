"""What a start of the job was told, and no chip can change: its arguments, length and schedule.

The step logs keep them. A verifier often has other arguments that do not matter, as to turn off
its loggers, so a mismatch alone is no reason to refuse. But a difference that the mismatch would
cause is no sign of a fault. Such a proof is refused, and withdraws nothing.
"""

import os
import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from torch.optim import Optimizer

from replayaudit.digest import draw

#: What `replayaudit verify` puts in REPLAYAUDIT_RESUME, in case only that variable gets through.
VERIFY_ONLY = "verify-only"
#: What an optimizer's group may have that a schedule sets.
_RATES = "lr", "weight_decay", "betas", "momentum", "eps"
#: The settings of the stock schedulers of PyTorch and DeepSpeed. None changes as a job goes on.
_SCHEDULES = (
    *("T_max", "T_0", "total_steps", "total_iters", "step_size", "gamma", "eta_min", "_milestones"),
    *("total_num_steps", "warmup_num_steps", "warmup_max_lr"),
)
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
        return cls(words, _plain(plan.length), schedule, _plain(plan.options))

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
        if self.words is None or self.words == mine.words:
            return ""
        more = [each.partition("=")[0] for each in _words() if _hashed(each) not in self.words]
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
    """A command may pass on the checkpoint to resume from, which a verifier never has."""
    resume = os.environ.get("REPLAYAUDIT_RESUME") or VERIFY_ONLY
    return [each.replace(resume, "") for each in map(str, sys.argv[1:])]


def _hashed(word: str) -> str:
    return f"{draw(os.fsencode(word)) % 2**16:04x}"
