"""The exact workload's scales: powers of two that relate each tensor's integers to real numbers.

A tensor with exponent `e` holds `round(real * 2**e)`. The exponents of activations and of errors
are training state. Each step adjusts them by what the last step measured, as FP8 training does.
"""

from collections.abc import Sequence

from replayaudit.standin.config import Config

#: Master weights carry this many bits below the weights as used.
MASTER_BITS = 16

#: A float32 kernel can drop at most this many bits and stay exact.
_MAX_SHIFT = 17


def _clamp(value: int, low: int, high: int) -> int:
    return max(low, min(value, high))


def input_exponent(config: Config) -> int:
    """Puts one standard deviation at about a quarter of the limit."""
    return (config.limit + 1).bit_length() - 3


def weight_exponent(config: Config) -> int:
    """The same for weights, whose standard deviation starts at sqrt(2 / width)."""
    return (((config.limit + 1) ** 2 * config.width // 32).bit_length() - 1) // 2


def scale_moves(config: Config, statistics: Sequence[int]) -> list[int]:
    """Keeps each tensor's root mean square between a seventh and a third of the limit."""
    *energies, rows = statistics
    full = config.limit**2 * rows
    return [(0 < 49 * energy < full) - (9 * energy > full) for energy in energies]


class Scales:
    """The exponents nearest to `wanted` that the kernels can apply, and the shifts between them."""

    def __init__(self, config: Config, wanted: Sequence[int]) -> None:
        self._config, layers = config, config.layers
        self.wanted = list(wanted)
        self._weight = weight = weight_exponent(config)
        first = input_exponent(config)
        self.inputs = inputs = [first]  #: of each layer's input
        for exponent in wanted[1:layers]:
            highest = min(first + 5, weight + inputs[-1] - 1)
            inputs.append(_clamp(exponent, max(0, first - 2), highest))
        self.errors = errors = [0] * layers  #: of the error at each layer's output
        self.backward = [0] * layers  #: the shift that makes each layer's error
        product = weight + inputs[-1]
        for layer in reversed(range(layers)):
            exponent = _clamp(wanted[layers + layer], 0, 20)
            errors[layer] = _clamp(exponent, product - _MAX_SHIFT, product - 1)
            self.backward[layer] = product - errors[layer]
            product = weight + errors[layer]
        self.forward = [weight + inputs[i] - inputs[i + 1] for i in range(layers - 1)]
        self.bias = [MASTER_BITS - exponent for exponent in inputs]
        self.target = weight + inputs[-1] - first

    def exponents(self) -> list[int]:
        return self.inputs + self.errors

    def shifts(self) -> list[int]:
        return [*self.forward, *self.backward, *self.bias, self.target]

    def adapted(self, statistics: Sequence[int]) -> "Scales":
        moves = scale_moves(self._config, statistics)
        return Scales(self._config, [a + b for a, b in zip(self.exponents(), moves, strict=True)])

    def loss(self, statistics: Sequence[int]) -> float:
        """The mean squared error, for inputs of variance 1."""
        *_, energy, rows = statistics
        return energy / max(rows, 1) / 4.0 ** self.errors[-1]

    def step_shift(self, layer: int, bias: bool) -> int:
        """How far right to shift a summed gradient to get the change in master weights."""
        config = self._config
        # The loss's curvature grows with width and depth, so the learning rate falls with both.
        divisor = config.rows_per_step * config.width * config.layers
        divisor *= 4 if "momentum" in config.features else 1
        gradient = self.errors[layer] + (0 if bias else self.inputs[layer])
        return gradient + (divisor - 1).bit_length() - MASTER_BITS - self._weight
