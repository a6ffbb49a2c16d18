"""A ReLU autoencoder in exact arithmetic: small integers, held in float32 for the BLAS.

The cast and the update show their check every tile while that is in cache. With no check, buffers
are not cut into tiles and no audit code runs.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np

from replayaudit.exact import ALL, Requantise, tiles
from replayaudit.job import Array
from replayaudit.standin.checks import PartCheck, PartOps, Readers, UpdateCheck, WeightsCheck
from replayaudit.standin.chip import Chip, Descent, allocate
from replayaudit.standin.config import BIAS_LIMIT, Config
from replayaudit.standin.data import Batch, Dataset
from replayaudit.standin.layout import Layout
from replayaudit.standin.scales import MASTER_BITS, Scales
from replayaudit.standin.state import State


def _tiles(buffer: Array, checked: object) -> tuple[slice, ...]:
    return tiles(*buffer.shape) if checked else (ALL,)


@dataclass(slots=True)
class Propagation:
    """A micro-batch on its way forward and back. Advance `rest` to compute it, a call at a time."""

    batch: Batch
    ops: PartOps
    energies: list[int]
    rest: Iterator[bool] = field(init=False)


class Network:
    def __init__(self, config: Config, layout: Layout, data: Dataset) -> None:
        self._config, self._layout, self._data, self._limit = config, layout, data, config.limit

        def activations(count: int) -> list[Array]:
            return [allocate(config.rows, config.width, np.float32) for _ in range(count)]

        layers = config.layers
        self._inputs, self._errors = activations(layers), activations(layers)
        if config.audit == "off":  # Nothing will read a product again, and in place is faster.
            self._products = [*self._inputs[1:], self._errors[-1]]
            self._back_products = self._errors[:-1]
        else:
            self._products, self._back_products = activations(layers), activations(layers - 1)
        self._masks = activations(layers - 1 if "masks" in data.tables else 0)
        #: One micro-batch's gradient.
        self.part = allocate(layout.rows, config.width, np.float32)
        self._old_tile = allocate(tiles(*self.part.shape)[0].stop, config.width, np.int32)

    def probe(self, chip: Chip, scratch: Array) -> None:
        """Shows the chip each shape of product that it will be asked for."""
        square = scratch.view(np.float32)[self._layout.weights[0]]
        for rows in set(self._data.sizes()):
            inputs, errors = self._inputs[0][:rows], self._errors[0][:rows]
            chip.probe(inputs, square, errors)
            chip.probe(inputs, square.T, errors)
            chip.probe(inputs.T, errors, square)

    def casts(self, master: Array, scales: Scales, used: Array) -> list[Requantise]:
        """The operations that round the master weights to the weights as used."""
        ops = []
        for layer, bias, rows in self._layout.tensors:
            shift, limit = (scales.bias[layer], BIAS_LIMIT) if bias else (MASTER_BITS, self._limit)
            ops.append(Requantise(master[rows], used[rows], shift, -limit, limit))
        return ops

    def cast(self, chip: Chip, check: WeightsCheck | None, ops: list[Requantise]) -> Iterator[bool]:
        """Does one tile each time that it is advanced."""
        for number, op in enumerate(ops):
            name = f"{'bias' if number % 2 else 'weights'}_as_used{number // 2}"
            for tile in _tiles(op.result, check):
                chip.requantise(name, op, tile, None)
                if check:
                    check.read(number, tile)
                yield True

    def propagate(self, chip: Chip, batch: Batch, scales: Scales, used: Array) -> Propagation:
        """Begins a micro-batch. That writes only activations, and the biases' rows of `part`."""
        begun = Propagation(batch, PartOps([], []), [0] * (2 * self._config.layers))
        begun.rest = self._propagating(chip, batch, begun.ops, begun.energies, scales, used)
        return begun

    def differentiate(self, chip: Chip, begun: Propagation) -> None:
        """Finishes a micro-batch, and leaves its gradient for `collect`."""
        all(begun.rest)
        layout, (rows, width) = self._layout, begun.ops.errors[0].result.shape
        for layer in reversed(range(self._config.layers)):
            operands = self._inputs[layer][:rows].T, self._errors[layer][:rows]
            chip.product(f"weight_gradient{layer}", *operands, self.part[layout.weights[layer]])

        tail = self.part[layout.parameter_rows :].reshape(-1)
        statistics = [energy // width for energy in begun.energies] + [rows]
        chip.store("statistics", statistics + [0] * (len(tail) - len(statistics)), tail)

    def _propagating(
        self,
        chip: Chip,
        batch: Batch,
        ops: PartOps,
        energies: list[int],
        scales: Scales,
        used: Array,
    ) -> Iterator[bool]:
        layout, limit, last = self._layout, self._limit, self._config.layers - 1
        source = self._data.read(batch.inputs)
        rows = len(source)
        inputs = [buffer[:rows] for buffer in self._inputs]
        errors = [buffer[:rows] for buffer in self._errors]
        weights = [used[span] for span in layout.weights]

        chip.load("batch", source, inputs[0])
        for layer in range(last + 1):
            product, bias = self._products[layer][:rows], used[layout.biases[layer].start]
            chip.product(f"product{layer}", inputs[layer], weights[layer], product)
            yield True
            if layer == last:
                break
            gate = None
            if batch.masks:
                gate = self._masks[layer][:rows]
                chip.load(f"mask{layer}", self._data.read(batch.masks[layer]), gate)
            shift = scales.forward[layer]
            op = Requantise(product, inputs[layer + 1], shift, 0, limit, bias, gate=gate)
            energies[layer + 1] = chip.requantise(f"relu{layer}", op, ALL, None)
            ops.activations.append(op)

        for layer in range(last, -1, -1):
            reach = 0 if batch.weightless else limit
            rounding = scales.backward[layer], -reach, reach
            if layer == last:
                op = Requantise(product, errors[layer], *rounding, bias, inputs[0], scales.target)
            else:
                product, above = self._back_products[layer][:rows], layer + 1
                chip.product(f"back_product{layer}", errors[above], weights[above].T, product)
                yield True
                op = Requantise(product, errors[layer], *rounding, gate=inputs[above])
            sums = self.part[layout.biases[layer]]
            energies[last + 1 + layer] = chip.requantise(f"error{layer}", op, ALL, sums)
            ops.errors.insert(0, op)
            chip.wrote(f"bias_gradient{layer}", sums, ALL)

    def collect(
        self, chip: Chip, check: PartCheck | None, into: Array | None, first: bool, more: Readers
    ) -> None:
        """Adds the micro-batch's gradient to `into`, if given. `more` also reads every tile."""
        readers = (*check.gradient(summed=into is not None), *more) if check else ()
        exact = True
        for tile in _tiles(self.part, readers):
            if into is not None:
                exact &= chip.accumulate("gradient", self.part, into, tile, first, bool(check))
            for reader in readers:
                reader.read(tile)
        if check and not exact:
            check.doubt_gradient()

    def descend(
        self, chip: Chip, check: UpdateCheck | None, total: Array, state: State, after: State | None
    ) -> list[Descent]:
        """Updates `state` in place, and returns the operations that did so.

        With `after`, only the weights change in place, and each operation can be undone. `after`
        gets the next momentum and exponents, so that the old ones can be checked after their last
        use.
        """
        features = self._config.features
        scales = Scales(self._config, chip.fetch(state.exponents))
        largest_step = 1 << (MASTER_BITS - 3 if "grad_clip" in features else 24)
        decay, ops = 3 if "momentum" in features else 0, []
        for layer, bias, rows in self._layout.tensors:
            shift = scales.step_shift(layer, bias)
            up, down = min(max(-shift, 0), 24), min(max(shift, 0), 28)
            cap = max(1, min(largest_step << down >> up, 1 << 29))
            gradient, limit = total[rows], self._limit << MASTER_BITS
            buffers = gradient, state.weights[rows], state.momentum[rows]
            kept = (self._old_tile, after.momentum[rows]) if after else (None, None)
            ops.append(op := Descent(*buffers, cap, up, down, decay, limit, *kept))
            kind = "bias" if bias else "weights"
            names = f"{kind}{layer}", f"{kind}_momentum{layer}"
            before = check.before_descent(layer, bias) if check else ()
            for tile in _tiles(gradient, check):
                for reader in before:
                    reader.read(tile)
                chip.descend(names, op, tile)
                if check:
                    check.updated(rows.start + tile.stop)
        adapted = scales.adapted(chip.fetch(self.statistics(total)))
        chip.store("scales", adapted.exponents(), (after or state).exponents)
        return ops

    def statistics(self, total: Array) -> Array:
        return total[self._layout.parameter_rows :].reshape(-1)[: self._layout.statistics]
