"""Finds what a replayed step reads or leaves that the log does not have.

A difference proves an error only if the step read nothing of that kind, and a match clears the step
only if it left nothing. The replayer runs the job's own code, so it can look in the job's place,
which spares the job that time. Each function names one such thing, or gives "".
"""

import contextlib
import logging
import os
import sys
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from enum import Enum
from functools import partial
from itertools import filterfalse
from pathlib import PurePath
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.amp.grad_scaler import GradScaler

from replayaudit.torch.capture.leftovers import MAX_BYTES, Value
from replayaudit.torch.history.variables import Binding, Packed, is_record
from replayaudit.torch.kernels.fingerprint import local
from replayaudit.torch.replay.rerun import Gradient
from replayaudit.torch.replay.script import (
    GENERATORS,
    NUMBERS,
    OF_EVERY_MODULE,
    Change,
    Snapshot,
    is_plain_object,
    is_the_scripts,
    is_variable,
)
from replayaudit.torch.state.training import State

#: These never change, are logged by themselves, or give a step nothing to compute with.
_HARMLESS: Any = (
    *(bytes, complex, frozenset, range, slice, Enum, PurePath, logging.Logger, GradScaler),
    *(torch.dtype, torch.device, torch.Size, dist.ProcessGroup, dist.DeviceMesh, *GENERATORS),
)
#: Code that uses one of these names may read a clock, a file or the environment, unheard.
_OUTSIDE = (
    *("time", "time_ns", "monotonic", "perf_counter", "now", "today", "environ", "getenv"),
    *("exists", "isfile", "is_file", "stat", "getmtime", "getsize", "load_file", "safe_open"),
    *("globals", "from_file"),
)
#: Python's audit events for reaching outside the process begin with one of these.
_EVENTS = "open", "os.listdir", "os.scandir", "os.system", "socket.", "sqlite3.", "subprocess."
NATIVE_READ = "what native code read from a file"
#: What Lightning keeps in a module, and the further names by which the script's code can read it.
_LIGHTNINGS = {
    "_trainer": ("trainer", "current_epoch", "global_step", "optimizers", "lr_schedulers"),
    "_hparams": ("hparams",),
    "_hparams_initial": ("hparams_initial",),
}
#: No script changes these packages' variables.
_CONSTANT = "torch", "numpy", "math"


class OutsideReads:
    """Hears any library open a file or a connection. Make only one: no hook can be removed.

    Python does not hear native code do so, but the kernel counts each thread's reads.
    """

    def __init__(self) -> None:
        self._note: Callable[[str], None] | None = None
        sys.addaudithook(self._hear)

    @contextlib.contextmanager
    def noting(self, note: Callable[[str], None]) -> Iterator[None]:
        heard = list[str]()
        reads, self._note = _count_of_reads(), heard.append
        try:
            yield
        finally:
            self._note = None
        if heard or _count_of_reads() > reads + 1:  # Asking is a read too.
            note(heard[-1] if heard else NATIVE_READ)

    def _hear(self, event: str, args: tuple[Any, ...]) -> None:
        if (note := self._note) and event.startswith(_EVENTS):
            name = (
                os.fsdecode(args[0]) if args and isinstance(args[0], str | bytes | PurePath) else ""
            )
            if not name.endswith((".py", ".pyc", ".so")):
                note(f"what it got by {event}({name})")


def _count_of_reads() -> int:
    """It is 0 if the kernel keeps no such count."""
    with contextlib.suppress(OSError, IndexError), open("/proc/thread-self/io", "rb", 0) as file:
        return int(file.read(512).split(b"syscr:")[1].split()[0])
    return 0


def unlogged_read(
    state: State,
    function: Any,
    snapshot: Snapshot,
    found: Mapping[str, tuple[Binding, Packed]],
    logged: Mapping[str, Any],
) -> str:
    """`found` are the variables as the replay began, and `logged` as the step did.

    An adapter answers for its framework's own.
    """
    own = {id(each) for each in (*state.modules, *state.ddps, *state.parameters.values())}
    own |= set(map(id, _named_by_a_framework(function)))

    def names_a_variable_of(module: Any) -> bool:
        """Such as a library's settings, which the loop or an operator may have changed."""
        if not isinstance(module, ModuleType) or module.__name__.partition(".")[0] in _CONSTANT:
            return False
        code = FunctionType | BuiltinFunctionType | type | ModuleType
        variables = (n for n, v in list(vars(module).items()) if not isinstance(v, code))
        return bool(snapshot.names_any(n for n in variables if not n.startswith("__")))

    def is_known(value: Any) -> bool:
        if id(value) in own or type(value) in NUMBERS or isinstance(value, _HARMLESS):
            return True
        if isinstance(value, MethodType | BuiltinFunctionType):
            return is_known(value.__self__)
        if isinstance(value, partial):
            return all(map(is_known, (value.func, *value.args, *value.keywords.values())))
        if isinstance(value, FunctionType | type | ModuleType):
            home = value.__name__ if isinstance(value, ModuleType) else value.__module__
            data = vars(value).values() if isinstance(value, FunctionType) else ()
            is_followed = snapshot.follows(value) and all(map(callable, data))
            return is_followed or not (is_the_scripts(home) or names_a_variable_of(value))
        if isinstance(value, nn.Module):  # such as a teacher, whose weights the log lacks
            return snapshot.follows(value) and next(value.parameters(), None) is None
        if is_plain_object(value):
            return snapshot.follows(value)
        return is_record(value) or type(value).__module__.startswith("replayaudit.torch.")

    def is_as_logged(name: str) -> bool:
        if name not in found:
            return False
        (binding, packed), outer = found[name], found.get(name.partition(".")[0], found[name])[0]
        is_whole = binding.is_in_a_module or all(map(is_known, packed.left_out))
        is_alike = name not in logged or packed.has_form(logged[name][0])
        return (is_whole and is_alike) or id(outer.space.get(outer.key)) in own

    if unlike := next(filterfalse(is_as_logged, [*found, *logged]), ""):
        return f"the variable {unlike.partition(' ')[2]}"
    for prefix, module in state.named_modules:
        if bound := [name for name, each in vars(module).items() if _has_numbers_bound(each)]:
            return f"{prefix}{bound[0]}"  # Only a variable's are logged.
        names = vars(module).keys() - OF_EVERY_MODULE if is_plain_object(module) else set()
        for name, value in ((name, vars(module)[name]) for name in sorted(names)):
            if name in _LIGHTNINGS:
                is_whole = not snapshot.names_any([name, *_LIGHTNINGS[name]])
            else:
                is_whole = is_variable(value) or all(map(is_known, Packed(value).left_out))
            if not is_whole:
                return f"{prefix}{name}"
    return (name := snapshot.names_any(_OUTSIDE)) and f"what `{name}` gave"


def _has_numbers_bound(value: Any) -> bool:
    bound = (*value.args, *value.keywords.values()) if isinstance(value, partial) else ()
    return any(type(each) in (int, float) for each in bound)


def uncompared_write(
    gradient: Gradient, changes: Callable[[], list[Change]], compared: list[Value]
) -> str:
    """Call it after the run, which it undoes. `changes` lists those since the run began."""
    if gradient.leaves.gradients():
        gradient.leaves.rewind()
        return "the gradient of a tensor that is no weight of the audited model"
    if obstacle := gradient.obstacle or gradient.obstacle_in_reach:
        return f"unknown traces (it {obstacle})"
    known = set(map(_identity, compared))
    changed = [each for each in changes() if not each.in_place]
    values = [each for change in changed for each in _values_in(change.value)]
    values += _values_in(gradient.results, _is_code)
    unseen = {_identity(each) for each in values} - known
    if any(_identity(each) not in known for each in gradient.snapshot.changed_tensors()):
        return "a weight, or a large tensor, that it writes in place"
    gradient.snapshot.restore()
    # A container's older items are not this run's.
    unseen -= {_identity(v) for each in changed if not each.key for v in _values_in(each.space)}
    if unseen:
        return "a value in a closure, or in a large, deep or unordered container"
    if gradient.has_changed_hidden() or not gradient.can_be_undone():
        return "a change in a weight, an optimizer, `extra` or a library's object"
    return ""


def _values_in(
    value: Any, is_closed: Callable[[Any], bool] = lambda _: False, depth: int = 0
) -> Iterator[Any]:
    """The numbers and tensors in it. Small arrays are compared, but cannot be told by identity."""
    if isinstance(value, int | float | Tensor):  # DDP sets a flag of its own.
        yield from [] if isinstance(value, bool | nn.Parameter | np.generic) else [value]
    elif isinstance(value, np.ndarray):
        yield from [value] * (value.nbytes > MAX_BYTES)
    elif isinstance(value, dict | list | tuple | set | deque) and depth < 16:
        for each in list(value.values() if isinstance(value, dict) else value):
            yield from _values_in(each, is_closed, depth + 1)
    elif is_closed(value):
        yield value


def _is_code(value: Any) -> bool:
    """Whether it may hold results where nothing looks. An adapter answers for its own."""
    is_own = isinstance(value, FunctionType) and value.__module__.startswith("replayaudit.torch.")
    return isinstance(value, FunctionType | partial | Iterator) and not is_own


def _identity(value: Any) -> object:
    if not isinstance(value, Tensor):
        return id(value)
    part = local(value)
    return ("memory", part.data_ptr()) if type(part) in (Tensor, nn.Parameter) else id(value)


def _named_by_a_framework(function: Any) -> Iterator[Any]:
    while isinstance(function, partial):
        function = function.func
    if isinstance(function, FunctionType | MethodType) and not is_the_scripts(function.__module__):
        plain: Any = getattr(function, "__func__", function)
        yield from (each.cell_contents for each in plain.__closure__ or ())
        yield from plain.__globals__.values()
        yield from getattr(getattr(function, "__self__", None), "__dict__", {}).values()
