"""The checker's record of one phase of a step: the results of its calls, and its alarms.

Each call is reduced to two numbers. Its *work* is a hash of its operator, its constants, and the
fingerprints that its inputs had when they were written. Its *result* is a hash of its inputs as
they were found when it read them, and of its outputs. Healthy chips get the same result for the
same work, whatever script asked for it. So every dispute is about two results for one work.
"""

import statistics
from array import array
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from torch import Tensor

from replayaudit.torch.check.calls import Operator
from replayaudit.torch.check.evidence import Evidence
from replayaudit.torch.check.fingerprint import Fingerprint
from replayaudit.torch.check.levels import Coverage

#: Alarms beyond this many in one phase are counted, but their calls are not replayed.
MAX_ALARMS = 32


@dataclass(slots=True)
class Entry:
    """One call. Its fingerprints may still be on the device."""

    operator: Operator
    signature: int
    #: For each tensor that it read: its fingerprint as it was written and as it was found, and its
    #: `TrackedStorage`.
    as_written: list[Fingerprint]
    found: list[Fingerprint]
    storages: list[Any]
    outputs: list[Fingerprint]
    #: For a product: whether its checksum failed.
    failed: list[Fingerprint]
    #: The outputs of its second run (its shadow), if it had one.
    shadow: list[Fingerprint] | None = None

    def waiting(self) -> list[list[Fingerprint]]:
        """The lists that `resolve` must bring to the host."""
        return [self.as_written, self.found, self.outputs, self.shadow or [], self.failed]

    @property
    def work(self) -> int:
        # Python's hash of a tuple of integers is the same in every process.
        return hash((self.signature, *self.as_written))

    def result(self, outputs: list[Fingerprint] | None = None) -> int:
        return hash((*self.found, *(outputs or self.outputs)))

    @property
    def sound(self) -> bool:
        """Whether it passed all of its checks."""
        agrees = self.shadow is None or self.shadow == self.outputs
        return agrees and self.as_written == self.found and not any(self.failed)

    def changed_storages(self) -> list[Any]:
        triples = zip(self.storages, self.as_written, self.found, strict=True)
        return [tracked for tracked, as_written, found in triples if as_written != found]


@dataclass(slots=True)
class RecordedCall:
    """A call that other chips may be asked to replay: an alarm, or a sample."""

    operator: Operator
    work: int
    #: The result that training used.
    result: int
    #: None if its inputs are gone.
    evidence: Evidence | None = None
    #: For an alarm with evidence: its outputs, packed, and then its shadow's.
    outputs: Sequence[bytes] = ()
    #: What failed, for the operator. Empty for a sample.
    reason: str = ""
    #: Another result that this chip got for the same work.
    other_result: int | None = None
    #: Whether training used that other result too.
    used_both: bool = False
    checksum_failed: bool = False
    #: If an input changed in memory: the bytes that were found, by the input's index, where they
    #: could be kept.
    damaged: dict[int, Tensor] | None = None
    #: The `TrackedStorage` of each input that changed.
    broken: Sequence[Any] = ()
    #: The `TrackedStorage` of each argument that it writes in place.
    written: Sequence[Any] = ()
    #: Whether the input that changed was in memory that the script can write to by a pointer.
    exposed: bool = False
    #: Whether the input that changed is older than this run, so that a rerun would not remake it.
    lasting: bool = False


class Log:
    """The calls of one phase. `results` and `operators` are by work number."""

    def __init__(self) -> None:
        self.results: dict[int, int] = {}
        self.operators: dict[int, Operator] = {}
        self.alarms: list[RecordedCall] = []
        self.alarm_count = 0
        self.samples: list[RecordedCall] = []
        #: Calls that a rerun was asked to capture, or that differ from the step log being verified.
        self.requested: list[RecordedCall] = []
        #: Calls whose fingerprints are still on the device.
        self.pending: list[Entry] = []
        self.voted: list[Entry] = []
        self.coverage = Coverage()
        self.tolerances: list[Any] = []
        self.input_bytes = 0
        self.sampled_bytes = 0

    def add_if_sound(self, entry: Entry) -> bool:
        """Records a call that passed its checks.

        False if it did not, or had another result before.
        """
        if not entry.sound:
            return False
        work, result = entry.work, entry.result()
        self.operators[work] = entry.operator
        return self.results.setdefault(work, result) == result

    def add(self, entry: Entry) -> RecordedCall | None:
        """Takes a call whose fingerprints are resolved. Returns the alarm that it raises."""
        if self.add_if_sound(entry):
            return None
        work, result = entry.work, entry.result()
        alarm = RecordedCall(entry.operator, work, result)
        if entry.sound:  # as when activation checkpointing makes a call again
            alarm.reason = "it gave another result than earlier in the step"
            alarm.other_result, alarm.used_both = self.results[work], True
            self.raise_alarm(alarm)
            return alarm
        if broken := entry.changed_storages():
            # A custom operator may write an input without saying so.
            alarm.exposed = any(tracked.exposed for tracked in broken) or not entry.operator.own
            alarm.lasting = any(tracked.read_first for tracked in broken)
            alarm.reason = "an input changed while it was in memory"
            alarm.damaged, alarm.broken = {}, broken
        elif any(entry.failed):
            alarm.reason = "its checksum failed"
            alarm.checksum_failed = True
        else:
            alarm.reason = "it gave another result when it was run again"
        if not broken and entry.shadow not in (None, entry.outputs):
            alarm.other_result = entry.result(entry.shadow)
        # If the script changed an input, this was other work than its number says.
        if not alarm.exposed:
            self.results.setdefault(work, result)
            self.operators[work] = entry.operator
        self.raise_alarm(alarm)
        return alarm

    def raise_alarm(self, alarm: RecordedCall) -> None:
        self.alarm_count += 1
        if len(self.alarms) < MAX_ALARMS:
            self.alarms.append(alarm)

    def waiting(self) -> list[list[Fingerprint]]:
        """All its fingerprints that may still be on the device."""
        return [self.tolerances, *(each for entry in self.pending for each in entry.waiting())]

    def add_pending(self) -> None:
        """Takes the pending calls, once their fingerprints have been resolved."""
        for entry in self.pending:
            self.add(entry)
        self.pending = []
        if self.tolerances:
            self.coverage.tolerance = statistics.median_low(map(float, self.tolerances))
            self.tolerances = []

    def sound_results(self) -> dict[int, int]:
        failed = {alarm.work for alarm in self.alarms}
        return {work: result for work, result in self.results.items() if work not in failed}

    def kernels(self) -> set[str]:
        return {operator.name for operator in set(self.operators.values())}

    def voted_digest(self) -> int:
        """A digest of the calls that replicas vote on."""
        return hash(tuple((entry.work, entry.result()) for entry in self.voted))


def pack_results(results: Mapping[int, int]) -> bytes:
    return array("q", [*results, *results.values()]).tobytes()


def unpack_results(raw: bytes) -> dict[int, int]:
    numbers = array("q", raw)
    return dict(zip(numbers[: len(numbers) // 2], numbers[len(numbers) // 2 :], strict=True))
