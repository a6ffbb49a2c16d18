"""Keeps what a tally had to leave out, and checks it once the job has waited for it.

Nothing can have used a result before that wait, so it is enough that the step which waited is not
committed.

A collective is tallied again with its own exchange. A single message cannot be, since a receive may
be begun for a send of any later step. So what a receive got is looked up among the recent sends to
that rank with that tag, each of which answers for one receive.
"""

import json
from collections import defaultdict, deque
from dataclasses import dataclass
from typing import Any

from replayaudit.group.world import World
from replayaudit.torch.capture.collectives import names_single_messages
from replayaudit.torch.preflight import refuse
from replayaudit.torch.replay.runner import Runner, exchange_failed
from replayaudit.torch.screen.exchange import Exchange, Message

#: For how many further steps a collective or a message may stay unfinished.
MAX_LATE_STEPS = 8
TOO_LATE = (
    f"a message between ranks is still unfinished after {MAX_LATE_STEPS} steps, so it cannot be "
    "checked. Wait for it sooner"
)
NEVER_MATCHED = (
    "a receive that outlasted the gradient or the update got what no audited step had sent. Its "
    "send is outside those two, or it was damaged on the way. Wait for each message in the part "
    "of the step that began it"
)


@dataclass(slots=True)
class _Kept:
    exchange: Exchange
    step: int


class Unfinished:
    """All ranks call `check` together, after each update's tally."""

    def __init__(self, world: World, runner: Runner) -> None:
        self._world, self._runner = world, runner
        self._kept: list[_Kept] = []
        #: For each recent step, this rank's sends that no tally has set against a receive.
        self._sends = deque[list[Message]](maxlen=MAX_LATE_STEPS + 2)
        #: The channels that this rank is an end of.
        self._channels = set[str]()
        #: The channels on which a late receive has matched a send.
        self._matched = set[str]()
        #: Whether any step has ended with a message that was not checked.
        self.missed = False

    def check(self, late: Exchange | None, own: Exchange, sums: dict[str, int]) -> Exchange | None:
        """Returns an exchange that has got a wrong result by now, if there is one.

        `late` is the gradient's, if its tally left something out. `sums` are those of `own`.
        """
        sums = self._runner.without_unfinished(own, sums)
        self.missed |= bool(sums["misfit"])
        exchanges = [*filter(None, [late]), own]
        self._sends.append([each for one in exchanges for each in one.loose_sends()])
        if exchange_failed(sums):
            exchanges.pop()
        self._kept += [_Kept(each, self._world.step) for each in exchanges if each.left_out]
        failed = self._check_kept() if self._kept else None
        return own if exchange_failed(sums) else failed

    def _check_kept(self) -> Exchange | None:
        world, failed, kept, lines = self._world, None, self._kept, list[object]()
        for at, each in enumerate(kept):
            if world.step - each.step >= MAX_LATE_STEPS:
                each.exchange.poll()
            each.exchange.note_unfinished()
            lines += (["unfinished", at, name] for name in each.exchange.unfinished)
            lines += [["awaits", at, None]] * each.exchange.awaits_a_result
            for got in each.exchange.take_loose_receipts():
                self._channels.add(got.channel)
                lines.append(["got", None, [*got, len(lines)]])  # Two may be alike.
        everyones = defaultdict[tuple[str, int | None], list[Any]](list)
        for line in sorted(world.side_channel.union(map(json.dumps, lines))):
            word, at, value = json.loads(line)
            everyones[word, at].append(value)
        self._kept = []
        for at, each in enumerate(kept):
            exchange, names = each.exchange, set(everyones["unfinished", at])
            self.missed |= bool(names)
            names.update(filter(names_single_messages, exchange.left_out))
            if names != exchange.left_out:
                sums = self._runner.tally_exchange(exchange, names)
                self.missed |= bool(sums["misfit"])
                if exchange_failed(sums):
                    failed = failed or exchange
                    continue
            if everyones["awaits", at]:
                exchange.is_old = True
                self._kept.append(each)
        if receipts := [Message(*each[:3]) for each in everyones["got", None]]:  # noqa: SIM102
            if wrong := self._unmatched(receipts):
                failed = Exchange(kept[0].exchange.sums.device)
                failed.damaged = wrong & self._channels
        if not failed and any(world.step - each.step >= MAX_LATE_STEPS for each in self._kept):
            refuse(world, TOO_LATE)
        return failed

    def _unmatched(self, receipts: list[Message]) -> set[str]:
        """Looks up all ranks' `receipts`, and returns the channels of those that were not sent."""
        world, channels = self._world, {each.channel for each in receipts}
        mine = {
            (age, world.rank, number): (step, each)
            for age, step in enumerate(self._sends)
            for number, each in enumerate(step)
            if each.channel in channels
        }
        self._channels.update(each.channel for _, each in mine.values())
        lines = (json.dumps([place, each]) for place, (_, each) in mine.items())
        sends = defaultdict[Message, deque[tuple[int, int, int]]](deque)
        for place, each in sorted(map(json.loads, world.side_channel.union(lines))):
            sends[Message(*each)].append(tuple(place))  # The oldest comes first.
        sizes, wrong = {each[:2] for each in sends}, set[str]()
        for each in receipts:
            if sends[each]:
                self._matched.add(each.channel)
                if found := mine.get(sends[each].popleft()):
                    found[0].remove(each)
            elif each[:2] in sizes:
                wrong.add(each.channel)
            else:  # Its send was not watched, or gave another size.
                self.missed = True
        if wrong and wrong.isdisjoint(self._matched):
            refuse(world, NEVER_MATCHED)
        return wrong
