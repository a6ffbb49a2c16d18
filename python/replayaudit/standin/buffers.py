"""Lists every buffer that a step of the exact workload writes, as targets for the injector."""

from dataclasses import dataclass

from replayaudit.standin.config import Config


@dataclass(frozen=True, slots=True)
class Buffer:
    name: str
    output: str  #: what a scenario calls it
    stage: str  #: cast, part, gradient, hop, exchange, message, update, undo or checkpoint
    typical: bool = True  #: if not, only a corruption with `output = "any"` can hit it
    #: How often the trainer reads each value before it is overwritten. With 0 it is read only
    #: outside the model, just after being written, so no fault can hit it at rest.
    reads: int = 0


def catalogue(config: Config) -> list[Buffer]:
    parts = config.micro_batches
    found = [
        Buffer("batch", "input", "part", reads=3),
        Buffer("statistics", "bias_grad", "part", typical=False, reads=1),
        Buffer("gradient", "weight_grad", "gradient", reads=1),
        Buffer("grad_after_evidence", "grad_after_evidence", "exchange"),
        Buffer("reduction_sum", "reduction_sum", "hop"),
        Buffer("reduced_grad", "reduced_grad", "exchange", reads=1),
        Buffer("scales", "optimizer_state", "update", typical=False, reads=2),
        Buffer("checkpoint", "checkpoint", "checkpoint"),
    ]
    if config.chips > 1:
        found += [Buffer("sent", "sent", "message"), Buffer("received", "received", "message")]
    if config.audit != "off":
        found += [Buffer("tally", "tally", "exchange"), Buffer("checksum", "evidence", "exchange")]
        # Only an inquest or a rejoin reads it, and they check it against the state's fingerprint.
        found.append(Buffer("old_state", "evidence", "undo", typical=False))
    for layer in range(config.layers):
        products = 2 if layer else 1  # The first layer has no backward product.
        found += [
            Buffer(f"product{layer}", "activation", "part", reads=1),
            Buffer(f"error{layer}", "nonlinearity", "part", reads=products),
            Buffer(f"weight_gradient{layer}", "weight_grad", "part", reads=1),
            Buffer(f"bias_gradient{layer}", "bias_grad", "part", reads=1),
        ]
        for kind, uses in ("weights", parts * products), ("bias", parts):
            found += [
                Buffer(f"{kind}_as_used{layer}", "weights", "cast", typical=False, reads=uses),
                Buffer(f"{kind}{layer}", "weights", "update", reads=2),
                Buffer(f"{kind}_momentum{layer}", "optimizer_state", "update", reads=1),
            ]
    for layer in range(config.layers - 1):
        found.append(Buffer(f"relu{layer}", "nonlinearity", "part", reads=3))
        found.append(Buffer(f"back_product{layer}", "activation", "part", typical=False, reads=1))
        if "dropout" in config.features:
            found.append(Buffer(f"mask{layer}", "input", "part", typical=False, reads=1))
    return found
