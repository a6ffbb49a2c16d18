"""The layout of the exact workload's flat parameter and gradient buffers, of `width` columns."""

from replayaudit.standin.config import Config


class Layout:
    """Each layer's weights and then its bias. A gradient ends with statistics for the scales."""

    def __init__(self, config: Config) -> None:
        width, layers = config.width, config.layers
        tops = [layer * (width + 1) for layer in range(layers)]
        self.weights = [slice(top, top + width) for top in tops]
        self.biases = [slice(top + width, top + width + 1) for top in tops]
        self.parameter_rows = layers * (width + 1)
        #: How many statistics there are: the sum of squares ("energy") of each layer's input and of
        #: each layer's error, and the number of rows.
        self.statistics = 2 * layers + 1
        self.rows = self.parameter_rows + -(-self.statistics // width)
        #: (layer, whether it is the bias, rows) for every tensor.
        self.tensors = [
            (layer, bias, (self.biases if bias else self.weights)[layer])
            for layer in range(layers)
            for bias in (False, True)
        ]
