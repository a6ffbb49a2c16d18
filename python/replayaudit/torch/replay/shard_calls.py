"""Keeps the calls that FSDP2 makes on a rank's own shards, so that a sample can replay them.

A replay of another replica's batch gathers the weights again, and so the same chip casts and copies
each shard. That chip also scales and adds up its shard of the gradients. No claim shows an error
that it repeats there, since every run has it.
"""

import contextlib
from collections import Counter
from collections.abc import Iterator
from typing import Any

from replayaudit.torch import internals
from replayaudit.torch.capture import collectives
from replayaudit.torch.capture.call import Call
from replayaudit.torch.capture.evidence import Sampler, Trace
from replayaudit.torch.capture.overrides import Overrides
from replayaudit.torch.capture.tracer import Tracer
from replayaudit.torch.internals import alone
from replayaudit.torch.kernels.operator import operator_of

#: A group's later gathers repeat its first. Its second sum is the first that adds to a gradient.
_WATCHED = {alone.GATHERING: 1, alone.REDUCING: 2}
_COPY_IN = "fsdp.all_gather_copy_in.default"
_COPY_EACH = operator_of(internals.copy_of_lists)


class ShardCalls:
    """Those of one run of a gradient."""

    def __init__(self, overrides: Overrides, sampler: Sampler) -> None:
        self._overrides, self._trace = overrides, Trace(sampler=sampler)
        self._counts = Counter[tuple[str, int]]()
        #: False while the gradients are whole. The claim has those, and what goes into their sum.
        self._is_of_shards = False

    def keeping(self) -> contextlib.AbstractContextManager[None]:
        return alone.around_exchanges(self._watching)

    @contextlib.contextmanager
    def _watching(self, kind: str, first_weight: object) -> Iterator[None]:
        self._counts[key := (kind, id(first_weight))] += 1
        if self._counts[key] > _WATCHED[kind]:
            yield
            return
        self._is_of_shards = kind == alone.GATHERING
        internals.push_mode(_ShardTracer(self, self._overrides))
        try:
            yield
        finally:
            internals.pop_mode()

    def note_collective(self) -> None:
        self._is_of_shards = True

    def run(self, call: Call) -> Any:
        if call.operator.name == _COPY_IN:  # It hides this copy, in room for all ranks' shards.
            shards, whole, sizes, size, _ = call.args
            with internals.unwatched():
                parts = list(whole.new_zeros(size).split(sizes))
            self._trace.run(Call(_COPY_EACH, [parts, shards], {}))
        elif self._is_of_shards and call.operator.own:
            return self._trace.run(call)[0]
        return call.run()[0]


class _ShardTracer(Tracer):
    def __init__(self, calls: ShardCalls, overrides: Overrides) -> None:
        super().__init__(overrides, calls.run)
        self._calls = calls

    def _dispatch(self, func: Any, args: Any, kwargs: dict[str, Any]) -> Any:
        if func in collectives.OPERATORS:
            self._calls.note_collective()
        return super()._dispatch(func, args, kwargs)
