"""Sends a call and its inputs to other hosts over the side channel, and replays theirs."""

import contextlib
import json
import logging
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from zipfile import BadZipFile, ZipFile

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Claim, Work
from replayaudit.group.world import World
from replayaudit.job import Outcome
from replayaudit.replay.witnesses import WitnessPool
from replayaudit.torch.check.checker import Checker, Replay
from replayaudit.torch.check.evidence import Evidence
from replayaudit.torch.check.log import RecordedCall
from replayaudit.torch.replay import bundle

#: For fault injectors: given the step, and "train", "update" or "replay", returns a context to
#: enter beneath the audit's dispatch mode. "replay" is work that is done for another chip.
InnerMode = Callable[[int, str], AbstractContextManager[object]]

#: A witness's outcome if it cannot run a call, or did not get the inputs that the work names.
ABSTAINS = Outcome(b"abstains", 0, Claim.failed)
#: The most evidence that is saved against a crash, since the inquest waits while it is written.
MAX_KEPT_BYTES = 1 << 30

#: Bytes that repeat to make floats which are 0, about 3,000, huge, and NaN.
_SURROUNDINGS = 0x00, 0x45, 0x7E, 0xFF
_CRASHES = RuntimeError, IndexError, AttributeError, KeyError, TypeError, ValueError

log = logging.getLogger("replayaudit")


def outcome_of(result: int) -> Outcome:
    return Outcome(digest(result), result % 2**64, Claim.unchecked)


class Witness:
    """This rank's part in replays, both as the accused and as a witness."""

    def __init__(self, world: World, checker: Checker, inner_mode: InnerMode) -> None:
        self.world, self._checker, self._inner_mode = world, checker, inner_mode
        #: Kernels with which this chip has matched another host, so that it is known to run the
        #: same code for them.
        self.proven: set[str] = set()
        self._rounds = 0

    @property
    def switches_changed(self) -> bool:
        return self._checker.switches_changed

    def work(self, number: int, step: int, rank: int) -> Work:
        """Identifies a call to the judge, by its work number.

        `rank` is where to fetch its inputs.
        """
        work = self.world.work(Work.micro_batch, number.to_bytes(8, "big", signed=True), rank)
        work.step = step
        return work

    def claim(self, work: Work, result: int, replay: bool = False) -> Claim:
        return self.world.claim(work, outcome_of(result), replay)

    def offer(self, recorded: RecordedCall, step: int) -> Work:
        """Posts a call and its inputs for other ranks to fetch."""
        work = self.work(recorded.work, step, self.world.rank)
        if recorded.evidence:
            self._post(work, recorded.evidence)
        return work

    def fetch(self, work: Work) -> Evidence:
        side_channel, key = self.world.side_channel, f"call/{work.inputs}"
        count, _, header = side_channel.fetch(work.rank, key).partition(b" ")
        blobs = [side_channel.fetch(work.rank, f"{key}/{number}") for number in range(int(count))]
        return Evidence.from_parts(header, blobs)

    def replay(self, work: Work, during: str = "replay") -> Replay | None:
        """Fetches a call and runs it. Returns None if this chip abstains.

        It computes the work number again from the inputs that it received, and abstains if that
        differs. So evidence that was damaged on the way cannot turn a witness against anyone.
        """
        evidence = self.fetch(work)
        try:
            with self._checker.lifted(), self._inner_mode(work.step, during):
                replay = self._checker.replay(evidence)
        except _CRASHES as error:
            log.warning("cannot replay a call of rank %d: %s", work.rank, error)
            return None
        same = self.work(replay.entry.work, work.step, work.rank).inputs == work.inputs
        return replay if same and not self.switches_changed else None

    def reads_past_its_inputs(self, evidence: Evidence) -> bool:
        """Whether a compiled kernel's result depends on the memory around its inputs.

        Inductor can load a whole vector at the end of a loop. A large number in an unused lane
        then sends a sine down another path, which rounds the other lanes differently. Each case is
        run twice, so that a chip that errs at random does not excuse itself.
        """
        if not isinstance(evidence.fact("operator"), list):
            return False
        with self._checker.lifted(), contextlib.suppress(*_CRASHES):
            first, again = (
                [self._checker.replay(evidence, byte).entry.result() for byte in _SURROUNDINGS]
                for _ in range(2)
            )
            return first == again and len(set(first)) > 1
        return False

    def cross_check(self, samples: Sequence[RecordedCall], step: int, pairing: int) -> Claim | None:
        """Replays another host's sampled calls, and returns the first replay that differs.

        All ranks call it, each offering its own `samples`.
        """
        world = self.world
        self._rounds += 1
        for each in samples:
            self.offer(each, step)
        claimed = [(each.work, each.result) for each in samples if each.evidence]
        world.side_channel.post(f"samples/{self._rounds}", json.dumps(claimed).encode())
        audited = world.roster.audited_by(world.rank, pairing)
        for number, result in json.loads(
            world.side_channel.fetch(audited, f"samples/{self._rounds}")
        ):
            work = self.work(number, step, audited)
            if replay := self.replay(work):
                if replay.entry.result() != result:
                    return self.claim(work, replay.entry.result(), replay=True)
                self.proven.add(replay.entry.operator.name)
        return None

    def keep(self, claim: Claim, recorded: RecordedCall) -> None:
        """Saves a claim and its inputs, so that the next job can decide the case if this one dies.

        The next job may have other kernels. So the claim is saved only along with a second,
        different result that this chip got for the same call, and counts only if all witnesses get
        that one.
        """
        folder, evidence = self.world.folder, recorded.evidence
        if not evidence or evidence.size_bytes > MAX_KEPT_BYTES or not evidence.fact("own"):
            return
        other = recorded.other_result
        if other is None and (replay := self.replay(claim.work, "train")):
            other = replay.entry.result()
        if (
            other in (None, recorded.result, ~recorded.result)
            or folder.evidence_path(claim).exists()
        ):
            return
        if self.reads_past_its_inputs(evidence):
            return
        assert other is not None
        folder.keep_open(claim)
        try:
            with ZipFile(folder.evidence_path(claim), "w") as file:
                file.writestr("other", self.claim(claim.work, other).fingerprint)
                file.writestr("header", evidence.header)
                for number, blob in enumerate(evidence.blobs):
                    file.writestr(str(number), blob.numpy().tobytes())
        except OSError as error:
            log.warning("this case may be lost in a crash: %s", error)

    def save_for_vendor(self, work: Work, recorded: RecordedCall, right: Claim) -> None:
        """Saves a call that this chip was convicted for, for `replayaudit export`."""
        path = self.world.folder.convicted_call_path(work)
        bundle.save_call(path, recorded, self._checker, right.result)

    def offer_saved(self, claim: Claim) -> bool:
        """Offers what `keep` saved. Returns whether it was intact."""
        try:
            with ZipFile(self.world.folder.evidence_path(claim)) as file:  # It has checksums.
                blobs = [file.read(str(number)) for number in range(len(file.namelist()) - 2)]
                self.world.side_channel.post(f"other/{claim.work.inputs}", file.read("other"))
                self._post(claim.work, Evidence.from_parts(file.read("header"), blobs))
        except (OSError, EOFError, KeyError, BadZipFile):
            return False
        return True

    def _post(self, work: Work, evidence: Evidence) -> None:
        side_channel, key = self.world.side_channel, f"call/{work.inputs}"
        for number, blob in enumerate(evidence.blobs):
            side_channel.post(f"{key}/{number}", blob.numpy())
        side_channel.post(key, b"%d %s" % (len(evidence.blobs), evidence.header))


class CallWitnessPool(WitnessPool):
    """Witnesses that replay single calls."""

    def __init__(self, witness: Witness) -> None:
        super().__init__(witness.world)
        self._witness = witness

    def _redo(self, work: Work) -> Outcome:
        replay = self._witness.replay(work)
        return outcome_of(replay.entry.result()) if replay else ABSTAINS
