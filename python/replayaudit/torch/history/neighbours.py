"""Has a rank on the next host replay each update at once, so that the log needs only its verdict.

A large model's gradients would fill the disks long before the log reached far enough back. Tapes go
by the side channel, on a thread. The job's own thread plays one after each gradient. It waits for a
tape only at a checkpoint and at the job's end. See journal/replaying-updates.md.
"""

import contextlib
import json
import queue
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Sequence
from typing import Any

from replayaudit.evidence_pb2 import Chip
from replayaudit.group.world import World
from replayaudit.job import PeerLostError
from replayaudit.torch.history.log_files import LATE_STEPS
from replayaudit.torch.history.log_writer import CLOSING_S
from replayaudit.torch.history.tape_player import TapePlayer, Verdict

#: A tape that has not been taken after so many steps is dropped. Its key stays for longer, since
#: to ask for one that has gone is to wait in vain.
_KEPT_STEPS, _KEYS = LATE_STEPS // 2, 1024


def neighbours_of(rank: int, chips: Sequence[Chip]) -> tuple[int, int] | None:
    """The rank that replays this one's updates, and the rank whose updates this one replays."""
    hosts = [each.host for each in chips]
    ranks, shift = sorted(range(len(hosts)), key=hosts.__getitem__), max(Counter(hosts).values())
    if 2 * shift > len(ranks):
        return None
    return ranks[(ranks.index(rank) + shift) % len(ranks)], ranks[ranks.index(rank) - shift]


class Neighbours:
    """Every rank must `offer` something for each update. `note` is given each step's verdict."""

    def __init__(
        self, world: World, ranks: tuple[int, int], note: Callable[[int, int, Verdict], None]
    ) -> None:
        (self.checker, self._checked), self._note = ranks, note
        self._lane, self._player = world.side_channel.lane("tapes"), TapePlayer(self._checked)
        self._offered, self._newest = dict[int, Callable[[], bytes]](), 0
        self._wanted = queue.SimpleQueue[int | None]()
        #: The tapes that have come, and the last step that the thread is done with.
        self._arrived, self._fetched = deque[tuple[int, dict[str, Any], bytearray]](), 0
        self._news = threading.Condition()
        self._thread = threading.Thread(target=self._run, name="replayaudit tapes", daemon=True)
        self._thread.start()

    def offer(self, step: int, tape: Callable[[], bytes] = bytes) -> None:
        """Another thread calls `tape`, which gives a line of JSON and then the values."""
        self._offered[step], self._newest = tape, step
        self._offered.pop(step - _KEPT_STEPS, None)
        self._lane.post(f"tape/{step}", lambda: self._offered.pop(step, bytes)())
        for kind in "tape", "took":
            self._lane.withdraw(f"{kind}/{step - _KEYS}")
        self._wanted.put(step)

    def play(self) -> None:
        """Those that have come."""
        while self._arrived:
            step, tape, values = self._arrived.popleft()
            self._note(step, self._checked, self._player.play(step, tape, values))

    def play_all(self) -> None:
        with self._news:
            self._news.wait_for(lambda: self._fetched == self._newest, CLOSING_S)
        self.play()

    def close(self) -> None:
        """It also waits until the checker has this rank's last tape."""
        until_s = time.monotonic() + CLOSING_S
        self._wanted.put(None)
        self.play_all()
        self._thread.join(until_s - time.monotonic())

    def _run(self) -> None:
        while step := self._wanted.get():
            with contextlib.suppress(PeerLostError, ValueError):  # That step stays in doubt.
                if step > self._newest - _KEPT_STEPS:
                    values = bytearray(self._lane.fetch(self._checked, f"tape/{step}"))
                    tape = json.loads(values[: (end := values.index(b"\n"))])
                    del values[: end + 1]
                    self._arrived.append((step, tape, values))
            self._lane.post(f"took/{step}", b"")
            with self._news:
                self._fetched = step
                self._news.notify()
        with contextlib.suppress(PeerLostError):
            if self._newest:
                self._lane.fetch(self.checker, f"took/{self._newest}")
