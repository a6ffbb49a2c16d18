"""Digests of the script's own modules, since a replay of other code shows no error of a chip.

They are of the code in memory. A file may be edited at any time after its import.
"""

import inspect
import sys
from collections.abc import Iterator
from types import CodeType, FunctionType
from typing import Any

from replayaudit.digest import digest
from replayaudit.torch.history.variables import label_of, name_of
from replayaudit.torch.replay.script import is_the_scripts


def digests() -> dict[str, str]:
    """For `preflight.difference`, which compares only the modules that both sides have imported."""
    own = {name: each for name, each in list(sys.modules.items()) if is_the_scripts(name)}
    codes = {name: sorted({*_codes_in(each, name)}) for name, each in own.items()}
    return {f"the code of {name}": digest(*each).hex()[:16] for name, each in codes.items() if each}


def _codes_in(owner: Any, home: str) -> Iterator[str]:
    """Those of a module's or a class's functions, each with its defaults."""
    for each in list(vars(owner).values()):
        each = each.__func__ if type(each) in (staticmethod, classmethod) else each
        each = each.fget if type(each) is property else each
        if type(each) is FunctionType and each.__module__ == home:
            inner = inspect.unwrap(each)
            code = (inner := inner if type(inner) is FunctionType else each).__code__
            # A variable may hold a function that is made anew in each step, or not yet.
            yield from [_text_of(code) + label_of(inner).removeprefix(name_of(inner))] * (
                "<" not in code.co_qualname
            )
        elif issubclass(type(each), type) and each.__module__ == home:
            outer = getattr(owner, "__qualname__", "")
            is_nested = getattr(each, "__qualname__", "").startswith(f"{outer}.")
            yield from _codes_in(each, home) if is_nested or inspect.ismodule(owner) else ()


def _text_of(value: Any) -> str:
    if isinstance(value, CodeType):
        return repr([value.co_code, value.co_names, *map(_text_of, value.co_consts)])
    return repr(sorted(map(repr, value)) if isinstance(value, frozenset) else value)
