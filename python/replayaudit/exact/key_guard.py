"""Guards a check's own keys and tables, which lie in the memory of the chip that is being checked.

A check with a damaged key can miss an error, and its checksums differ from every other chip's. So
a job calls `KeyGuard.restore` *after* each use of its keys, and trusts the result only if they were
intact. See docs/self-check.md.
"""

from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import TypeVar

from xxhash import xxh3_64_intdigest

from replayaudit.digest import digest, raw_bytes
from replayaudit.evidence_pb2 import Claim
from replayaudit.job import Array, Outcome

T = TypeVar("T")


class KeyGuard:
    """Holds a digest and a spare copy of arrays that must never change."""

    def __init__(self, arrays: Mapping[str, Array]) -> None:
        if not all(array.flags.c_contiguous and array.flags.writeable for array in arrays.values()):
            raise ValueError("a seal takes contiguous arrays that it can write to")
        #: By name. Put them into `Job.assignment`, so that workers that were damaged before this
        #: seal was made cannot join the others.
        self.digests = {name: xxh3_64_intdigest(raw_bytes(array)) for name, array in arrays.items()}
        #: A digest of the damage that was found since `forget_damage`, or empty.
        self.damage = b""
        #: False while an array cannot be restored: it is stuck, or its spare is damaged too.
        self.intact = True
        # Each array is followed by its spare.
        self._views = [raw_bytes(x) for array in arrays.values() for x in (array, array.copy())]
        self._expected = [each for each in self.digests.values() for _ in range(2)]

    def restore(self) -> bool:
        """Undoes any damage, and returns whether there was some."""
        found = self._read()
        if found == self._expected:
            return False
        self.damage = digest(self.damage, *found)
        for at, expected in enumerate(self._expected):
            if found[at] != expected and found[at ^ 1] == expected:
                self._views[at][:] = self._views[at ^ 1]
        self.intact = self._read() == self._expected
        return True

    def with_intact_keys(self, compute: Callable[[], T]) -> T:
        """For a checksum or a fingerprint: computes it again if the keys turn out to be damaged."""
        result = compute()
        if self.restore():
            result = compute()
            self.restore()
        return result

    def fail_if_damaged(self, outcome: Outcome) -> Outcome:
        """For work whose check cannot be repeated. Call `restore` first.

        The damage goes into the fingerprint, so that replays on other hosts name this chip.
        """
        if not self.damage:
            return outcome
        fingerprint = digest(outcome.fingerprint, self.damage)
        return replace(outcome, fingerprint=fingerprint, checks=Claim.failed)

    def forget_damage(self) -> None:
        """Call it once the damage has gone into a claim for training."""
        self.damage = b""

    def _read(self) -> list[int]:
        return list(map(xxh3_64_intdigest, self._views))
