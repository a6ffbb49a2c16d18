"""Protects a check's own keys and tables, which lie in the memory of the chip being checked.

A check with a damaged key can miss an error, and its checksums differ from every other chip's. So a
job calls `KeyGuard.restore` *after* each use of its keys, and trusts the result only if they were
intact. See docs/integration.md.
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
    """Keeps a digest and a spare copy of arrays that must never change.

    Args:
        arrays: The keys and tables, by name.

    Attributes:
        digests: The digest of each array, by name. Include them in `Job.assignment`, so that a
            worker whose keys were damaged even before this point cannot join the others.
        damage: A digest of all damage that was found since `forget_damage`, or empty.
        intact: False while an array cannot be restored, because a bit is stuck or its spare is
            damaged too.

    Raises:
        ValueError: If an array is not contiguous, or not writable.
    """

    def __init__(self, arrays: Mapping[str, Array]) -> None:
        if not all(array.flags.c_contiguous and array.flags.writeable for array in arrays.values()):
            raise ValueError("KeyGuard needs contiguous, writable arrays")
        self.digests = {name: xxh3_64_intdigest(raw_bytes(array)) for name, array in arrays.items()}
        self.damage = b""
        self.intact = True
        # Each array is followed by its spare.
        self._views = [raw_bytes(x) for array in arrays.values() for x in (array, array.copy())]
        self._expected = [each for each in self.digests.values() for _ in range(2)]

    def restore(self) -> bool:
        """Checks all arrays, and restores any that have changed. Call it after each use of them.

        Returns:
            Whether any had changed.
        """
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
        """Computes a checksum or a fingerprint, and does so again if the keys were damaged.

        Args:
            compute: A function that uses the keys, and can safely be called twice.

        Returns:
            Its last result.
        """
        result = compute()
        if self.restore():
            result = compute()
            self.restore()
        return result

    def fail_if_damaged(self, outcome: Outcome) -> Outcome:
        """Fails a check that cannot be repeated, if the keys were damaged. Call `restore` first.

        Args:
            outcome: The outcome of work that was checked with these keys.

        Returns:
            The same outcome if there was no damage. Otherwise a failed one, with the damage in its
            fingerprint, so that replays on other hosts differ from it and this chip is named.
        """
        if not self.damage:
            return outcome
        fingerprint = digest(outcome.fingerprint, self.damage)
        return replace(outcome, fingerprint=fingerprint, checks=Claim.failed)

    def forget_damage(self) -> None:
        """Clears `damage`.

        Call it once that has gone into the outcome of this rank's own gradient.
        """
        self.damage = b""

    def _read(self) -> list[int]:
        return list(map(xxh3_64_intdigest, self._views))
