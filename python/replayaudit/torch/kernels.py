"""Another kernel, or a defect? Both give a chip its own result from the same tape, every time.

Another kernel gives other bits on other numbers too, and a defect seldom does. So two chips find
the first operator on which they part, and run it again on inputs that are moved a little.
"""

from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Tensor
from torch._ops import OpOverload

from replayaudit.torch.prints import Print, combine, fingerprint, resolve, tensors_in
from replayaudit.torch.spans import span_of
from replayaudit.torch.tape import Chance, Instruction, play, roles, run_operator

#: An operator is tried until it has made this many values, within these bounds on the tries.
VALUES, MIN_TRIES, MAX_TRIES = 1 << 16, 8, 1024


def results(program: Sequence[Instruction], leaf: Callable[[int], Tensor]) -> list[int]:
    """A print of what each operator on a tape makes."""
    made: list[list[Print]] = []

    def run(func: OpOverload, args: Any, kwargs: Any, chance: Chance) -> Any:
        result = run_operator(func, args, kwargs, chance)
        made.append([fingerprint(each) for each in outputs_of(func, args, kwargs, result)])
        return result

    play(program, leaf, run)
    resolve(*made)
    return [combine(each) for each in made]


def results_nearby(
    program: Sequence[Instruction], leaf: Callable[[int], Tensor], operator: int
) -> list[int]:
    """Prints of what one operator makes of other numbers. Empty if they hardly vary, as when all
    are NaN, for any two kernels would agree on those."""
    end = [i for i, each in enumerate(program) if each[0] == "call"][operator]
    calls, made = iter(range(operator + 1)), list[list[Print]]()

    def run(func: OpOverload, args: Any, kwargs: Any, chance: Chance) -> Any:
        if next(calls) < operator:
            return run_operator(func, args, kwargs, chance)
        inputs = [(flat, flat.clone()) for flat in map(_flat, roles(func, args, kwargs)[0])]
        ulp = max((torch.finfo(x.dtype).eps for x, _ in inputs if _movable(x)), default=0)
        values = 0
        while len(made) < MIN_TRIES or (values < VALUES and len(made) < MAX_TRIES):
            # One factor for all, so that values that were equal stay so.
            factor = (1 + (len(made) // 2 + 1) * ulp) ** (-1) ** len(made)
            for flat, recorded in inputs:
                flat.copy_(recorded * factor if _movable(flat) else recorded)
            result = run_operator(func, args, kwargs, chance)
            outputs = outputs_of(func, args, kwargs, result)
            made.append([fingerprint(each) for each in outputs])
            values += sum(each.numel() for each in outputs)
        return result

    play(program[: end + 1], leaf, run)
    resolve(*made)
    prints = [combine(each) for each in made]
    return prints if len(set(prints)) >= MIN_TRIES // 2 else []


def outputs_of(func: OpOverload, args: Any, kwargs: Any, result: Any) -> list[Tensor]:
    return [*tensors_in(result), *roles(func, args, kwargs)[1]]


def _flat(tensor: Tensor) -> Tensor:
    """All that a tensor spans. Unlike an expanded tensor, it can be written."""
    start, stop = span_of(tensor)
    return tensor.as_strided([(stop - start) // tensor.element_size()], [1])


def _movable(tensor: Tensor) -> bool:
    return tensor.is_floating_point() and tensor.element_size() > 1
