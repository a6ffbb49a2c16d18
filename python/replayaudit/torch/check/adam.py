"""Makes the Adam update of one weight a single call, where PyTorch would make eleven.

On a CPU, Adam and AdamW loop over the weights, with a chain of pointwise operators for each. To
check each operator by itself reads the same tensors twenty times, and took half of the audit's
Python time. So PyTorch's own function is run on one-element stand-ins, and the operators that it
calls are written down as a *program*. Running that program on one weight is then the call that is
checked, and that witnesses replay. The operators and their constants are the job's, and so are the
bits. Anything unusual is left to PyTorch's loop, and is checked operator by operator.
"""

import functools
import importlib
import json
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any

import torch
from torch import Tensor
from torch.distributed.tensor import DTensor
from torch.utils._python_dispatch import (
    TorchDispatchMode,
    _disable_current_modes,
    _get_current_dispatch_mode,
)

from replayaudit.torch.check import splitting
from replayaudit.torch.check.calls import UPDATE, Operator, is_plain, operator_of
from replayaudit.torch.check.fingerprint import local, tensors_in, unwatched

if TYPE_CHECKING:
    from replayaudit.torch.check.log import Log

#: Rounding often keeps an error in a value in between from reaching the weight or its moments.
#: That does no harm, and yet shows a faulty chip. So it is looked for where that costs little.
SMALL_BYTES = 256 << 10

_PLAIN_TYPES = Tensor, torch.nn.Parameter


def _run(program: str, written: Sequence[Tensor], gradient: Tensor) -> Tensor | None:
    """Returns the values in between, if those are small, so that they are checked as an output."""
    tensors, kept, small = [*written, gradient], [], gradient.nbytes <= SMALL_BYTES
    for run, args, kwargs, in_between in _parsed(program, len(written)):
        tensors.append(run(*[tensors[a[0]] if type(a) is list else a for a in args], **kwargs))
        if in_between and small:
            with unwatched():
                kept.append(tensors[-1].clone())
    with unwatched():
        return torch.stack(kept) if kept else None


#: Its arguments are a program, the list of a weight and its moments, and the weight's gradient.
ADAM = Operator("adam", _run, roles={1: UPDATE})


def install() -> None:
    """From now on, an audited update hands each weight to the checker as one call."""
    module: Any = importlib.import_module("torch.optim.adam")
    code = getattr(module._single_tensor_adam, "__code__", None)
    if getattr(code, "co_filename", "") == module.__file__:  # or it is replaced already
        module._single_tensor_adam = _by_weight(module._single_tensor_adam)


def ran(log: "Log") -> int:
    """How many of the calls that replicas vote on were these."""
    return sum(entry.operator is ADAM for entry in log.voted)


def _by_weight(loop: Callable[..., None]) -> Callable[..., None]:
    @functools.wraps(loop)
    def update(*args: Any, **settings: Any) -> None:
        if torch.compiler.is_compiling() or not _update(loop, args, settings):
            loop(*args, **settings)

    return update


def _update(loop: Callable[..., None], args: Sequence[Any], settings: dict[str, Any]) -> bool:
    """Returns False, and has changed nothing, if PyTorch's loop must do the update."""
    checker: Any = _get_current_dispatch_mode()  # Another mode above it must see every operator.
    if not getattr(checker, "is_updating", False) or len(args) != 6:
        return False
    weights, gradients, *moments, counters = args
    rows = list(zip(weights, *filter(None, moments), gradients, strict=True))
    if not (rows and all(map(_is_usual, rows)) and _are_usual(counters, settings)):
        return False
    # Every number that goes into a program must come from a checked call, as `item` is.
    stacked = torch.stack(counters)
    least, most = stacked.min().item(), stacked.max().item()
    counts = [least if least == most else each.item() for each in counters]
    programs = {n: _program(loop, len(rows[0]), n, stacked.dtype, settings) for n in set(counts)}
    parts = [splitting.parts_of(list(map(local, row))) for row in rows]
    # Copies of a large weight that cannot be cut, and of its moments, would take too much memory.
    if not all(programs.values()) or None in parts:
        return False
    torch._foreach_add_(counters, 1)
    # As inside a dispatch mode, versions must not move: the checker would read that as a race.
    with checker.lifted(), torch._C._AutoDispatchBelowADInplaceOrView():
        for count, weights_parts in zip(counts, parts, strict=True):
            for *written, gradient in weights_parts or ():
                checker.call(ADAM, (programs[count], written, gradient), {})
    torch.autograd.graph.increment_version([each for row in rows for each in row[:-1]])
    return True


def _is_usual(row: Sequence[Tensor]) -> bool:
    """Whether a weight, its moments and its gradient can be updated through their local parts."""
    if type(row[0]) is DTensor:
        spec = row[0]._spec
        if any(type(each) is not DTensor or each._spec != spec for each in row):
            return False
        if any(each.is_partial() for each in spec.placements):
            return False
        row = list(map(local, row))
    return len({each.shape for each in row}) == 1 and all(
        type(each) in _PLAIN_TYPES and each.is_cpu and each.is_floating_point() and is_plain(each)
        for each in row
    )


def _are_usual(counters: Sequence[Tensor], settings: dict[str, Any]) -> bool:
    """Whether the update depends on nothing but plain numbers, and on one count for each weight."""
    if torch.is_grad_enabled() or torch.is_inference_mode_enabled() or settings.get("capturable"):
        return False
    if torch.is_autocast_enabled("cpu") or torch._C._is_torch_function_mode_enabled():
        return False
    kinds = {(type(each), each.dtype, each.dim(), each.is_cpu) for each in counters}
    alike = kinds == {(Tensor, counters[0].dtype, 0, True)}
    distinct = len(set(map(id, counters))) == len(counters)
    return alike and distinct and not any(isinstance(each, Tensor) for each in settings.values())


def _program(
    loop: Callable[..., None], width: int, count: float, dtype: torch.dtype, settings: Any
) -> str:
    """The program for a weight that has had `count` updates, or "" if there is none.

    No check sees the stand-ins, so its constants must not depend on a tensor. It is traced with a
    plain number for the count, and again with a tensor to see that PyTorch does the same with one.
    """
    with _disable_current_modes():
        counter = torch.tensor(count, dtype=dtype, device="cpu")
        try:
            plain, usual = (_trace(loop, width, each, settings) for each in (count, counter))
        except (AttributeError, TypeError):  # This version of PyTorch takes no plain number.
            return ""
        return plain if plain == usual and counter.item() == count + 1 else ""


def _trace(loop: Callable[..., None], width: int, counter: float | Tensor, settings: Any) -> str:
    weight, *moments, gradient = row = [torch.ones(1, device="cpu") for _ in range(width)]
    lists = [[each] for each in moments] + [[]] * (3 - len(moments))
    with _Tracer(row) as tracer:
        loop([weight], [gradient], *lists, [counter], **settings)
    return json.dumps(tracer.program) if tracer.usual and not gradient._version else ""


class _Tracer(TorchDispatchMode):
    """Writes down the operators that use the given tensors, or any result made from them."""

    def __init__(self, tensors: Sequence[Tensor]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._tensors = list(tensors)
        #: Each operator's name and arguments. `[i]` stands for the tensor with that number: the
        #: given ones come first, and then each operator's result.
        self.program: list[Any] = []
        #: Whether all were pointwise, and had no other arguments than these tensors and numbers.
        self.usual = True

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        result = func(*args, **kwargs)
        places = {id(each): [place] for place, each in enumerate(self._tensors)}
        if any(id(each) in places for each in tensors_in([args, list(kwargs.values())])):
            others = [each for each in args if id(each) not in places]
            numbers = all(type(each) in (int, float) for each in (*others, *kwargs.values()))
            self.usual &= numbers and operator_of(func).pointwise and operator_of(func).own
            self.program.append([str(func), [places.get(id(a), a) for a in args], kwargs])
            self._tensors.append(result)
        return result


@functools.lru_cache(64)
def _parsed(program: str, written: int) -> list[tuple[Callable[..., Tensor], Any, Any, bool]]:
    """Each operator, its arguments, and whether its result is gone by the end of the program."""
    steps, memory_of = [], list(range(written + 1))
    for name, args, kwargs in json.loads(program):
        operator = operator_of(functools.reduce(getattr, name.split("."), torch.ops))
        memory_of.append(memory_of[args[0][0]] if operator.roles else len(memory_of))
        steps.append((operator.run, args, kwargs))
    made = memory_of[written + 1 :]
    return [(*step, made[i] > written or made[i] in made[i + 1 :]) for i, step in enumerate(steps)]
