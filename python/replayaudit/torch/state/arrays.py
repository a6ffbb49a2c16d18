"""Lets a pickle that is not trusted hold NumPy's numbers and numeric arrays, as schedulers do.

NumPy's own constructors cannot be allowed: with an array of objects, or a dtype whose flags say so,
a file chooses pointers. So the pickle gets stand-ins under their names, which check what they are
given.
"""

import re
from collections import deque
from pickle import UnpicklingError
from typing import Any

import numpy as np


class _Dtype:
    def __init__(self, code: str, *_: object) -> None:
        self.code, self.order = code, "="

    def __setstate__(self, state: tuple[Any, ...]) -> None:
        self.order = state[1]  # The code decides all else.

    def checked(self) -> np.dtype[Any]:
        if not re.fullmatch(r"[<>|=][biufc][0-9]+", name := f"{self.order}{self.code}"):
            raise UnpicklingError(f"only NumPy's numeric types are loaded, and not {name!r}")
        return np.dtype(name)


class _Array(np.ndarray[Any, Any]):
    def __new__(cls, *arguments: object) -> "_Array":
        if arguments[:2] != (cls, (0,)):  # NumPy pickles an empty array, and then its state.
            raise UnpicklingError("an array is not made as NumPy makes it")
        return super().__new__(cls, (0,), np.int8)

    def __setstate__(self, state: Any) -> None:
        version, shape, dtype, fortran, data = state
        if self.size:  # Something may share the memory that this would free.
            raise UnpicklingError("an array is filled twice")
        super().__setstate__((version, shape, _Dtype.checked(dtype), fortran, data))


def _scalar(dtype: _Dtype, data: bytes) -> Any:
    return np.frombuffer(data, _Dtype.checked(dtype), 1)[0]


def _name_of(function: Any) -> str:
    return f"{function.__module__}.{function.__qualname__}"


#: For `torch.serialization.add_safe_globals`: each stand-in, and the name that it answers to.
STAND_INS: list[tuple[Any, str]] = [
    (_Dtype, "numpy.dtype"),
    (_Array, "numpy.ndarray"),
    (_Array, _name_of(np.zeros(0).__reduce__()[0])),
    (_scalar, _name_of(np.float64().__reduce__()[0])),
]


def is_replaced(allowed: Any) -> bool:
    """Whether an entry of PyTorch's safe globals would let a pickle get around the stand-ins."""
    what, name = allowed if isinstance(allowed, tuple) else (allowed, _name_of(allowed))
    if isinstance(what, type) and issubclass(what, np.ndarray | np.dtype):
        return True
    return any(name == taken for _, taken in STAND_INS)


def made_real(value: Any, done: dict[int, tuple[Any, Any]]) -> Any:
    """Puts NumPy's own types in place of the stand-ins, in all that was loaded."""
    if value is None or isinstance(value, int | float | str | bytes | type):
        return value
    if id(value) in done:
        return done[id(value)][1]
    real = value
    done[id(value)] = value, value  # It keeps `value` alive, and so its id taken.
    if isinstance(value, _Dtype):
        real = value.checked()
    elif isinstance(value, _Array):
        real = np.array(value)
    elif isinstance(value, tuple):
        items = [made_real(each, done) for each in value]
        if any(new is not old for new, old in zip(items, value, strict=True)):
            real = getattr(value, "_make", type(value))(items)
    elif isinstance(value, dict | list | deque):
        for key, old in list(value.items() if isinstance(value, dict) else enumerate(value)):
            if (new := made_real(old, done)) is not old:
                value[key] = new
    else:
        made_real(getattr(value, "__dict__", None), done)
    done[id(value)] = value, real
    return real
