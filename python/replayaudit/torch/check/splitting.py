"""Splits a call on a lot of memory into smaller calls that together give the same bits.

A check makes several passes over a call's tensors, and copies those that change in place. In parts,
the copies stay small, and on a CPU all passes but the first find their data in the cache.
"""

import functools
from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Tensor

from replayaudit.torch.check import memory
from replayaudit.torch.check.calls import Operator, is_plain, operator_of
from replayaudit.torch.check.fingerprint import tensors_in, unwatched

#: A call on lists of tensors is split into parts of this size.
MAX_LIST_BYTES = 64 << 20
#: What each thread gets of one part of a pointwise call.
BYTES_PER_THREAD = 512 << 10

#: PyTorch gives a thread no fewer elements than this.
_GRAIN = 32768
_VECTOR = 128

Runner = Callable[[Operator, Sequence[Any], dict[str, Any]], Any]


def run_for_each(
    run: Runner, operator: Operator, args: Sequence[Any], kwargs: dict[str, Any]
) -> Any:
    """For an operator that does the same to each tensor of its lists."""
    count, cuts, size_bytes = len(args[0]), [0], 0
    for place, tensor in enumerate(tensors_in(args[0])):
        if size_bytes and size_bytes + tensor.nbytes > MAX_LIST_BYTES:
            cuts.append(place)
            size_bytes = 0
        size_bytes += tensor.nbytes
    # A tensor of scalars has one for each place in the lists.
    if len(cuts) == 1 or any(isinstance(each, Tensor) and each.numel() > 1 for each in args):
        return run(operator, args, kwargs)
    made = []
    for start, stop in zip(cuts, [*cuts[1:], count], strict=True):
        part = [
            a[start:stop] if isinstance(a, list | tuple) and len(a) == count else a for a in args
        ]
        made.append(run(operator, part, kwargs))
    return None if made[0] is None else [each for part in made for each in part]


def run_pointwise(
    run: Runner, operator: Operator, args: Sequence[Any], kwargs: dict[str, Any]
) -> Any:
    """For an operator that does the same to each element."""
    first = args[0]
    if not (isinstance(first, Tensor) and first.numel() > _GRAIN and is_plain(first)):
        return run(operator, args, kwargs)
    length = _part_length(first, list(tensors_in([args, list(kwargs.values())])))
    if length and not operator.roles:
        writing = with_output(operator.func)
        # Then the result has the type of the inputs, which a trial on no elements confirms.
        with unwatched():
            dtype = (
                operator.run(*(_part(each, 0, 0) for each in args), **kwargs).dtype
                if writing
                else None
            )
            if writing and dtype == first.dtype:
                room = torch.UntypedStorage(first.nbytes, device="cpu")
                operator, name = writing
                kwargs = kwargs | {name: first.new_empty(0).set_(room).view(first.shape)}
    if not (length and operator.roles):
        return run(operator, args, kwargs)
    for start in range(0, first.numel(), length):
        with unwatched():
            part = [_part(each, start, length) for each in args]
            named = {name: _part(each, start, length) for name, each in kwargs.items()}
        run(operator, part, named)
    return first if 0 in operator.roles else next(kwargs[n] for n in kwargs if n in operator.roles)


def _part_length(first: Tensor, tensors: list[Tensor]) -> int:
    """0 unless every element would be computed just as in one call.

    A kernel may round the elements that do not fill a vector differently, so there must be none.
    """
    if first.nbytes <= 4 * BYTES_PER_THREAD:
        return 0
    if not all(each.is_cpu and is_plain(each) and each.dtype == first.dtype for each in tensors):
        return 0
    large = [each for each in tensors if each.dim()]
    if not all(each.shape == first.shape and each.is_contiguous() for each in large):
        return 0
    views = list(map(memory.View, large))
    if any(a.overlaps(b) and a.start != b.start for a in views for b in views):
        return 0
    threads, count = torch.get_num_threads(), first.numel()
    length = threads * BYTES_PER_THREAD // first.element_size()
    rest = count % length
    even = count % (threads * _VECTOR) == 0 and rest % _GRAIN == 0
    return length if even and count > 2 * length else 0


@functools.cache
def with_output(func: Any) -> tuple[Operator, str] | None:
    """The form of an operator that writes into a given tensor, and that argument's name."""

    def inputs(schema: Any) -> list[tuple[str, str]]:
        return [(each.name, str(each.type)) for each in schema.arguments if not each.is_out]

    for overload in map(func.overloadpacket.__getattr__, func.overloadpacket.overloads()):
        outputs = [each.name for each in overload._schema.arguments if each.is_out]
        has_kernel = torch._C._dispatch_has_kernel_for_dispatch_key
        if len(outputs) == 1 and inputs(overload._schema) == inputs(func._schema):
            return (
                (operator_of(overload), outputs[0]) if has_kernel(overload.name(), "CPU") else None
            )
    return None


def _part(value: Any, start: int, length: int) -> Any:
    if isinstance(value, Tensor) and value.dim():
        return value.detach().view(-1)[start : start + length]
    return value
