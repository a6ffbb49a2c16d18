"""Answers a replayed step's collectives from the log, and compares what the step gives to them.

The log lacks the sums of gradients. Those are answered with NaN, which spreads to all that is made
from them, such as the input of HSDP's second sum. What is all NaN is not compared.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import torch
from torch import Tensor

from replayaudit.torch import internals
from replayaudit.torch.capture.collectives import Collective
from replayaudit.torch.capture.transcript import Outcome, Transcript, form_of, is_left_out
from replayaudit.torch.history.logged_weights import LoggedWeights
from replayaudit.torch.history.replay_log import left_by_a_run
from replayaudit.torch.internals import alone
from replayaudit.torch.kernels.fingerprint import fingerprints
from replayaudit.torch.lookback.posing import Pose
from replayaudit.torch.lookback.reading import Record
from replayaudit.torch.state.training import State, ddp_wrappers, resolved


class Answering(Transcript):
    """With `keeps_buckets` it copies what DDP sums, to try the other orders that DDP can have."""

    def __init__(
        self,
        pose: Pose,
        state: State,
        weights: LoggedWeights,
        shards: list[Tensor],
        record: Record,
        keeps_buckets: bool,
    ) -> None:
        left = partial(left_by_a_run, state, weights)
        super().__init__(
            [],
            [],
            left,
            record.details["has sums"],
            weights.peers,
            has_own_sums=weights.has_own_sums,
        )
        self._pose, self._state, self._weights, self._shards = pose, state, weights, shards
        self._record, self._keeps_buckets = record, keeps_buckets
        self._logged = defaultdict[str, deque[list[Tensor]]](deque)
        for form, first, count in record.details["answers"]:
            self._logged[form].append(record.tensors[first : first + count])
        details = record.details
        self._has_unknowns = details["carries gradients"] and any(details["had gradients"])
        #: By their places in `Outcome.sent`: what was made from an unknown sum, and the copies.
        self._unknown, self._buckets, self._count = set[int](), dict[int, Tensor](), 0

    def launch(self, call: Collective, launch: Callable[[], Any]) -> Any:
        with internals.unwatched():
            for each in () if is_left_out(call) else call.sent:
                if self._has_unknowns and (_is_unknown(each) or self._is_mixed(call, each)):
                    self._unknown.add(self._count)
                elif self._keeps_buckets and call.scale and internals.in_backward():
                    self._buckets[self._count] = each.detach().clone()
                self._count += 1
        may_be_logged = self.is_answered(call) and not self._is_followed(call)
        may_be_logged |= call.pattern == "broadcast"  # A control may have got what this rank sends.
        if call.pattern == "gather" and (parameters := alone.weights_being_gathered()):
            self._pose.answer = partial(self._gather, parameters, call.received[0])
        elif may_be_logged or self.has_sums:
            if logged := self._logged[form_of(call, call.received)]:
                self._pose.answer = partial(_fill, call.received, logged.popleft())
        elif call.scale and call.size > 1:
            self._pose.answer, self._has_unknowns = partial(make_unknown, call.received), True
        self._pose.is_alone = True
        try:
            return launch()
        finally:
            self._pose.is_alone = False

    def compared(self) -> tuple[Outcome, Outcome]:
        """What the chip claimed and what this run gave, as far as both can be known."""
        claimed, got = self._record.outcome, self.outcome
        if not self._weights.is_shard_of(self._record.places):  # A control's may be shorter.
            got = got._replace(summed=claimed.summed)
        places = [place for place, each in enumerate(got.sent) if self._is_in_order(each)]
        mine = [got.sent[place] for place in places if place not in self._unknown]
        theirs = list(filter(self._is_in_order, claimed.sent))
        if [form for form, _ in theirs] == [got.sent[place][0] for place in places]:
            pairs = zip(places, theirs, strict=True)
            theirs = [each for place, each in pairs if place not in self._unknown]
        # FSDP2 may gather a shard less often in its first step than later.
        for compared, whole in (mine, got), (theirs, claimed):
            compared += sorted({("gather", value) for _, value in filter(_is_gather, whole.sent)})
        if mine != theirs and self._buckets and self._is_in_other_buckets():
            mine = theirs
        return claimed._replace(sent=theirs), got._replace(sent=mine)

    def _is_in_order(self, sent: tuple[str, int]) -> bool:
        """Whether it is compared by its place. A control may not be the root of a broadcast."""
        is_control = self._record.rank != self._pose.rank
        return not (_is_gather(sent) or (is_control and " broadcast " in sent[0]))

    def _is_followed(self, call: Collective) -> bool:
        """Whether `AfterBuckets` has checked what became of this sum.

        Even a small bucket is then left unknown, since DDP's first step had other buckets.
        """
        has_later_sums = self._weights.shards == 1 and self._record.details["after sums"] != 0
        return bool(has_later_sums and call.scale and internals.in_backward())

    def _is_mixed(self, call: Collective, bucket: Tensor) -> bool:
        """Whether only some of its weights carry a gradient. `AfterBuckets` has checked all."""
        return self._is_followed(call) and bool(bucket.isnan().any())

    def _gather(self, parameters: list[Any], result: Tensor) -> None:
        """The whole model stays on the host, since a device may hold only a part of it."""
        weights = [self._weights.of_fsdp[id(each)] for each in parameters]
        shards = self._shards[weights[0].section]
        rows, at = result.data.view(torch.uint8).view(len(shards), -1), 0
        for *_, start, stop in weights:
            rows[:, at : (at := at + stop - start)].copy_(shards[:, start:stop])

    def _is_in_other_buckets(self) -> bool:
        """Whether the chip sent the same gradients, in the buckets of DDP's first step.

        Those have the weights in the model's order, and the last bucket is summed first.
        """
        sent, claimed = self.outcome.sent, self._record.outcome.sent
        pieces: dict[int, Tensor] = {}
        unused = dict(self._buckets)
        for weights in self._own_buckets():
            sizes = [each.numel() for each in weights]
            fits = (
                p
                for p, t in unused.items()
                if (t.dtype, t.numel()) == (weights[0].dtype, sum(sizes))
            )
            if (place := next(fits, None)) is None:
                return False
            pieces |= zip(map(id, weights), unused.pop(place).split(sizes), strict=True)
        used = self._buckets.keys() - unused.keys()
        others = [each for place, each in enumerate(sent) if place not in used | self._unknown]
        if not pieces or any(each not in claimed for each in filter(self._is_in_order, others)):
            return False
        ordered = [pieces[id(w)] for w in self._state.parameters.values() if id(w) in pieces]
        for dtype in {each.dtype for each in ordered}:
            rest = torch.cat([each for each in ordered if each.dtype == dtype])
            for form, value in (each for each in claimed if each not in others):
                kind, _, size = form.rpartition(" ")
                if kind == f"backward reduce {dtype}" and len(rest):
                    rest, bucket = rest[: -int(size)], rest[-int(size) :]
                    if resolved(fingerprints([bucket])) != [value]:
                        return False
            if len(rest):
                return False
        return True

    def _own_buckets(self) -> Iterator[list[Tensor]]:
        for ddp in ddp_wrappers(self._state.models):
            yield from (each.parameters() for each in internals.rebuilt_buckets(ddp))


def make_unknown(tensors: list[Tensor]) -> None:
    for each in tensors:
        each.data.fill_(torch.nan if each.is_floating_point() else 0)


def _is_gather(sent: tuple[str, int]) -> bool:
    return " gather " in sent[0]


def _is_unknown(tensor: Tensor) -> bool:
    if not (tensor.is_floating_point() and tensor.numel()):
        return False
    return bool(tensor[(0,) * tensor.dim()].isnan() and tensor.isnan().all())


def _fill(results: list[Tensor], values: list[Tensor]) -> None:
    for result, value in zip(results, values, strict=False):  # The job may not have waited.
        result.data.copy_(value.view(result.shape))
