"""A tiny exact trainer that does only what job.py asks, unlike the stand-in, which checks more."""

from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from replayaudit import Chip, Claim, Gradient, Lineage, Outcome, Settings, StoppedError, Update
from replayaudit.digest import digest
from replayaudit.exact import Audit
from replayaudit.job import PRIME, Array
from tests.library.test_exchange import on_all

SIZE, STEPS, FAULTY_STEP = 16, 8, 6
KEYS = np.random.default_rng(0).integers(1, 2**44, SIZE).tolist()


class Trainer:
    """Each of its `faults` strikes this chip's own work once, in FAULTY_STEP."""

    micro_batches, data_order = 2, "0"

    def __init__(self, checks: Claim.Checks, faults: Collection[str], grows_to: int) -> None:
        self._checks, self._faults, self._grows_to = checks, set(faults), grows_to
        self._now = {"weights": np.arange(SIZE, dtype=np.int32)}
        self._next = self._now

    def _strikes(self, fault: str, step: int) -> bool:
        if due := step == FAULTY_STEP and fault in self._faults:
            self._faults.remove(fault)
        return due

    def state(self) -> dict[str, Array]:
        return self._now

    def fingerprint(self) -> bytes:
        return digest(*self._now.values())

    def adopt(self) -> bytes:
        self._accepted = self.fingerprint()
        return self._accepted

    def assignment(self, step: int, rank: int) -> bytes:
        return b"%d %d" % (step, rank)

    def checksum(self, values: Array) -> int:
        return int(sum(a * b for a, b in zip(values.tolist(), KEYS, strict=False))) % PRIME

    def _outcome(self, values: Array, checks: Claim.Checks) -> Outcome:
        return Outcome(digest(values), self.checksum(values), checks)

    def gradient(self, step: int, rank: int) -> Gradient:
        self.micro_batches = self._grows_to if step > 3 else 2
        if self._strikes("weights", step):
            self._now["weights"][0] ^= 32
        if self._strikes("weights unreported", step):
            self._now["weights"][0] ^= 32
            self.adopt()
        return self.replay_gradient(step, rank)

    def replay_gradient(self, step: int, rank: int) -> Gradient:
        data = np.random.default_rng([step, rank]).integers(1, 9, (self.micro_batches, SIZE))
        parts, checks = (data * (self._now["weights"] % 97)).astype(np.int32), self._checks
        parts[-1, 0] += self._strikes("product", step)
        if self._strikes("checked product", step):
            parts[0, 1], checks = parts[0, 1] + 1, Claim.failed
        values = parts.sum(0, np.int32)
        values[0] += self._strikes("sum", step)
        outcomes = [self._outcome(each, self._checks) for each in parts]
        return Gradient(values, outcomes, self._outcome(values, checks))

    def replay_part(self, step: int, rank: int, part: int) -> Outcome:
        return self.replay_gradient(step, rank).parts[part]

    def add(self, step: int, pieces: Sequence[Array]) -> Array:
        return np.asarray(np.sum(pieces, 0, np.int32))

    def update(self, step: int, total: Array) -> Update:
        self._next = {"weights": self._now["weights"] + total + self._strikes("update", step)}
        damage = b"" if self.fingerprint() == self._accepted else self.fingerprint()
        outcome = Outcome(digest(*self._next.values()), 0, Claim.failed if damage else self._checks)
        return Update(outcome, self.checksum(total), damage)

    def proposed(self) -> dict[str, Array]:
        return self._next

    def commit(self) -> None:
        self._now = self._next
        self.adopt()

    def discard(self) -> None:
        self._next = self._now

    def export(self, step: int, piece: Array) -> Array:
        return piece


class Ending(NamedTuple):
    lineage: Lineage
    stop: StoppedError | None


def train(
    tmp: Path,
    faults: dict[int, list[str]],
    checks: Claim.Checks = Claim.passed,
    grows_to: Sequence[int] = (2, 2, 2, 2),
    **options: Any,
) -> Ending:
    """Trains on four hosts. `faults`, and the micro-batches from step 4 on, are by rank."""
    (tmp / "r").mkdir(parents=True, exist_ok=True)
    (tmp / "r" / "key").write_bytes(bytes(16))  # It decides which steps are sampled.

    def work(group: Any) -> Ending:
        host = f"h{group.rank}"
        job = Trainer(checks, faults.get(group.rank, ()), grows_to[group.rank])
        settings = Settings(run="r", folder=tmp / "r", spool=tmp / "spools" / host, **options)
        audit = Audit(job, Chip(host=host, name=host, serial=f"{tmp.name}/{host}"), settings)
        try:
            audit.join(group)
            while audit.lineage.step < STEPS:
                audit.step()
            audit.finish()
        except StoppedError as stop:
            return Ending(audit.lineage, stop)
        finally:
            audit.leave()
        return Ending(audit.lineage, None)

    endings: list[Ending] = on_all(4, work)
    assert len({(each.lineage.state, str(each.stop)) for each in endings}) == 1
    return endings[0]
