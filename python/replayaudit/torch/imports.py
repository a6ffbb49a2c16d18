"""Wraps a library once the script imports it, so that no job pays for one that it does not use."""

import functools
import importlib.abc
import inspect
import sys
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from types import FunctionType, ModuleType
from typing import Any

_waiting: dict[str, Callable[[ModuleType], None]] = {}


def after_import(name: str, wrap: Callable[[ModuleType], None]) -> None:
    """Calls `wrap` with the module of that name: now, or once it has been imported."""
    if name in sys.modules:
        return wrap(sys.modules[name])
    if not _waiting:
        sys.meta_path.insert(0, _Finder())
    _waiting[name] = wrap


def wrap_in_place(function: Any, wrapper: Callable[..., Any]) -> None:
    """Turns each call into `wrapper(original, ...)`, whatever name the script has it by.

    It may have imported the function from another module, or before the audit was installed.
    """
    function = inspect.unwrap(function)  # A decorator's closure cannot take other code.
    original = FunctionType(function.__code__, function.__globals__, None, function.__defaults__)
    original.__kwdefaults__ = function.__kwdefaults__

    def forward(*args: Any, replayaudit_wrapper: Any, **kwargs: Any) -> Any:
        return replayaudit_wrapper(*args, **kwargs)

    function.__code__ = forward.__code__
    function.__defaults__, function.__wrapped__ = None, original
    function.__kwdefaults__ = {"replayaudit_wrapper": functools.partial(wrapper, original)}


class _Finder(importlib.abc.MetaPathFinder):
    def find_spec(self, name: str, path: Any, target: Any = None) -> ModuleSpec | None:
        if name not in _waiting:
            return None
        others = (each for each in sys.meta_path if each is not self)
        spec = next(filter(None, (each.find_spec(name, path, target) for each in others)), None)
        if spec and spec.loader:
            execute = spec.loader.exec_module

            def execute_and_wrap(module: ModuleType) -> None:
                execute(module)
                if module.__name__ == name:  # One loader may serve many modules, as a zip's does.
                    _waiting[name](module)

            spec.loader.exec_module = execute_and_wrap  # type: ignore[method-assign]
        return spec
