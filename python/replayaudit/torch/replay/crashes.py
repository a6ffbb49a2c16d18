"""Reports a chip whose error has made the script raise, before the gradient's tally.

A token that goes to another expert in one of a layer's two runs does that. The other ranks wait in
a collective, so there can be no inquest, and the rank reports alone what its own checks have seen.
A script that has changed its ways fails those checks too, but on every rank. So the rank first asks
two others, whose server threads answer, and then pass its case on.
See journal/bugs/an-error-that-crashes-the-script.md.
"""

import contextlib
import json
import time
from collections import Counter
from functools import partial

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import CaseFile, Work
from replayaudit.group.world import World
from replayaudit.job import PeerLostError
from replayaudit.replay.doubts import doubt_faulty
from replayaudit.replay.inquest import MAX_SUSPECTS
from replayaudit.torch.capture.claim import Entry, StepClaim
from replayaudit.torch.replay.disputes import CallInquest
from replayaudit.torch.replay.runner import Runner
from replayaudit.torch.replay.witness import Witness
from replayaudit.torch.screen.recorder import Recorder

CRASHED = "{}: its recomputation of the forward pass differs, and the script then failed"
#: How long the others may take to recompute the same layer, and how often they are asked.
PATIENCE_S, POLL_S = 10.0, 0.5
_LANE, _KEY, _ASKED = "crashes", "recomputed", 2


class Crashes:
    """In a sound step it does nothing."""

    def __init__(self, world: World, runner: Runner, witness: Witness) -> None:
        self._world, self._runner, self._witness = world, runner, witness
        self._lane = world.side_channel.lane(_LANE)
        #: The step and the claim of the newest gradient.
        self._newest = 0, StepClaim()
        self._lane.post(_KEY, lambda: json.dumps(self._progress()).encode())
        for rank in self._neighbours(-1):
            self._lane.post(f"relay/{rank}", partial(self._relay, rank))

    def follow(self, step: int, recorder: Recorder) -> None:
        self._newest = step, recorder.claim

    def report(self, recorder: Recorder) -> None:
        """For the newest gradient, which is unfinished. Raises PeerLostError if another failed."""
        world = self._world
        recorder.resolve()
        for each in recorder.evidence[:1]:  # Witnesses replay it at the next start.
            CallInquest(self._witness, "").keep_call(each)
        step, counts, wrong = self._progress()
        if not wrong:
            return
        # A rank that exchanges activations may only have been fed the error.
        ranks = {world.rank} | recorder.partners
        for other in set(self._neighbours(1)) - ranks:
            if (is_sound := self._is_sound(other, step, wrong, counts[wrong])) is False:
                return
            ranks |= set() if is_sound else {other}
        chips = [world.roster.chips[rank] for rank in sorted(ranks)[:MAX_SUSPECTS]]
        world.log_alarm(step, "its recomputation of the forward pass differs, so it is a suspect")
        work = world.work(Work.exchange, digest(world.lineage.state, world.rank))
        case = CaseFile(work=work, suspects=chips, note=CRASHED.format(world.chip.name))
        doubt_faulty(world, case, (), alone=True)
        world.spool.case_file(case)
        world.note_suspects(chips, alone=True)
        self._lane.post("case", case.SerializeToString())
        for other in self._neighbours(1):
            with contextlib.suppress(PeerLostError):
                self._lane.fetch(other, f"relay/{world.rank}")

    def _neighbours(self, direction: int) -> list[int]:
        """The ranks that this one asks, or with -1 is asked by. Most are on other hosts."""
        ranks, own = self._world.roster.interleaved, self._world.rank
        at = ranks.index(own)
        around = (ranks[(at + direction * far) % len(ranks)] for far in range(1, _ASKED + 1))
        return sorted(set(around) - {own})

    def _relay(self, rank: int) -> bytes:
        """The service closes a case once two hosts have sent it."""
        case = self._world.side_channel.lane(_LANE).fetch(rank, "case")
        self._world.spool.case_file(CaseFile.FromString(case))
        return b""

    def _is_sound(self, rank: int, step: int, form: str, count: int) -> bool | None:
        """Whether that rank recomputes so many results of a form rightly. None if it cannot tell.

        A device's results are known only if its script fails too, so it is asked once more.
        """
        got_there = False
        for _ in range(round(PATIENCE_S / POLL_S)):
            its_step, counts, wrong = json.loads(self._lane.fetch(rank, _KEY))
            if its_step == step and wrong:
                return False
            if got_there:
                return True
            got_there = its_step == step and counts.get(form, 0) >= count
            time.sleep(POLL_S)
        return None

    def _progress(self) -> tuple[int, Counter[str], str]:
        """The step, its recomputed results by form up to the first wrong one, and that one's form.

        Any thread may ask, also while the claim grows.
        """
        (step, claim), trusted = self._newest, self._runner.recomputation.trusted
        counts, forward = Counter[str](), set[object]()
        for kind, form, value in zip(claim.kinds, claim.forms, claim.values, strict=False):
            is_known = type(value) is int
            if kind == Entry.FORWARD and is_known:
                forward.add((form, value))
            elif kind == Entry.RECOMPUTED:
                counts[str(form)] += 1
                if is_known and form in trusted and (form, value) not in forward:
                    return step, counts, str(form)
        return step, counts, ""
