"""Every buffer that a step writes, by name, for the injector to draw from."""

from dataclasses import dataclass

from standin.config import Config


@dataclass(frozen=True, slots=True)
class Buffer:
    name: str
    output: str  #: what a scenario calls it
    stage: str  #: cast, part, gradient, hop, exchange, update, undo or checkpoint
    typical: bool = True  #: if not, it only resembles its output, and only `any` draws it


def catalogue(config: Config) -> list[Buffer]:
    found = [
        Buffer("batch", "input", "part"),
        Buffer("statistics", "bias_grad", "part", typical=False),
        Buffer("gradient", "weight_grad", "gradient"),
        Buffer("grad_after_evidence", "grad_after_evidence", "exchange"),
        Buffer("reduction_sum", "reduction_sum", "hop"),
        Buffer("reduced_grad", "reduced_grad", "exchange"),
        Buffer("scales", "optimizer_state", "update", typical=False),
        Buffer("checkpoint", "checkpoint", "checkpoint"),
    ]
    if config.audit != "off":
        found += [Buffer("tally", "tally", "exchange"), Buffer("checksum", "evidence", "exchange")]
        # Only an inquest or a rejoin reads it, and they hold it to the state's fingerprint.
        found.append(Buffer("old_state", "evidence", "undo", typical=False))
    for layer in range(config.layers):
        found += [
            Buffer(f"product{layer}", "activation", "part"),
            Buffer(f"error{layer}", "nonlinearity", "part"),
            Buffer(f"weight_gradient{layer}", "weight_grad", "part"),
            Buffer(f"bias_gradient{layer}", "bias_grad", "part"),
        ]
        for kind in "weights", "bias":
            found += [
                Buffer(f"{kind}_as_used{layer}", "weights", "cast", typical=False),
                Buffer(f"{kind}{layer}", "weights", "update"),
                Buffer(f"{kind}_momentum{layer}", "optimizer_state", "update"),
            ]
    for layer in range(config.layers - 1):
        found.append(Buffer(f"relu{layer}", "nonlinearity", "part"))
        found.append(Buffer(f"back_product{layer}", "activation", "part", typical=False))
        if "dropout" in config.features:
            found.append(Buffer(f"mask{layer}", "input", "part", typical=False))
    return found
