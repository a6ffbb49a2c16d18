"""Adds up the time that this process spends on the audit, for the dashboard's overhead figure."""

import contextlib
from collections.abc import Iterator
from time import perf_counter


class Stopwatch:
    def __init__(self) -> None:
        self.spent_s = 0.0

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        """Times a block. Whatever is added to `spent_s` within it is not counted twice."""
        before_s, began_s = self.spent_s, perf_counter()
        yield
        self.spent_s = before_s + perf_counter() - began_s


audit_time = Stopwatch()
