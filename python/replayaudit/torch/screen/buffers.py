"""Checks FSDP2's copies into and out of the buffers of its collectives, piece by piece."""

from collections.abc import Callable, Iterable
from typing import Any

import torch
from torch import Tensor

from replayaudit.torch.screen import elementwise

#: Each piece that was read, and where it was put.
Pieces = Iterable[tuple[Tensor, Tensor]]


def _into_gather(
    outs: list[Tensor], shards: list[Tensor], _: Tensor, sizes: Any, *__: int
) -> Pieces:
    return zip(shards, outs[0].split(sizes), strict=True)


def _out_of_gather(
    outs: list[Tensor], buffer: Tensor, sizes: Any, dim: int = 0, **_: Any
) -> Pieces:
    return zip(buffer.split(sizes, dim), outs, strict=True)


def _into_scatter(
    outs: list[Tensor], gradients: list[Tensor], dim: int, ranks: int, **_: Any
) -> Pieces:
    """Each rank's row of the buffer gets its share of every gradient, padded with zeros."""
    widths = [-(-len(each) // ranks) * each.shape[1:].numel() for each in gradients]
    for gradient, piece in zip(gradients, outs[0].split(widths, 1), strict=True):
        flat = gradient.reshape(-1)
        if short := piece.numel() - len(flat):
            flat = torch.nn.functional.pad(flat, (0, short))
        yield flat.view(piece.shape), piece


INTO_GATHER = "fsdp::all_gather_copy_in"
#: By name, because they exist only once FSDP2 has been imported.
COPIES: dict[str, Callable[..., Pieces]] = {
    INTO_GATHER: _into_gather,
    "fsdp::split_with_sizes_copy": _out_of_gather,
    "fsdp::chunk_cat": _into_scatter,
    "fsdp::chunk_cat_mixed_dtype": _into_scatter,
}


def check(operator: Any, args: Any, kwargs: dict[str, Any], outs: list[Tensor]) -> Tensor | None:
    """Whether any piece is wrong, or None unless all can be checked."""
    pieces = COPIES[operator.name()]
    if pieces is _into_scatter and (args[1] != 0 or kwargs.get("num_leading_dims")):
        return None  # Those are laid out otherwise.
    wrong = []
    for source, copy in pieces(outs, *args, **kwargs):
        verdict = elementwise.check(torch.ops.aten.clone.default, (source,), {}, copy)
        if verdict is None:
            return None
        wrong.append(verdict)
    return torch.stack(wrong).any()
