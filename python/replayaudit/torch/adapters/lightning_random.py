"""Lightning saves no random state, so a restart would shuffle anew. We add each rank's."""

import json
import random
from collections.abc import Mapping
from typing import Any

import numpy as np
import torch
from torch import Tensor

#: The keys in a checkpoint, by generator. Each has a row for each rank. Older ones have only "cpu".
KEYS = {
    "cpu": "replayaudit_random_states",
    "cuda": "replayaudit_cuda_random_states",
    "host": "replayaudit_host_random_states",  # Python's and NumPy's
}
#: Room for the "host" state as JSON. Ranks can gather only tensors of one size.
_HOST_BYTES = 14 << 10


def current(device: torch.device) -> dict[str, Tensor]:
    """This rank's states, as bytes."""
    states = {"cpu": torch.get_rng_state(), "host": host(random.getstate(), np.random.get_state())}
    return states | ({"cuda": torch.cuda.get_rng_state(device)} if device.type == "cuda" else {})


def host(python: Any, numpy: Any) -> Tensor:
    kind, words, *more = numpy
    both = python, (kind, np.asarray(words).tolist(), *more)
    text = json.dumps(both, separators=(",", ":")).ljust(_HOST_BYTES)
    return torch.frombuffer(bytearray(text.encode()), dtype=torch.uint8)


def restore(states: Mapping[str, Tensor], device: torch.device) -> None:
    """Sets those of `current` that are given."""
    if "cpu" in states:
        torch.set_rng_state(states["cpu"].clone())
    if "cuda" in states and device.type == "cuda":
        torch.cuda.set_rng_state(states["cuda"].clone(), device)
    if "host" in states:
        (version, words, gauss), numpy = json.loads(states["host"].numpy().tobytes())
        random.setstate((version, tuple(words), gauss))
        np.random.set_state(tuple(numpy))


def gathered(strategy: Any, states: Mapping[str, Tensor]) -> dict[str, Tensor]:
    """What to add to a checkpoint, from each rank's `current`. All ranks call it."""
    device = strategy.root_device
    return {
        KEYS[name]: strategy.all_gather(mine.to(device)).cpu().view(-1, len(mine))
        for name, mine in states.items()
    }


def saved_for(checkpoint: Mapping[str, Any], rank: int) -> dict[str, Tensor]:
    found = {name: checkpoint[key] for name, key in KEYS.items() if key in checkpoint}
    return {name: rows[rank % len(rows)] for name, rows in found.items()}
