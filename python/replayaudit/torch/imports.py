"""Wraps a library once the script imports it, so that no job pays for one that it does not use."""

import importlib.abc
import sys
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any

_waiting: dict[str, Callable[[ModuleType], None]] = {}


def after_import(name: str, wrap: Callable[[ModuleType], None]) -> None:
    """Calls `wrap` with the module of that name: now, or once it has been imported."""
    if name in sys.modules:
        return wrap(sys.modules[name])
    if not _waiting:
        sys.meta_path.insert(0, _Finder())
    _waiting[name] = wrap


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
