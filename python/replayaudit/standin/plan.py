"""Reads the injector's plan, which says which corruptions each chip suffers, and when."""

import hashlib
import json
import os
from collections import Counter
from collections.abc import Collection, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from replayaudit.standin.damage import OPS, PICKS, Damage

OUTPUTS = (
    *("input", "activation", "nonlinearity", "weight_grad", "bias_grad", "grad_after_evidence"),
    *("reduction_sum", "reduced_grad", "optimizer_state", "weights", "evidence", "tally"),
    *("checkpoint", "received", "sent", "checker", "any"),
)

WHENS = ("written", "at_rest")


def seeded(*names: object) -> int:
    """A 64-bit number that depends on these names alone."""
    return int.from_bytes(hashlib.blake2b(repr(names).encode(), digest_size=8).digest())


@dataclass(frozen=True, slots=True)
class Corruption:
    """One entry of the plan. docs/drills.md describes its keys."""

    id: str
    output: str
    buffer: str | None  #: narrows `output` to one name in buffers.py
    when: str  #: one of WHENS
    damage: Damage
    peers: int  #: how many receivers get a damaged message that is `sent`
    steps: Collection[int]
    onset: int | None
    until: int | None
    every: int | None
    rate: float | None
    during: Collection[str]
    replay_rate: float | None
    on_recompute: str

    def active(self, step: int) -> bool:
        onset = min(self.steps, default=1) if self.onset is None else self.onset
        return onset <= step and (self.until is None or step <= self.until)

    def due(self, step: int, seed: int) -> bool:
        if self.steps:
            return step in self.steps
        if not self.active(step):
            return False
        since_onset = step - (self.onset or 1)
        if self.every:
            return since_onset % self.every == 0
        return since_onset == 0 or seeded(seed, "due", step) < (self.rate or 0) * 2**64


class Fired:
    """How often a chip's corruptions have fired. It is kept on disk, so a restart remembers."""

    def __init__(self, plan_path: str | os.PathLike[str] | None, chip: str) -> None:
        self._path = Path(f"{plan_path}.fired") / chip
        self._counts: Counter[str] = Counter()
        with suppress(FileNotFoundError):
            self._counts.update(self._path.read_text().splitlines())

    def __getitem__(self, record: str) -> int:
        return self._counts[record]

    def __iter__(self) -> Iterator[str]:
        return iter(self._counts)

    def add(self, record: str) -> None:
        self._counts[record] += 1
        self._path.parent.mkdir(exist_ok=True)
        with self._path.open("a") as file:
            file.write(record + "\n")


def load_plan(path: str | os.PathLike[str], chip: str) -> tuple[int, list[Corruption]]:
    """The plan's seed, and the corruptions of this chip."""
    try:
        with open(path, "rb") as file:
            plan = json.load(file)
        listed = enumerate(plan.get("corruptions") or ())
        mine = [_corruption(index, keys) for index, keys in listed if chip in keys["chips"]]
        return int(plan.get("seed", 0)), mine
    except (OSError, ValueError, TypeError, KeyError, AttributeError) as error:
        raise ValueError(f"{path}: not a plan as in docs/drills.md: {error}") from error


def _corruption(index: int, keys: dict[str, Any]) -> Corruption:
    def choice(name: str, default: str, choices: Collection[str]) -> str:
        value: str = keys.get(name) or default
        if value not in choices:
            raise ValueError(f"{name} is {value!r}, but must be one of {', '.join(choices)}")
        return value

    bits = keys.get("bits") or range(32)
    if not all(bit in range(32) for bit in bits):
        raise ValueError(f"bits is {bits!r}, but each must be from 0 to 31")
    during = keys.get("during") or ("both" if keys.get("replay_rate") else "train")
    during = {"train", "replay"} if during == "both" else during
    during = {during} if isinstance(during, str) else set(during)
    if not during <= {"train", "replay"}:
        raise ValueError(f"during is {keys['during']!r}, but must be train, replay or both")
    op, pick = choice("op", "flip", OPS), choice("pick", "random", PICKS)
    return Corruption(
        id=keys.get("id") or f"corruption-{index}",
        output=choice("output", "any", OUTPUTS),
        buffer=keys.get("buffer"),
        when=choice("when", "written", WHENS),
        damage=Damage(op, list(bits), max(1, int(keys.get("elements") or 1)), pick),
        peers=max(1, int(keys.get("peers") or 1)),
        steps=frozenset(keys.get("steps") or ()),
        onset=keys.get("onset") or None,
        until=keys.get("until") or None,
        every=keys.get("every"),
        rate=keys.get("rate"),
        during=during,
        replay_rate=keys.get("replay_rate"),
        on_recompute=choice("on_recompute", "correct", ("correct", "identical", "different")),
    )
