"""What the claims about one piece of work add up to, by the rules of docs/protocol.md.

Workers need this to decide what the job does next, without waiting for the service. It names
nobody: the judge does that, from the same raw claims.
"""

from collections.abc import Collection, Sequence
from dataclasses import dataclass

from replayaudit.evidence_pb2 import Claim, Work

#: Work that every replica does, so that each one's claim is a replay of the others'.
REPLICATED = (Work.copy, Work.update)


@dataclass(frozen=True, slots=True)
class Ruling:
    right: list[Claim]  #: sound claims that agree across hosts; empty if none do, or rivals do too
    convicted: list[Claim]
    unproven: list[Claim]  #: neither borne out nor convicted

    @property
    def complete(self) -> bool:
        """More replays would add nothing."""
        return bool(self.right) and not self.unproven

    @property
    def spoils_training(self) -> bool:
        return any(not claim.replay and not self._misreported(claim) for claim in self.convicted)

    @property
    def unresolved(self) -> bool:
        return not self.complete and not self.spoils_training

    def _misreported(self, claim: Claim) -> bool:
        """It passed its exact checks and witnesses got its result, so only the digest is wrong."""
        gradient = claim.work.kind in (Work.micro_batch, Work.gradient)
        confirmed = any(witness.result == claim.result for witness in self.right)
        return gradient and claim.checks == Claim.passed and confirmed


def rule(claims: Sequence[Claim], named: Collection[str]) -> Ruling:
    """`named` holds the serials of chips that cannot be witnesses."""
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
