"""A cheaper check for calls that only copy bytes, as FSDP2 does with every weight.

What such a call should have written is already in memory, as pieces of its inputs. Fingerprinting
those takes one pass, where a second run takes three and fresh memory. This check can only pass a
call. If the fingerprints differ, or anything is unusual, the call is run twice like any other.
"""

from collections.abc import Callable, Sequence
from typing import Any

from torch import Tensor

from replayaudit.torch.check.calls import Call
from replayaudit.torch.check.fingerprint import Fingerprint, fingerprint_of_pieces

#: A tensor, the place of an element in it, and how many follow from there.
Piece = tuple[Tensor, int, int]


def expected_outputs(call: Call) -> list[Fingerprint] | None:
    """The fingerprints that a copy's outputs should have. None if it is not a plain copy."""
    pieces_of = _PIECES.get(call.operator.name)
    if not pieces_of:
        return None
    tensors = [view.tensor for view in call.views]
    if not all(t.is_cpu and t.is_contiguous() and t.dtype == tensors[0].dtype for t in tensors):
        return None
    written = {id(view.storage) for view, role in zip(call.views, call.roles, strict=True) if role}
    for view, role in zip(call.views, call.roles, strict=True):
        if not role and id(view.storage) in written:
            return None  # An error in the copy could then have reached its source too.
    return list(map(fingerprint_of_pieces, pieces_of(*call.args, **call.kwargs))) or None


def _copy(_target: Tensor, source: Any, *_: Any, **__: Any) -> list[list[Piece]]:
    return [[(source, 0, source.numel())]] if isinstance(source, Tensor) else []


def _copy_each(_targets: Any, sources: Sequence[Tensor], *_: Any, **__: Any) -> list[list[Piece]]:
    return [[(each, 0, each.numel())] for each in sources]


def _split(source: Tensor, sizes: Sequence[int], dim: int = 0, **_: Any) -> list[list[Piece]]:
    """Each output gets some columns of every row."""
    if (source.dim(), dim) != (2, 1) or sum(sizes) != source.shape[1]:
        return []
    (rows, columns), outputs, start = source.shape, [], 0
    for size in sizes:
        outputs.append([(source, row * columns + start, size) for row in range(rows)])
        start += size
    return outputs


def _deal(sources: Sequence[Tensor], dim: int, num_chunks: int, **_: Any) -> list[list[Piece]]:
    """The output gets the first chunk of every source, then the second of each, and so on."""
    if dim or any(len(each) % num_chunks for each in sources):
        return []
    sized = [(each, each.numel() // num_chunks) for each in sources]
    return [[(each, i * size, size) for i in range(num_chunks) for each, size in sized]]


_PIECES: dict[str, Callable[..., list[list[Piece]]]] = {
    "aten.copy_.default": _copy,
    "aten._foreach_copy_.default": _copy_each,
    "fsdp.split_with_sizes_copy.default": _split,
    "fsdp.chunk_cat.default": _deal,
    "fsdp.chunk_cat_mixed_dtype.default": _deal,
}
