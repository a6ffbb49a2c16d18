"""An unmodified Llama or Mixtral from `transformers`, and real text to train it on."""

import math
from functools import cache, partial
from pydoc_data.topics import topics
from typing import Any

import numpy as np
import torch
from torch.utils.checkpoint import checkpoint
from transformers import AutoModelForCausalLM, LlamaConfig, MixtralConfig

from replayaudit.standin.plan import seeded

EXPERTS = 4


def model(width: int, layers: int, dtype: torch.dtype, seed: int = 0, experts: int = 0) -> Any:
    """In the proportions of Llama 3 70B, whose width is 8,192. A token is a byte.

    With `experts` it is a Mixtral. A token visits two, each half as wide as the Llama's one.
    """
    shared_heads = max(2, width // 1024)
    heads = shared_heads * max(2, width // 128 // shared_heads)
    width += -width % heads  # Transformers demands a multiple.
    kind: Any = LlamaConfig
    more: dict[str, Any] = {}
    inner = width * 7 // 2
    if experts:  # Grouped products take rows that are a multiple of 16 bytes.
        kind, more = MixtralConfig, {"num_local_experts": experts}
        more["experts_implementation"] = "grouped_mm"
        width += -width % math.lcm(heads, 8)
        inner = inner // 2 + -(inner // 2) % 8
    config = kind(
        vocab_size=256,
        hidden_size=width,
        intermediate_size=inner,
        num_hidden_layers=layers,
        num_attention_heads=heads,
        num_key_value_heads=shared_heads,
        head_dim=width // heads // 2 * 2,  # Rotary positions turn pairs of values.
        use_cache=False,
        **more,
    )
    torch.manual_seed(seed)
    return AutoModelForCausalLM.from_config(config, dtype=dtype)  # type: ignore[no-untyped-call]


def wrap_layers(layers: Any, compiled: bool, recompute: bool) -> None:
    """Transformers' own switch for activation checkpointing would keep them from being compiled."""
    for layer in layers:
        if compiled:  # With fixed shapes, a resumed job gets the same kernels and bits.
            layer.forward = torch.compile(layer.forward, dynamic=False)
        if recompute:
            layer.forward = partial(checkpoint, layer.forward, use_reentrant=False)


def batch(step: int, index: int, rows: int, length: int, seed: int = 0) -> torch.Tensor:
    """Passages from Python's reference manual. `index` tells apart the batches of one step."""
    text = _text()
    rng = np.random.default_rng(seeded(seed, step, index))
    starts = rng.integers(len(text) - length, size=(rows, 1))
    return text[torch.from_numpy(starts + np.arange(length))]


@cache
def _text() -> torch.Tensor:
    manual = "\n".join(topics[name] for name in sorted(topics))
    return torch.tensor(list(manual.encode()), device="cpu")
