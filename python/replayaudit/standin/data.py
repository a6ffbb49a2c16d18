"""Seeded training data, and which rows of it each micro-batch gets."""

import hashlib
import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from replayaudit.job import Array
from replayaudit.standin.config import Config


def noise(seed: int, name: str, rows: int, columns: int, limit: int) -> Array:
    """Integers within ±limit. Only a generator's raw stream is the same in every NumPy release."""
    entropy = int.from_bytes(hashlib.sha256(f"{seed}/{name}".encode()).digest())
    raw = np.random.PCG64(entropy).random_raw(-(-rows * columns // 4)).view("<u2")
    values: Array = (raw[: rows * columns] % (2 * limit + 1)).view(np.int16) - limit
    return values.astype(np.int8).reshape(rows, columns)


@dataclass(frozen=True, slots=True)
class Rows:
    """A run of rows in one of the dataset's tables."""

    table: str
    span: slice


@dataclass(frozen=True, slots=True)
class Batch:
    inputs: Rows
    masks: list[Rows]  #: with dropout, one for each hidden layer
    weightless: bool  #: every row is masked out of the loss


class Dataset:
    """Points near a subspace, so that an autoencoder has something to learn."""

    def __init__(self, config: Config, spread: int) -> None:
        self._config = config
        self.seed = config.data_seed  #: of the order in which the rows are used
        seed, width, limit = config.model_seed, config.width, config.limit
        self._length = length = max(2048, 2 * config.rows)
        rank = min(16, width // 4)
        causes = noise(seed, "causes", length, rank, 7).astype(np.float32)
        effects = noise(seed, "effects", rank, width, 7).astype(np.float32)
        # Each factor has a variance of 56/3. One rounding of an exact product is the same anywhere.
        points = causes @ effects
        points *= np.float32(spread / (56 / 3 * math.sqrt(rank)))
        np.rint(points, out=points)
        points += noise(seed, "blur", length, width, 1)
        plain = points.clip(-limit, limit, out=points).astype(np.int8)
        odd: dict[str, Callable[[], Array]] = {
            "overflow": lambda: np.sign(plain) * np.int8(limit),
            "loss_spike": lambda: noise(seed, "spike", length, width, limit),
            "denormal": lambda: noise(seed, "faint", length, width, 1),
        }
        self.tables: dict[str, Array] = {"plain": plain}
        self.tables |= {kind: odd[kind]() for kind in odd.keys() & config.anomalies.values()}
        if "dropout" in config.features:
            self.tables["masks"] = (noise(seed, "masks", length, width, 4) != 0).astype(np.int8)

    def batch(self, step: int, rank: int, part: int) -> Batch:
        config = self._config
        masks = config.layers - 1 if "masks" in self.tables else 0
        name = f"{self.seed}/{step}/{rank}/{part}".encode()
        draws = memoryview(hashlib.shake_128(name).digest(4 * (masks + 2))).cast("I")
        sizes = self.sizes()
        rows = sizes[draws[0] % len(sizes)]
        starts = [draw % (self._length - rows + 1) for draw in draws[1:]]
        spans = [slice(start, start + rows) for start in starts]
        anomaly = config.anomalies.get(step, "plain")
        inputs = Rows(anomaly if anomaly in self.tables else "plain", spans[0])
        return Batch(inputs, [Rows("masks", span) for span in spans[1:]], anomaly == "zero_grad")

    def sizes(self) -> list[int]:
        """The numbers of rows that a micro-batch can have."""
        rows = self._config.rows
        if "uneven_batches" in self._config.features:
            return [rows, max(1, rows - 1), max(1, rows * 3 // 4), max(1, rows // 3)]
        return [rows]

    def read(self, rows: Rows) -> Array:
        return self.tables[rows.table][rows.span]
