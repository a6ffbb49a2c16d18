"""Keeps several requests to a store on their way at once, since each spends its time waiting."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, wait
from functools import partial
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


def several_at_once(
    request: Callable[[Item], Result], items: Iterable[Item], count: int = 32
) -> Iterator[Result]:
    """Like `map`. If a request fails, no further one is begun, and the others are waited for."""
    from replayaudit.storage.s3_streams import start  # Its client is an extra.

    begun = deque[Future[Result]]()
    try:
        for item in items:
            begun.append(start(partial(request, item)))
            if len(begun) == count:
                yield begun.popleft().result()
        while begun:
            yield begun.popleft().result()
    finally:
        wait(begun)
