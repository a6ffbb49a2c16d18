"""A ReLU autoencoder in exact arithmetic: small integers, held in float32 for the BLAS.

Each pass runs on a chip, and shows its check every tile while that is in cache. With no check,
buffers are not cut into tiles and no audit code runs.
"""

import numpy as np

from replayaudit.exact import ALL, Requantise, tiles
from replayaudit.job import Array
from replayaudit.standin.checks import PartCheck, Readers, UpdateCheck, WeightsCheck
from replayaudit.standin.chip import Chip, Descent, allocate
from replayaudit.standin.config import BIAS_LIMIT, Config
from replayaudit.standin.data import Batch, Dataset
from replayaudit.standin.layout import Layout
from replayaudit.standin.scales import MASTER_BITS, Scales
from replayaudit.standin.state import State


def _tiles(buffer: Array, readers: Readers) -> tuple[slice, ...]:
    return tiles(*buffer.shape) if readers else (ALL,)


def _requantise(
    chip: Chip, name: str, op: Requantise, readers: Readers, sums: Array | None = None
) -> int:
    energy = 0
    for tile in _tiles(op.result, readers):
        energy += chip.requantise(name, op, tile, sums)
        for reader in readers:
            reader.read(tile)
    return energy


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

    def probe(self, chip: Chip, scratch: Array) -> None:
        """Shows the chip each shape of product that it will be asked for."""
        square = scratch.view(np.float32)[self._layout.weights[0]]
        for rows in set(self._data.sizes()):
            inputs, errors = self._inputs[0][:rows], self._errors[0][:rows]
            chip.probe(inputs, square, errors)
            chip.probe(inputs, square.T, errors)
            chip.probe(inputs.T, errors, square)

    def cast(
        self, chip: Chip, check: WeightsCheck | None, master: Array, scales: Scales, used: Array
    ) -> None:
        """Rounds the master weights to the weights as used."""
        for layer, bias, rows in self._layout.tensors:
            shift, limit = (scales.bias[layer], BIAS_LIMIT) if bias else (MASTER_BITS, self._limit)
            op = Requantise(master[rows], used[rows], shift, -limit, limit)
            name = f"{'bias' if bias else 'weights'}_as_used{layer}"
            _requantise(chip, name, op, check.cast(layer, bias, op) if check else ())

    def differentiate(
        self, chip: Chip, check: PartCheck | None, batch: Batch, scales: Scales, used: Array
    ) -> None:
        """Leaves one micro-batch's gradient for `collect`."""
        layout, limit, last = self._layout, self._limit, self._config.layers - 1
        source = self._data.read(batch.inputs)
        rows, width = source.shape
        inputs = [buffer[:rows] for buffer in self._inputs]
        errors = [buffer[:rows] for buffer in self._errors]
        weights = [used[span] for span in layout.weights]
        energies = [0] * (2 * last + 2)

        chip.load("batch", source, inputs[0])
        if check:
            check.batch(batch.inputs, inputs[0])
        for layer in range(last + 1):
            product, bias = self._products[layer][:rows], used[layout.biases[layer].start]
            chip.product(f"product{layer}", inputs[layer], weights[layer], product)
            if layer == last:
                break
            mask = gate = None
            if batch.masks:
                mask, gate = batch.masks[layer], self._masks[layer][:rows]
                chip.load(f"mask{layer}", self._data.read(mask), gate)
            shift = scales.forward[layer]
            op = Requantise(product, inputs[layer + 1], shift, 0, limit, bias, gate=gate)
            readers = check.activation(layer, op, mask) if check else ()
            energies[layer + 1] = _requantise(chip, f"relu{layer}", op, readers)

        for layer in range(last, -1, -1):
            reach = 0 if batch.weightless else limit
            rounding = scales.backward[layer], -reach, reach
            if layer == last:
                op = Requantise(product, errors[layer], *rounding, bias, inputs[0], scales.target)
            else:
                product, above = self._back_products[layer][:rows], layer + 1
                chip.product(f"back_product{layer}", errors[above], weights[above].T, product)
                op = Requantise(product, errors[layer], *rounding, gate=inputs[above])
            sums = self.part[layout.biases[layer]]
            readers = check.error(layer, op) if check else ()
            energies[last + 1 + layer] = _requantise(chip, f"error{layer}", op, readers, sums)
            chip.wrote(f"bias_gradient{layer}", sums, ALL)
            # Before the layer below, whose gate is then the last use of this layer's input.
            gradient = self.part[layout.weights[layer]]
            chip.product(f"weight_gradient{layer}", inputs[layer].T, errors[layer], gradient)

        tail = self.part[layout.parameter_rows :].reshape(-1)
        statistics = [energy // width for energy in energies] + [rows]
        chip.store("statistics", statistics + [0] * (len(tail) - len(statistics)), tail)
        if check:
            check.after_last_use()

    def collect(
        self, chip: Chip, check: PartCheck | None, into: Array | None, first: bool, more: Readers
    ) -> None:
        """Adds the micro-batch's gradient to `into`, if given. `more` also reads every tile."""
        readers = (*check.gradient(self.part, summed=into is not None), *more) if check else ()
        exact = True
        for tile in _tiles(self.part, readers):
            if into is not None:
                exact &= chip.accumulate("gradient", self.part, into, tile, first, bool(check))
            for reader in readers:
                reader.read(tile)
        if check and not exact:
            check.doubt_gradient()

    def descend(
        self, chip: Chip, check: UpdateCheck | None, total: Array, state: State, spare: State | None
    ) -> None:
        """Updates `state` in place.

        With `spare`, only the weights change in place. `spare` gets a copy of the old weights, and
        the next momentum and exponents, so that the old ones can be checked after their last use.
        """
        features = self._config.features
        scales = Scales(self._config, chip.fetch(state.exponents))
        largest_step = 1 << (MASTER_BITS - 3 if "grad_clip" in features else 24)
        decay = 3 if "momentum" in features else 0
        for layer, bias, rows in self._layout.tensors:
            shift = scales.step_shift(layer, bias)
            up, down = min(max(-shift, 0), 24), min(max(shift, 0), 28)
            cap = max(1, min(largest_step << down >> up, 1 << 29))
            gradient, limit = total[rows], self._limit << MASTER_BITS
            buffers = gradient, state.weights[rows], state.momentum[rows]
            kept = (spare.weights[rows], spare.momentum[rows]) if spare else (None, None)
            op = Descent(*buffers, cap, up, down, decay, limit, *kept)
            kind = "bias" if bias else "weights"
            names = f"{kind}{layer}", f"{kind}_momentum{layer}"
            before = check.before_descent(layer, bias) if check else ()
            readers = check.descent(layer, bias, op) if check else ()
            for tile in _tiles(gradient, readers):
                for reader in before:
                    reader.read(tile)
                chip.descend(names, op, tile)
                for reader in readers:
                    reader.read(tile)
        adapted = scales.adapted(chip.fetch(self.statistics(total)))
        chip.store("scales", adapted.exponents(), (spare or state).exponents)

    def statistics(self, total: Array) -> Array:
        return total[self._layout.parameter_rows :].reshape(-1)[: self._layout.statistics]
