"""Which `with` and `try` blocks the script is in. Python shows that only in its bytecode."""

import dis
import functools
import inspect
from types import CodeType
from typing import Any

Block = tuple[CodeType, int]


def open_blocks() -> set[Block]:
    """The innermost one of each function on this thread's stack, but for the audit's own."""
    found, frame = set[Block](), inspect.currentframe()
    while frame:
        is_own = f"{frame.f_globals.get('__name__')}".startswith("replayaudit.torch.")
        if not is_own and (handler := _handler_at(frame.f_code, frame.f_lasti)) is not None:
            found.add((frame.f_code, handler))
        frame = frame.f_back
    return found


@functools.lru_cache(1024)
def _handler_at(code: CodeType, place: int) -> int | None:
    bytecode: Any = dis.Bytecode(code)
    return next((e.target for e in bytecode.exception_entries if e.start <= place < e.end), None)
