"""What must hold between the stand-in's buffers, said with `replayaudit.exact`.

One rule covers every buffer: it is read for the check *after the trainer's last use of it*, and
must then be, bit for bit, what the relations say. A buffer that had to be read earlier, for a
relation, is read again. `tests/exact/sweep.py` damages each buffer at each moment to prove this.

Each method that returns readers is called before a kernel, and the trainer shows them every tile as
it goes. Their order matters: a relation, then its other inputs.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
import xxhash

from replayaudit.evidence_pb2 import Claim
from replayaudit.exact import (
    ALL,
    Check,
    CheckBeforeOverwrite,
    Key,
    Operand,
    Reader,
    Relation,
    Requantise,
    Sketch,
    draw_key,
    tiles,
)
from replayaudit.job import PRIME, Array, Outcome, Update
from replayaudit.standin.chip import Descent
from replayaudit.standin.config import Config
from replayaudit.standin.data import Dataset, Rows
from replayaudit.standin.layout import Layout
from replayaudit.standin.scales import Scales

Readers = Sequence[Reader]


def _words(exponents: Sequence[int]) -> list[int]:
    return [exponent % 2**64 for exponent in exponents]


class Keys:
    """One key runs down all the parameters' rows, so a gradient's sketch is also its checksum."""

    def __init__(self, config: Config, layout: Layout, run_key: bytes) -> None:
        self.examples = draw_key(run_key, "examples", config.rows)
        self.outputs = draw_key(run_key, "outputs", config.width)
        self.parameters = draw_key(run_key, "parameters", layout.rows)
        self.inputs = [self.parameters[rows] for rows in layout.weights]
        self.biases = [self.parameters[row] for row in layout.biases]
        self.statistics_rows = slice(layout.parameter_rows, layout.rows)
        self.statistics = self.parameters[self.statistics_rows]

    def arrays(self) -> dict[str, Array]:
        """Those of every key above, so that a new key cannot be left out of the seal."""
        return {
            f"key_{name}{number}_{limb}": array
            for name, keys in vars(self).items()
            for number, key in enumerate(keys if isinstance(keys, list) else [keys])
            if isinstance(key, Key)
            for limb, array in enumerate(key.arrays)
            if array.size
        }


class DataSums:
    """A checksum of each row of the dataset, taken once, against which every batch is checked."""

    def __init__(self, data: Dataset, columns: Key) -> None:
        self._sums = {
            name: np.concatenate([table[tile] @ columns.values for tile in tiles(*table.shape)])
            for name, table in data.tables.items()
        }
        #: Goes into the state's fingerprint, so that replicas also vote on their data.
        self.digest = xxhash.xxh3_64_intdigest(self._sums["plain"].data)

    def arrays(self) -> dict[str, Array]:
        return {f"sums_{table}": sums for table, sums in self._sums.items()}

    def of(self, rows: Rows) -> Array:
        return self._sums[rows.table][rows.span]


@dataclass(frozen=True, slots=True)
class StateSketch:
    """What a state held when it was accepted. Its buffers are held to this at every use."""

    weights: int
    momentum: int
    exponents: list[int]

    def outcome(self, check: Check, data: DataSums) -> Outcome:
        summary = Check(check.kernels, check.relations)
        summary.record(self.weights, self.momentum, data.digest, *_words(self.exponents))
        summary.failed = check.failed
        return summary.outcome(self.weights + self.momentum)


class WeightsCheck:
    """The weights and biases as used are the accepted state's, rounded."""

    def __init__(self, check: Check, keys: Keys) -> None:
        self._check, self._keys = check, keys
        self._masters: list[Sketch] = []
        self.weights: list[Operand] = []
        self.biases: list[Sketch] = []

    def cast(self, layer: int, bias: bool, op: Requantise) -> Readers:
        check, columns = self._check, self._keys.outputs
        if bias:
            rows = self._keys.biases[layer]
            self.biases.append(result := check.sketch(op.result, rows, columns))
        else:
            rows = self._keys.inputs[layer]
            self.weights.append(result := check.operand(op.result, rows, columns))
        self._masters.append(master := check.sketch(op.source, rows, columns))
        return (check.requantise(op, master, result),)

    def finish(self, config: Config, state: StateSketch, scales: Scales) -> None:
        check = self._check
        check.equal(sum(master.value for master in self._masters), state.weights)
        check.require(scales.wanted == state.exponents)
        check.require(scales.shifts() == Scales(config, state.exponents).shifts())
        check.record(*scales.shifts(), *_words(scales.wanted))
        self.outcome = check.outcome(0)

    def last_looks(self) -> list[CheckBeforeOverwrite]:
        """The weights as used serve a whole step, until the update overwrites them."""
        passed = self.outcome.checks != Claim.failed  # If not, there is an alarm already.
        return [
            CheckBeforeOverwrite(self._check.kernels, weights) for weights in self.weights if passed
        ]


class PartCheck:
    """One micro-batch, from its rows in the dataset to its gradient."""

    def __init__(self, check: Check, keys: Keys, data: DataSums, weights: WeightsCheck) -> None:
        self._check, self._keys, self._data, self._weights = check, keys, data, weights
        self._inputs: list[Operand] = []
        self._errors: dict[int, Operand] = {}
        self._energies: dict[int, Relation] = {}
        self._products: list[tuple[Sketch, Array, Array]] = []
        self._layers = len(keys.inputs)

    def batch(self, rows: Rows, buffer: Array) -> None:
        """The batch is held to the dataset's checksums, so it needs only `after_last_use`."""
        batch = self._check.operand(buffer, self._keys.examples, self._keys.inputs[0])
        self._inputs.append(batch)
        self._products.append((batch, batch.rows, self._data.of(rows)))

    def activation(self, layer: int, op: Requantise, mask: Rows | None) -> Readers:
        check, keys = self._check, self._keys
        self._inputs.append(
            result := check.operand(op.result, keys.examples, keys.inputs[layer + 1])
        )
        source = self._forward(layer, op.source)
        self._energies[layer + 1] = relation = check.requantise(op, source, result)
        readers: list[Reader] = [relation]
        if mask is not None and op.gate is not None:
            readers.append(gate := check.sketch(op.gate, keys.examples, keys.inputs[0]))
            self._products.append((gate, gate.rows, self._data.of(mask)))
        return readers

    def error(self, layer: int, op: Requantise) -> Readers:
        check, keys = self._check, self._keys
        self._errors[layer] = result = check.operand(op.result, keys.examples, keys.outputs)
        inputs: Readers = ()
        if op.target is not None:  # The target is the batch, which has a later use.
            source = self._forward(layer, op.source)
        else:  # The gate is the activation, in its last use.
            inputs = (check.again(self._inputs[layer + 1]),)
            source = check.sketch(op.source, keys.examples, keys.inputs[layer + 1])
            above = self._errors[layer + 1].left, self._weights.weights[layer + 1].left
            self._products.append((source, *above))
        self._energies[self._layers + layer] = relation = check.requantise(op, source, result)
        return relation, *inputs

    def gradient(self, buffer: Array, summed: bool) -> Readers:
        """A large gradient that goes into a sum is not read here.

        Its outcome carries the sketch that it must have, and the sum is held to the sum of those.
        """
        check, keys = self._check, self._keys
        self._gradient = check.sketch(buffer, keys.parameters, keys.outputs)
        self._deferred = summed and check.relations and len(tiles(*buffer.shape)) > 1
        return () if self._deferred else (self._gradient,)

    def doubt_gradient(self) -> None:
        """It holds something other than integers, which may have left no trace in the sum."""
        if self._deferred:
            self._deferred = False
            self._gradient.read(ALL)

    def after_last_use(self) -> None:
        """Reads the buffers whose last use is a product, and the biases."""
        self._inputs[0].read(ALL)
        for first in *reversed(self._errors.values()), *self._weights.biases:
            self._check.again(first).read(ALL)

    def outcome(self) -> Outcome:
        check = self._check
        if check.relations:
            for product in self._products:
                check.product(*product)
            if self._deferred:  # Predicted twice, so that a slip in the prediction shows now.
                self._gradient.read(self._keys.statistics_rows)
                self._gradient.value = (self._gradient.value + self._expected_gradient()) % PRIME
            expected = self._expected_gradient() + self._expected_statistics()
            check.equal(self._gradient.value, expected)
        check.include(self._weights.outcome)
        return check.outcome(self._gradient.value)

    def _forward(self, layer: int, product: Array) -> Sketch:
        sketch = self._check.sketch(product, self._keys.examples, self._keys.outputs)
        self._products.append(
            (sketch, self._inputs[layer].left, self._weights.weights[layer].right)
        )
        return sketch

    def _expected_gradient(self) -> int:
        check, keys = self._check, self._keys
        ones, expected = np.ones(len(self._inputs[0].rows), np.int64), 0
        for layer, error in self._errors.items():
            expected += check.dot(self._inputs[layer].right, error.right)
            expected += check.dot(ones, error.right) * keys.biases[layer].values.item()
        return expected

    def _expected_statistics(self) -> int:
        keys, (rows, width), expected = self._keys, self._inputs[0].matrix.shape, 0
        statistics = {at: relation.energy // width for at, relation in self._energies.items()}
        for at, value in (statistics | {2 * self._layers: rows}).items():
            row, column = divmod(at, width)
            expected += value * keys.statistics.values.item(row) * keys.outputs.values.item(column)
        return expected


class Exponents(NamedTuple):
    """The scales' exponents around an update."""

    old: list[int]  #: as stored, after the update has used them
    next: list[int]  #: as stored
    expected: list[int]  #: the next ones, computed a second time from the accepted state


class UpdateCheck:
    """The update read the accepted state, and its next weights and momentum add up to the old ones.

    A wrong step that went into the next weights and momentum alike is left to the vote: every other
    replica replays the whole update, so checking it here again only costs time.
    """

    def __init__(self, check: Check, keys: Keys, used: Sequence[CheckBeforeOverwrite]) -> None:
        """`used` has each layer's weights as used, if the next momentum is to overwrite them."""
        self._check, self._keys, self._used = check, keys, used
        self._weights: list[Sketch] = []
        self._momentum: list[Sketch] = []
        self._old_momentum: list[Sketch] = []
        self._total: list[Sketch] = []

    def before_descent(self, layer: int, bias: bool) -> Readers:
        """These must be shown each tile before the kernel writes it."""
        return () if bias else self._used[layer : layer + 1]

    def descent(self, layer: int, bias: bool, op: Descent) -> Readers:
        assert op.next_momentum is not None, "the old momentum must outlast its use"
        check, keys = self._check, self._keys
        rows = keys.biases[layer] if bias else keys.inputs[layer]
        groups = self._weights, self._momentum, self._old_momentum, self._total
        buffers = op.weights, op.next_momentum, op.momentum, op.gradient
        for group, buffer in zip(groups, buffers, strict=True):
            group.append(check.sketch(buffer, rows, keys.outputs))
        return [group[-1] for group in groups]

    def finish(
        self, accepted: StateSketch, data: DataSums, total: Array, exponents: Exponents
    ) -> tuple[StateSketch, Update]:
        check, keys = self._check, self._keys
        self._total.append(check.sketch(total[keys.statistics_rows], keys.statistics, keys.outputs))
        self._total[-1].read(ALL)
        after = StateSketch(_sum(self._weights), _sum(self._momentum), exponents.next)
        check.equal(after.weights + after.momentum, accepted.weights)
        check.require(exponents.next == exponents.expected)
        # The decay of the momentum and the clamps on the exponents can hide a change to either.
        as_read = replace(accepted, momentum=_sum(self._old_momentum), exponents=exponents.old)
        intact = as_read == accepted and not any(look.changed for look in self._used)
        damage = b"" if intact else as_read.outcome(check, data).fingerprint
        check.failed |= bool(damage)
        return after, Update(after.outcome(check, data), _sum(self._total), damage)


def _sum(sketches: Sequence[Sketch]) -> int:
    return sum(sketch.value for sketch in sketches) % PRIME
