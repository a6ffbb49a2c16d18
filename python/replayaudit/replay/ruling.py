"""Decides which of the claims about one piece of work are right, by the rules of docs/protocol.md.

A chip is convicted only if replays on two other hosts agree against it. The job uses this ruling to
decide what to do next, without waiting for the service. Only the service's judge names a chip, and
it does so from the raw claims, without trusting this ruling.
"""

from collections.abc import Collection, Sequence
from dataclasses import dataclass

from replayaudit.evidence_pb2 import Claim, Work
from replayaudit.group.world import REPLICATED


@dataclass(frozen=True, slots=True)
class Ruling:
    """The claims of one case, sorted by what was shown about them."""

    #: The claims whose checks did not fail, and whose result at least two hosts share. Empty if
    #: there is no such result, or more than one.
    right: list[Claim]
    convicted: list[Claim]
    unproven: list[Claim]  #: neither confirmed nor convicted

    @property
    def complete(self) -> bool:
        """Whether every claim is decided, so that more replays would add nothing."""
        return bool(self.right) and not self.unproven

    @property
    def spoils_training(self) -> bool:
        """Whether a wrong result went into training, as opposed to a wrong replay."""
        return any(not claim.replay and not self._misreported(claim) for claim in self.convicted)

    @property
    def unresolved(self) -> bool:
        return not self.complete and not self.spoils_training

    def halts(self, named: Collection[str]) -> bool:
        """Whether the exact self-check passed a wrong result, for which the judge halts the run."""
        wrong = [claim for claim in self.convicted if not self._misreported(claim)]
        wrong += [claim for claim in self.unproven if self._is_contradicted(claim, named)]
        return any(
            claim.work.kind in (Work.micro_batch, Work.gradient)
            and claim.checks == Claim.passed
            and not (claim.replay or claim.result_unconfirmed)
            for claim in wrong
        )

    def _is_contradicted(self, claim: Claim, named: Collection[str]) -> bool:
        """As `unresolvedMiss` in internal/judge/halts.go."""
        sound = [c for c in self.right + self.convicted + self.unproven if c.checks != Claim.failed]
        replays = [c for c in sound if c.replay and c.chip.host != claim.chip.host]
        replays = [c for c in replays if c.chip.serial not in named]
        unanimous = len({c.result for c in replays}) == 1

        def is_shared(replay: Claim) -> bool:
            return len({c.chip.host for c in sound if c.fingerprint == replay.fingerprint}) > 1

        rivals = (c for c in replays if c.checks == Claim.passed and c.result != claim.result)
        return any(unanimous or is_shared(each) for each in rivals)

    def _misreported(self, claim: Claim) -> bool:
        """Whether only the fingerprint is wrong: exact checks passed, and the output matches."""
        gradient = claim.work.kind in (Work.micro_batch, Work.gradient)
        confirmed = any(witness.result == claim.result for witness in self.right)
        return gradient and claim.checks == Claim.passed and confirmed


def rule(claims: Sequence[Claim], named: Collection[str]) -> Ruling:
    """Rules on one case. `named` has the serials of chips that do not count as witnesses."""
    sound = [claim for claim in claims if claim.checks != Claim.failed]
    hosts: dict[str, set[str]] = {}
    for claim in sound:
        hosts.setdefault(claim.fingerprint, set()).add(claim.chip.host)
    agreed = [fingerprint for fingerprint, backers in hosts.items() if len(backers) >= 2]
    if len(agreed) != 1:
        return Ruling([], [], list(claims))

    right = [claim for claim in sound if claim.fingerprint == agreed[0]]
    witness_hosts = {
        claim.chip.host
        for claim in right
        if (claim.replay or claim.work.kind in REPLICATED) and claim.chip.serial not in named
    }
    convicted: list[Claim] = []
    unproven: list[Claim] = []
    for claim in claims:
        if claim.fingerprint != agreed[0]:
            own = {claim.chip.host}
            backed = hosts.get(claim.fingerprint, set()) - own
            (convicted if len(witness_hosts - own) >= 2 and not backed else unproven).append(claim)
    return Ruling(right, convicted, unproven)
