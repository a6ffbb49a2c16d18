"""The inquest: what every kind of job does with disputed work, once a tally is not sound.

Which work is in dispute, and how a witness redoes it, depends on the job: see exact/disputes.py
and torch/disputes.py. Every worker makes the same calls, in the same order.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import CaseFile, Chip, Claim, Grade, Work
from replayaudit.group.world import World
from replayaudit.replay.links import AccusedLinks
from replayaudit.replay.ruling import REPLICATED, Ruling, rule
from replayaudit.replay.witnesses import WitnessPool, cases_of

#: Replicas whose claims stand for the majority, so that only dissenters need to speak.
PANEL = 16
MAX_SUSPECTS = 64
#: The judge takes no case file of more than 512 claims.
MAX_DISSENTERS = 480
RECONVICT_AFTER_STEPS = 200

#: What a tally can show. The first that holds is given as the reason for the inquest.
REASONS = {
    "alarms": "a self-check failed",
    "changed": "a gradient changed after it was claimed",
    "disputes": "a replay on another chip differs",
    "exchange": "the exchange gave a wrong result",
    "replicas": "the replicas differ",
    "diverged": "it differs from the original run",
    "reopened": "a case was left open",
}


@dataclass(slots=True)
class Finding:
    """The same on every worker."""

    convicted: dict[str, Chip] = field(default_factory=dict)  #: by serial
    spoiled: bool = False  #: this step's result is wrong, or may be
    unresolved: str = ""  #: why it cannot be said whose fault that is
    damaged_link: str = ""  #: describes a link that spoiled it, which a repair can avoid
    witnesses_disagree: bool = False


class Inquest:
    def __init__(
        self,
        world: World,
        witness_pool: WitnessPool,
        reason: str,
        on_accused: Callable[[list[Chip]], None] = lambda _chips: None,
    ) -> None:
        """`on_accused` is called on every worker, once claims are on disk and before witnesses."""
        self._world, self._witness_pool, self._on_accused = world, witness_pool, on_accused
        self.finding = Finding()
        if reason and world.rank == 0:
            world.notify("alarm", reason=REASONS[reason])

    def record_link(self, case: CaseFile, links: AccusedLinks) -> None:
        """Closes the case of a damaged message, and adds it to the finding."""
        world, finding, link = self._world, self.finding, case.links[0]
        finding.spoiled = True
        finding.damaged_link = (
            f"a message from {link.sender.name} reached {link.receiver.name} damaged"
        )
        if world.roster.host_count < 3:
            finding.unresolved = case.note = "too few hosts to be witnesses"
        if any(already_convicted(world, [end]) for end in (link.sender, link.receiver)):
            return
        if chip := links.blamed(world, case):
            arrived = Claim(work=case.work, chip=chip, fingerprint=link.arrived)
            ruling = rule([arrived, *case.claims], world.named)
            if arrived in ruling.convicted and ruling.right[0].fingerprint == link.sent:
                finding.convicted[chip.serial] = chip
        self._witness_pool.close(case)

    def _cases(self, mine: Iterable[Claim]) -> list[CaseFile]:
        """Everyone's disputed work that is worth a hearing, given this worker's."""
        return self._worth_replaying(self._witness_pool.collect(mine))

    def _worth_replaying(self, everyones: Iterable[Claim]) -> list[CaseFile]:
        world, cases = self._world, cases_of(everyones)
        fresh = [case for case in cases if not already_convicted(world, [case.claims[0].chip])]
        self.finding.spoiled |= len(fresh) < len(cases)
        if fresh:
            # Each worker asks only whether it is among them.
            later = [world.chip] * (world.rank in self._witness_pool.accused_ranks)
            self._on_accused([claim.chip for case in fresh for claim in case.claims] + later)
        return fresh

    def _panel_of(self, replicas: Sequence[int]) -> list[int]:
        """`replicas` must be in the order of the roster's `interleaved`."""
        chips, named = self._world.roster.chips, self._world.named
        nearby = replicas[: PANEL + len(named)]
        return sorted(nearby, key=lambda rank: chips[rank].serial in named)[:PANEL]

    def _vote(self, mine: Claim, panel: Sequence[Claim]) -> None:
        """Hears replicas that differ from their panel. One that had other inputs has no vote."""
        world, majority = self._world, majority_of(panel)
        failed = mine.checks == Claim.failed
        wrong = mine.work == majority.work and (failed or mine.fingerprint != majority.fingerprint)
        if wrong and not failed:  # or it has raised its alarm already
            raise_alarm(world, mine)
        dissenters = self._witness_pool.collect([mine] if wrong else [])[:MAX_DISSENTERS]
        if dissenters:  # A sharded job has a panel for each shard, and only theirs need speak.
            speaks = mine == majority and any(claim.work == mine.work for claim in dissenters)
            voters = self._witness_pool.collect(c for c in panel if speaks and c.work == mine.work)
            for case in cases_of([*voters, *dissenters]):
                self._rule_on_replicas(case.claims)

    def _vote_again(self, mine: Claim, replicas: Sequence[int], reopened: Sequence[Claim]) -> None:
        """Hears cases from before a crash, if replicas have just had the same inputs again."""
        for case in cases_of(claim for claim in reopened if claim.work.kind == mine.work.kind):
            sits = self._world.rank in self._panel_of(replicas)
            panel = self._witness_pool.collect(
                [mine] * (sits and mine.work.inputs == case.work.inputs)
            )
            if not panel:
                continue
            for claim in panel:
                claim.work.CopyFrom(case.work)
            accused = [claim.chip for claim in case.claims]
            # Whoever bears an accused out is heard too, however few they are.
            sides = {c.fingerprint for c in case.claims if c.checks != Claim.failed}
            sides.add(majority_of(panel).fingerprint)
            witnesses = [c for c in panel if c.fingerprint in sides and c.chip not in accused]
            self._rule_on_replicas([*case.claims[:MAX_DISSENTERS], *witnesses])

    def _rule_on_replicas(self, claims: Sequence[Claim]) -> None:
        """Hears work that every replica did. The replays have been made already."""
        world, ruling = self._world, rule(claims, self._world.named)
        if ruling.right and already_convicted(
            world, [c.chip for c in ruling.convicted + ruling.unproven]
        ):
            self.finding.spoiled = True
            return
        self._on_accused([claim.chip for claim in claims if claim not in ruling.right])
        for claim in claims:
            if claim.chip == world.chip:
                if claim in ruling.right:
                    world.notify("replay_started", attempt=claim.work.attempt, of=None)
                world.notify("replayed", attempt=claim.work.attempt, of=None)
                world.spool.claim(claim)
        # A witness's claim may reach the judge by relay, so all must have told of theirs by then.
        world.side_channel.barrier()
        self._record(CaseFile(work=claims[0].work, claims=claims), ruling)

    def _record(self, case: CaseFile, ruling: Ruling) -> None:
        """Closes a case, and adds it to the finding."""
        world, finding, work = self._world, self.finding, case.work
        finding.convicted.update((claim.chip.serial, claim.chip) for claim in ruling.convicted)
        if ruling.unresolved:
            replays = [c for c in case.claims if c.replay or work.kind in REPLICATED]
            disagree = not ruling.right and len({claim.chip.host for claim in replays}) >= 2
            finding.witnesses_disagree |= disagree and world.roster.host_count > 2
            case.note = "no two replays agree" if disagree else "too few hosts to be witnesses"
            case.suspects.extend(claim.chip for claim in ruling.unproven[:MAX_SUSPECTS])
        self._witness_pool.close(case)
        if work.attempt != world.lineage.attempt:
            return  # a reopened case is about a step that never took effect
        finding.spoiled |= (
            ruling.spoils_training or ruling.unresolved or self._witness_pool.overflowed
        )
        finding.unresolved = finding.unresolved or case.note
        if self._witness_pool.overflowed:
            finding.unresolved = "too many chips raised an alarm for all to be heard"

    def _record_untraced(self, note: str, suspects: Sequence[Chip]) -> None:
        """The step is wrong, and nothing that was heard explains it. No suspects means all."""
        world = self._world
        self.finding.spoiled, self.finding.unresolved = True, note
        work = world.work(Work.exchange, digest(world.lineage.state))
        suspects = (suspects or world.roster.chips)[:MAX_SUSPECTS]
        if len(suspects) == MAX_SUSPECTS < len(world.roster.chips):
            note += "; there may be more suspects than are listed"
        self._witness_pool.close(CaseFile(work=work, suspects=suspects, note=note))


def reasons_in(signs: Mapping[str, object]) -> list[str]:
    return [name for name in REASONS if signs.get(name)]


def hosts_behind(claim: Claim, panel: Sequence[Claim]) -> list[str]:
    """The host of each claim that has the same result from the same inputs."""
    alike = (c for c in panel if (c.work, c.fingerprint) == (claim.work, claim.fingerprint))
    return [other.chip.host for other in alike]


def majority_of(panel: Sequence[Claim]) -> Claim:
    def standing(claim: Claim) -> tuple[bool, int, int]:
        alike = hosts_behind(claim, panel)
        return claim.checks != Claim.failed, len(set(alike)), len(alike)

    return max(panel, key=standing)


def raise_alarm(world: World, claim: Claim) -> None:
    """Puts this worker's claim on record at once, whatever happens to the tally or to the job."""
    if not already_convicted(world, [claim.chip]):
        world.folder.keep_open(claim)
        world.spool.claim(claim)


def already_convicted(world: World, chips: Sequence[Chip]) -> bool:
    """A job that runs on tainted with a convicted chip need not prove that again in every step.

    It does so now and then, in case the evidence never reached the judge.
    """
    lineage, recent = world.lineage, world.step < world.conviction_step + RECONVICT_AFTER_STEPS
    known = all(chip.serial in lineage.convicted for chip in chips)
    return lineage.grade == Grade.tainted and known and recent
