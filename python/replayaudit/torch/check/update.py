"""Checks the update, from the gradient's tally to the end of the optimizer's step.

It has few operators, so each is run twice, whatever the optimizer. Replicas that all make the same
update vote on its result instead, which costs only a fingerprint (../replay/replicas.py).
"""

from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch
from torch import Tensor

from replayaudit.torch import internals
from replayaudit.torch.check.exchange import Exchange
from replayaudit.torch.check.fingerprint import Fingerprint, fingerprint, resolve, tensors_in
from replayaudit.torch.check.held import Held, Recheck
from replayaudit.torch.record import collectives
from replayaudit.torch.record.call import Call, digest_of
from replayaudit.torch.record.evidence import Evidence, Sampler
from replayaudit.torch.record.operator import operator_of

#: A call on lists of tensors is split into parts of about this size, so that its copies stay small.
PART_BYTES = 16 << 20


class UpdateCheck:
    """With a `sampler`, every value is also held between the operator that makes it and its use."""

    def __init__(
        self,
        device: torch.device,
        held: Held,
        gradients: Sequence[Tensor],
        twice: bool,
        spare_bytes: int,
        spares: bool,
        sampler: Sampler | None,
    ) -> None:
        self._held, self.twice, self._spare_bytes, self.sampler = held, twice, spare_bytes, sampler
        self.exchange = Exchange(device)
        #: After the optimizers' steps: the storages that last. Only calls that write them count.
        self.only: set[int] | None = None
        self._pairs: list[tuple[list[Fingerprint], list[Fingerprint], Evidence | None]] = []
        self._rechecks: list[Recheck] = []
        self._spares = spares
        #: The storages of the gradients, which are checked as they are used.
        self._gradients = {id(each.untyped_storage()) for each in gradients}
        for each in gradients:
            held.hold(each, spare=spares)

    def on_call(
        self, func: Any, run: Callable[..., Any], args: Sequence[Any], kwargs: dict[str, Any]
    ) -> Any:
        """Is given products and collectives, as the recorder is in the gradient."""
        if func in collectives.OPERATORS:
            with self._held.writing(collectives.Collective(func, args, kwargs).received):
                return self.exchange.on_call(func, run, args, kwargs)
        return self.run(Call(operator_of(func), args, kwargs))

    def run(self, call: Call) -> Any:
        if not (call.operator.computes and call.operator.own):
            return call.run()[0]
        if self.only is not None:
            written = filter(internals.is_plain, call.written())
            if not any(id(each.untyped_storage()) in self.only for each in written):
                return call.run()[0]
        parts = list(_parts(call)) if call.operator.for_each and self.twice else [call]
        results = list(map(self._run_part, parts))
        if len(results) == 1 or results[0] is None:
            return results[0]
        return [each for part in results for each in part]

    def resolve(self, *others: list[Fingerprint]) -> None:
        pairs = (each for first, second, _ in self._pairs for each in (first, second))
        rechecks = (each.fingerprints for each in self._rechecks)
        resolve(self.exchange.fingerprints, *pairs, *rechecks, *others)

    def failed(self) -> list[Evidence | None]:
        """The calls that gave two results. None stands for one whose inputs were not kept."""
        failed = [(second, evidence) for first, second, evidence in self._pairs if first != second]
        for second, evidence in failed:
            if evidence:
                evidence.other = None, digest_of(second)
        return [evidence for _, evidence in failed]

    def changed(self) -> list[Recheck]:
        return [each for each in self._rechecks if each.changed]

    def _run_part(self, call: Call) -> Any:
        with internals.unwatched():
            tensors = [each for each in call.tensors() if internals.is_plain(each)]
            for each in tensors:
                if self.sampler or id(each.untyped_storage()) in self._gradients:
                    self._recheck(each)
            twice = self.twice and not call.operator.may_draw and call.can_be_copied()
            before = call.copy(only_written=True) if twice else None
        with self._held.writing(call.written()):
            result = call.run()[0]
        if not before:
            return result
        second = before.copy(only_written=True)
        twins = second.outputs(second.run()[0])
        again = list(map(fingerprint, twins))
        with internals.unwatched():
            outputs = call.outputs(result)
            first = list(map(fingerprint, outputs))
            for tensor, known, twin in zip(outputs, first, twins, strict=True):
                if self.sampler or call.operator.written:
                    self._held.hold(tensor, known, self._spares and twin)
            self._compare(before, outputs, first, again)
            if self.sampler and outputs:
                self.sampler.offer(before, first)
        return result

    def _recheck(self, tensor: Tensor) -> None:
        found = self._held.recheck(tensor)
        if found and (not tensor.is_cpu or found.changed):
            self._rechecks.append(found)

    def _compare(
        self,
        before: Call,
        outputs: list[Tensor],
        first: list[Fingerprint],
        again: list[Fingerprint],
    ) -> None:
        """A GPU's results are not known yet, so there the inputs are kept as long as they fit."""
        on_host = all(each.is_cpu for each in outputs)
        if on_host and first == again:
            return
        size_bytes = sum(each.nbytes for each in before.tensors())
        evidence = None
        if size_bytes <= self._spare_bytes or (on_host and not self._pairs):
            self._spare_bytes -= size_bytes
            reason = f"{before.operator.name} gave two results"
            values = [each.detach().clone() for each in outputs if on_host]
            evidence = Evidence(before.copy(), first, reason, values=values)
        self._pairs.append((first, again, evidence))


def _parts(call: Call) -> Iterator[Call]:
    """Splits a call that does the same to each tensor of its lists."""
    lists = call.args[0]
    # A tensor of scalars has one for each place in the lists.
    if not isinstance(lists, list | tuple) or any(
        isinstance(each, Tensor) and each.numel() > 1 for each in call.args
    ):
        yield call
        return
    start = size_bytes = 0
    for stop, tensor in enumerate(tensors_in(lists), 1):
        size_bytes += tensor.nbytes
        if size_bytes >= PART_BYTES or stop == len(lists):
            args = [
                each[start:stop]
                if isinstance(each, list | tuple) and len(each) == len(lists)
                else each
                for each in call.args
            ]
            yield Call(call.operator, args, call.kwargs)
            start, size_bytes = stop, 0
