"""The exact workload's self-check: what must hold between its buffers, in `replayaudit.exact`.

One rule covers every buffer: it is read for the check *after the trainer's last use of it*, and
must then be, bit for bit, what the relations say. `tests/exact/sweep.py` damages each buffer at
each moment to prove this.

A micro-batch's buffers all outlast it, so they are read once, when it is done. The cast and the
update are read tile by tile, while each tile is in cache.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import xxhash

from replayaudit.evidence_pb2 import Claim
from replayaudit.exact import (
    ALL,
    ENERGY,
    WRONG,
    Check,
    CheckBeforeOverwrite,
    Findings,
    Key,
    Keyed,
    Operand,
    Reader,
    Relation,
    Requantise,
    RunningSketch,
    Sketch,
    draw_key,
    tiles,
)
from replayaudit.job import PRIME, Array, Outcome, Update
from replayaudit.standin.config import Config
from replayaudit.standin.data import Batch, Dataset, Rows
from replayaudit.standin.layout import Layout
from replayaudit.standin.scales import Scales, scale_moves
from replayaudit.standin.state import State

Readers = Sequence[Reader]

_MAX_KEPT_EXPONENTS = 256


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
        """The arrays of every key above, found by reflection so that none can be left unguarded."""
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
    """The sketch of a state when it was accepted.

    Its buffers are checked against it at each use.
    """

    weights: int
    momentum: int
    exponents: list[int]

    def outcome(self, findings: Findings, data: DataSums) -> Outcome:
        """The state's fingerprint. Of `findings` it takes only whether a check failed."""
        summary = Findings(findings.kernels, findings.relations)
        summary.record(self.weights, self.momentum, data.digest, *_words(self.exponents))
        summary.failed = findings.failed
        return summary.outcome(self.weights + self.momentum)


class PartOps(NamedTuple):
    """The elementwise operations of a micro-batch. Between them they name all its buffers."""

    activations: list[Requantise]  #: of each layer but the last
    errors: list[Requantise]  #: of each layer


class WeightsCheck:
    """The weights and biases as used are the accepted state's, rounded.

    It serves every step that has the same buffers and the same `exponents`.
    """

    def __init__(
        self,
        check: Check,
        keys: Keys,
        config: Config,
        exponents: list[int],
        casts: Sequence[Requantise],
    ) -> None:
        """`casts` has each layer's weights and then its bias."""
        self._check, self._shifts = check, Scales(config, exponents).shifts()
        self._masters: list[Sketch] = []
        self._readers: list[Reader] = []
        self._results: list[Sketch] = []
        self.weights: list[Operand] = []
        self.biases: list[Sketch] = []
        #: The checks of micro-batches that use these weights, by what sets one apart.
        self.parts: dict[object, PartCheck] = {}
        for number, op in enumerate(casts):
            layer, bias = divmod(number, 2)
            rows = (keys.biases if bias else keys.inputs)[layer]
            if bias:
                self.biases.append(result := check.sketch(op.result, rows, keys.outputs))
            else:
                self.weights.append(result := check.operand(op.result, rows, keys.outputs))
            self._masters.append(master := check.sketch(op.source, rows, keys.outputs))
            self._readers.append(check.reader(Relation(op, master, result)))
            self._results.append(result)

    def begin(self) -> None:
        self._check.begin()
        #: For each cast, the running sketch of its result after each tile.
        self._so_far: list[dict[int, int]] = [{} for _ in self._readers]

    def read(self, number: int, tile: slice) -> None:
        """Call it after each tile of each cast."""
        self._readers[number].read(tile)
        self._so_far[number][tile.start] = self._check.results.item(self._results[number].at)

    def finish(self, state: StateSketch, scales: Scales) -> None:
        check, shifts = self._check, scales.shifts()
        findings = check.finish()
        findings.equal(sum(map(check.value, self._masters)), state.weights)
        findings.require(scales.wanted == state.exponents and shifts == self._shifts)
        findings.record(*shifts, *_words(scales.wanted))
        self.bias_sketches = list(map(check.value, self.biases))
        self.outcome = findings.outcome(0)

    def checks_before_overwrite(self) -> list[CheckBeforeOverwrite]:
        """The weights as used serve a whole step, until the update overwrites them."""
        if self.outcome.checks == Claim.failed:  # There is an alarm already.
            return []
        looks = []
        for weights, so_far in zip(self.weights, self._so_far[::2], strict=True):
            before, by_tile = 0, {}
            for top, value in so_far.items():
                before, by_tile[top] = value, (value - before) % PRIME
            looks.append(CheckBeforeOverwrite(self._check.kernels, weights, by_tile))
        return looks


class PartCheck:
    """One micro-batch, from its rows in the dataset to its gradient.

    It serves every micro-batch that has the same operations.
    """

    def __init__(
        self, check: Check, keys: Keys, weights: WeightsCheck, ops: PartOps, gradient: Array
    ) -> None:
        self._check, self._keys = check, keys
        self._gradient_buffer = Keyed(gradient, keys.parameters, keys.outputs)
        self._is_large = len(tiles(*gradient.shape)) > 1
        examples, last, batch = keys.examples, len(ops.errors) - 1, ops.errors[-1].target
        assert batch is not None
        inputs = [check.operand(batch, examples, keys.inputs[0])]
        loaded: list[Sketch] = [inputs[0]]
        relations = []

        def forward(layer: int, op: Requantise) -> Sketch:
            product = check.sketch(op.source, examples, keys.outputs)
            check.product(product, inputs[layer].left, weights.weights[layer].right)
            return product

        for layer, op in enumerate(ops.activations):
            inputs.append(check.operand(op.result, examples, keys.inputs[layer + 1]))
            relations.append(Relation(op, forward(layer, op), inputs[-1]))
            if op.gate is not None:
                loaded.append(check.sketch(op.gate, examples, keys.inputs[0]))
        errors = [check.operand(op.result, examples, keys.outputs) for op in ops.errors]
        for layer, op in enumerate(ops.errors):
            if layer == last:
                source = forward(layer, op)
            else:
                source = check.sketch(op.source, examples, keys.inputs[layer + 1])
                check.product(source, errors[layer + 1].left, weights.weights[layer + 1].left)
            relations.append(Relation(op, source, errors[layer]))

        # Check the batch and the masks against the dataset's checksums, which `read` copies here.
        self._data_sums = [np.zeros(len(batch), np.int64) for _ in loaded]
        for sketch, sums in zip(loaded, self._data_sums, strict=True):
            check.product(sketch, sketch.rows, sums)
        self._biases = [
            check.sketch(bias.matrix, rows, keys.outputs)
            for bias, rows in zip(weights.biases, keys.biases, strict=True)
        ]
        results = [relation.result for relation in relations] + self._biases
        self._malformed = [sketch.at + WRONG for sketch in results]
        self._reader = check.reader(*loaded, *relations, *self._biases)
        # The statistics are a zero for the batch, each relation's energy, and the number of rows.
        self._width = width = len(keys.outputs)
        *of_energies, of_rows = (
            int(keys.statistics.values[at // width]) * int(keys.outputs.values[at % width])
            for at in range(1, len(relations) + 2)
        )
        self._energies = [
            (relation.result.at + ENERGY, key)
            for relation, key in zip(relations, of_energies, strict=True)
        ]
        self._sketch_of_rows = len(batch) * of_rows
        # A large gradient's sketch is predicted twice, so that an error in one shows at once.
        ones = np.ones(len(batch), np.int64)
        self._predictions = [
            [
                (
                    check.dot(given.right, error.right),
                    check.dot(ones, error.right),
                    key.values.item(),
                )
                for given, error, key in zip(inputs, errors, keys.biases, strict=True)
            ]
            for _ in range(1 + self._is_large)
        ]

    def read(self, batch: Batch, data: DataSums) -> None:
        """Reads all buffers but the gradient. Call it when the trainer has done with them."""
        for sums, rows in zip(self._data_sums, (batch.inputs, *batch.masks), strict=True):
            sums[:] = data.of(rows)
        self._check.begin()
        self._reader.read(ALL)

    def gradient(self, summed: bool) -> Readers:
        """A large gradient that goes into a sum is not read here.

        Its outcome carries the sketch that it must have, and the sum is checked against those.
        """
        self._gradient = RunningSketch(self._check.kernels, self._gradient_buffer)
        self._deferred = summed and self._is_large and self._check.relations
        return () if self._deferred else (self._gradient,)

    def doubt_gradient(self) -> None:
        """It holds something other than integers, which may have left no trace in the sum."""
        if self._deferred:
            self._deferred = False
            self._gradient.read(ALL)

    def outcome(self, weights: WeightsCheck) -> Outcome:
        check, gradient = self._check, self._gradient
        findings = check.finish()
        if self._deferred:
            gradient.read(self._keys.statistics_rows)
            gradient.value = (gradient.value + self._predicted(1)) % PRIME
        if check.relations:
            findings.equal(gradient.value, self._predicted(0) + self._expected_statistics())
        findings.record(gradient.value)
        if gradient.malformed:
            findings.reject(self._gradient_buffer.matrix)
        # Even without relations, these fail: biases that changed since their cast, and malformed
        # activations or errors.
        for bias, as_cast in zip(self._biases, weights.bias_sketches, strict=True):
            findings.failed |= check.value(bias) != as_cast
        findings.failed |= any(map(check.found.__getitem__, self._malformed))
        findings.include(weights.outcome)
        return findings.outcome(gradient.value)

    def _predicted(self, which: int) -> int:
        """The sketch that the gradients of the weights and biases must have."""
        found, predicted = self._check.found, 0
        for of_weights, of_bias, bias_key in self._predictions[which]:
            predicted += found[of_weights] + found[of_bias] * bias_key
        return predicted

    def _expected_statistics(self) -> int:
        """The sketch that the statistics must have."""
        found, expected = self._check.found, self._sketch_of_rows
        for at, key in self._energies:
            expected += found[at] // self._width * key
        return expected


class UpdateCheck:
    """The update read the accepted state, and its next weights and momentum add up to the old ones.

    A wrong step that went into the next weights and momentum alike is left to the vote: every other
    replica replays the whole update, so checking it here again only costs time.
    """

    def __init__(
        self, check: Check, keys: Keys, config: Config, total: Array, state: State, after: State
    ) -> None:
        """It serves every update that has the same buffers."""
        self._check, self._config = check, config
        self._total = total  # so that no other array gets its id while this check is kept
        rows, total = keys.statistics_rows.start, total.reshape(state.weights.shape)
        buffers = state.weights[:rows], after.momentum[:rows], state.momentum[:rows], total
        self._sketches = [check.sketch(each, keys.parameters, keys.outputs) for each in buffers]
        self._reader = check.reader(*self._sketches)
        self._tile_rows = tiles(*total.shape)[0].stop
        #: The next exponents, by the accepted ones and their moves. The same few keep coming.
        self._next_exponents: dict[tuple[int, ...], list[int]] = {}

    def begin(self, used: Sequence[CheckBeforeOverwrite]) -> None:
        """`used` has each layer's weights as used, if the next momentum is to overwrite them."""
        self._used, self._rows_read = used, 0
        self._check.begin()

    def before_descent(self, layer: int, bias: bool) -> Readers:
        """These must be shown each tile before the kernel writes it."""
        return () if bias else self._used[layer : layer + 1]

    def updated(self, rows: int) -> None:
        """So many rows of the parameters are done. They are read once they fill a tile."""
        if rows - self._rows_read >= self._tile_rows:
            self._reader.read(slice(self._rows_read, rows))
            self._rows_read = rows

    def finish(
        self, accepted: StateSketch, data: DataSums, statistics: Array, state: State, after: State
    ) -> tuple[StateSketch, Update]:
        """`statistics` are the total's."""
        expected = self._expected_exponents(accepted, statistics.tolist())
        self._reader.read(slice(self._rows_read, ALL.stop))
        findings = self._check.finish()
        weights, momentum, old_momentum, total = map(self._check.value, self._sketches)
        sketch = StateSketch(weights, momentum, after.exponents.tolist())
        findings.equal(weights + momentum, accepted.weights)
        findings.require(sketch.exponents == expected)
        # The decay of the momentum and the clamps on the exponents can hide a change to either.
        as_read = StateSketch(accepted.weights, old_momentum, state.exponents.tolist())
        intact = as_read == accepted and not any(look.changed for look in self._used)
        damage = b"" if intact else as_read.outcome(findings, data).fingerprint
        findings.failed |= bool(damage)
        return sketch, Update(sketch.outcome(findings, data), total, damage)

    def _expected_exponents(self, accepted: StateSketch, statistics: list[int]) -> list[int]:
        """A second computation, from the accepted state."""
        key = *accepted.exponents, *scale_moves(self._config, statistics)
        if key not in self._next_exponents:
            if len(self._next_exponents) == _MAX_KEPT_EXPONENTS:
                self._next_exponents.clear()
            scales = Scales(self._config, accepted.exponents)
            self._next_exponents[key] = scales.adapted(statistics).exponents()
        return self._next_exponents[key]
