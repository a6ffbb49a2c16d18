"""The exact workload's training state, and its value at step 0."""

import math
from dataclasses import dataclass

import numpy as np

from replayaudit.job import Array
from replayaudit.standin.chip import allocate
from replayaudit.standin.config import Config
from replayaudit.standin.data import noise
from replayaudit.standin.layout import Layout
from replayaudit.standin.scales import MASTER_BITS, Scales, input_exponent, weight_exponent


@dataclass(frozen=True, slots=True)
class State:
    """`weights` and `momentum` are laid out like a gradient, whose last rows they leave unused."""

    weights: Array
    momentum: Array
    exponents: Array

    def tensors(self, layout: Layout) -> dict[str, Array]:
        rows = layout.parameter_rows
        return {
            "weights": self.weights[:rows],
            "momentum": self.momentum[:rows],
            "scales": self.exponents,
        }

    def buffers(self, layout: Layout) -> dict[str, Array]:
        """The same values, under the names in buffers.py."""
        named = {"scales": self.exponents}
        for layer, bias, rows in layout.tensors:
            kind = "bias" if bias else "weights"
            named[f"{kind}{layer}"] = self.weights[rows]
            named[f"{kind}_momentum{layer}"] = self.momentum[rows]
        return named


def initial_state(config: Config, layout: Layout) -> State:
    width = config.width
    weights, momentum = (allocate(layout.rows, width, np.int32) for _ in range(2))
    # He's initialisation. A uniform draw reaches sqrt(3) standard deviations.
    reach = math.sqrt(6 / width) * 2 ** (weight_exponent(config) + MASTER_BITS)
    for layer, rows in enumerate(layout.weights):
        weights[rows] = noise(config.model_seed, f"weights{layer}", width, width, 127)
        weights[rows] *= int(reach / 127 / (2 if layer == config.layers - 1 else 1))
    exponents = Scales(config, [input_exponent(config)] * (2 * config.layers)).exponents()
    return State(weights, momentum, np.array(exponents, np.int32))
