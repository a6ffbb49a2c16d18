"""The inquest of a PyTorch job, which finds the chip that got a wrong result for a call.

Witnesses decide which result is right. But a different result need not be the hardware's fault: the
script may have written to memory behind PyTorch's back, or loaded other kernels. So one rule,
`_excuse_for`, decides whether it counts against the chip. It counts only if the call is PyTorch's
own code, only calls have written its inputs, and the chip has contradicted itself:

- it got two results for that call, or failed the call's checksum;
- an input changed in its memory after it was written; or
- it has matched other hosts with the same kernel before.

Any other difference stops the job just the same, but leaves the chip a suspect and the case
unresolved. A chip that was fed a wrong value is never accused, since its own calls are right.
"""

import json
from collections import Counter
from collections.abc import Callable, Iterable, Sequence

from replayaudit.evidence_pb2 import CaseFile, Chip, Claim, Work
from replayaudit.replay.inquest import MAX_SUSPECTS, Finding, Inquest
from replayaudit.replay.ruling import Ruling, rule
from replayaudit.replay.witnesses import WITNESSES, announce_replay, cases_of
from replayaudit.torch.check.calls import kernels_replaced
from replayaudit.torch.check.checker import Replay
from replayaudit.torch.check.collectives import Exchanges
from replayaudit.torch.check.fingerprint import packed, unpack
from replayaudit.torch.check.log import Log, RecordedCall, pack_results, unpack_results
from replayaudit.torch.check.memory import only_bits_flipped
from replayaudit.torch.replay.witness import ABSTAINS, CallWitnessPool, Witness

SCRIPT_MAY_HAVE_WRITTEN = (
    "a tensor changed between two operators, in a way that the script may have caused. Register "
    "custom kernels with torch.library and declare what they write, and do not write to tensors "
    "through NumPy, pointers or other threads. If the job does none of these, suspect this chip"
)
KERNEL_MAY_DIFFER = (
    "its result for {} differs from other hosts', but that code is not PyTorch's own, or has never "
    "given their results on this chip. Its kernels may be others, or it may be broken for good"
)
READS_PAST = (
    "the result of {} depends on memory beyond its inputs, so it cannot be repeated, and the chip "
    "is probably healthy. Make the last dimension of its tensors a multiple of 16, or do not "
    "compile that code"
)


class CallInquest(Inquest):
    """All ranks must call each method together. The service is sent the cases only on `close`."""

    def __init__(self, witness: Witness, reason: str, step: int) -> None:
        super().__init__(witness.world, CallWitnessPool(witness), reason)
        self._witness, self._step = witness, step
        #: The cases so far, and their rulings.
        self.decided: list[tuple[CaseFile, Ruling]] = []
        #: This chip's own calls that are in dispute, by their work's `inputs`.
        self._recorded_calls: dict[str, RecordedCall] = {}
        #: Chips that did something wrong which no replay can show.
        self._suspects: list[Chip] = []
        #: Those of them that only a sample spoke against.
        self._sampled_suspects: list[Chip] = []
        #: Chips that become suspects only if nothing else explains the error.
        self._possible_suspects: list[Chip] = []
        #: The first explanation for the operator that any rank gave.
        self.note = ""
        #: Whether the script or the set-up may be what is wrong.
        self.set_up_in_doubt = False

    @property
    def explained(self) -> bool:
        """Whether a case has shown which wrong result went into training."""
        return self.finding.spoiled or any(ruling.spoils_training for _, ruling in self.decided)

    def anyone(self, mine: bool) -> bool:
        """Whether any rank passes True."""
        return bool(self._world.side_channel.all_reduce(b"y" * mine, lambda items: max(items)))

    def collect(self, mine: Claim | None) -> list[Claim]:
        return self._witness_pool.collect([mine] if mine else [])

    def examine_alarms(self, alarms: Sequence[RecordedCall]) -> None:
        """Has witnesses replay this chip's failed calls, of those whose inputs were kept."""
        claims = []
        for alarm in (each for each in alarms if each.evidence):
            claims.append(self._claim(alarm))
            if alarm.checksum_failed and alarm.other_result is None:
                # If the call now passes with the same outputs, the error was in sums that were then
                # rounded away. The chip has still contradicted itself, so give it a second result
                # that cannot equal the first.
                again = self._witness.replay(claims[-1].work, "train")
                if again and again.entry.sound and again.entry.result() == alarm.result:
                    alarm.other_result = ~alarm.result
            if alarm.other_result is not None:
                work, replay = claims[-1].work, not alarm.used_both
                claims.append(self._witness.claim(work, alarm.other_result, replay))
                announce_replay(self._world, work, [self._world.chip] * replay)
        self.resolve_claims(claims)

    def examine_samples(self, log: Log, replay: Claim | None) -> None:
        """Opens a case for each sampled call whose replay differed.

        `log` is this chip's own. `replay` is this chip's replay of another's, if that
        differed.
        """
        world, claims = self._world, []
        if replay:
            announce_replay(world, replay.work, [world.roster.chips[replay.work.rank]])
        for against in self.collect(replay):
            for sample in log.samples if against.work.rank == world.rank else ():
                if self._witness.work(sample.work, self._step, world.rank) == against.work:
                    claims = [self._claim(sample), against]
                    claims[0].found_by_sample = all(a.work != sample.work for a in log.alarms)
                    break
        self.resolve_claims(claims)

    def examine_saved_cases(self, claims: Sequence[Claim]) -> None:
        """Decides the cases that a crash left open, from the inputs that `Witness.keep` saved."""
        world = self._world
        mine = [c for c in claims if c.work.rank == world.rank and self._witness.offer_saved(c)]
        for case, ruling in self.replayed(mine):
            other = world.side_channel.fetch(case.work.rank, f"other/{case.work.inputs}").decode()
            if all(claim.fingerprint == other for claim in case.claims[1:]):
                self.decided.append((case, ruling))
            else:
                world.folder.close_claim(case.claims[0])

    def examine_logs(self, logs: Sequence[Log], peers: Sequence[int], doubted: bool) -> None:
        """Finds a call for which a `doubted` chip has another result than two of `peers` have.

        Those ranks made the same call in their own step, so no inputs need to be sent or replayed.
        """
        world, key = self._world, f"log/{self._step}"
        results = {work: result for log in logs for work, result in log.results.items()}
        world.side_channel.post(key, lambda: pack_results(results))
        panel, disputed = self._panel_of(peers), []
        if doubted:
            others = [rank for rank in panel if world.roster.chips[rank].host != world.chip.host]
            theirs = [unpack_results(world.side_channel.fetch(rank, key)) for rank in others]
            for work, result in results.items():
                if sum(each.get(work, result) != result for each in theirs) >= 2:
                    disputed = [self._vote_on(work, result)]
                    break
        accused = self._witness_pool.collect(disputed)
        numbers = {_number(claim.work) for claim in accused} & results.keys()
        votes = [self._vote_on(work, results[work]) for work in numbers if world.rank in panel]
        alarms = {each.work: each for log in logs for each in log.alarms}
        operators = {work: each for log in logs for work, each in log.operators.items()}

        def excuse(claim: Claim) -> str:
            number = _number(claim.work)
            operator = operators[number]
            known = operator.name in self._witness.proven
            usual = operator.own and not (kernels_replaced() or self._witness.switches_changed)
            usual &= operator.takes_generator or not operator.may_draw
            if number in alarms and self._may_be_software(alarms[number]):
                return SCRIPT_MAY_HAVE_WRITTEN
            return "" if usual and known else KERNEL_MAY_DIFFER.format(operator.name)

        cases = cases_of([*accused, *self._witness_pool.collect(votes, room=WITNESSES)])
        ruled = [(case, rule(case.claims, world.named)) for case in cases]
        ruled = [each for each in ruled if self._may_go_on_record(*each, excuse)]
        for claim in (c for _, ruling in ruled for c in ruling.convicted if c.chip == world.chip):
            world.folder.keep_open(claim)
        world.side_channel.barrier()
        for case, _ in ruled:
            self._rule_on_replicas(case.claims)

    def examine_open_votes(
        self, claims: Sequence[Claim], logs: Sequence[Log], peers: Sequence[int]
    ) -> None:
        """Finishes votes that a crash cut short, on calls that have just been made again."""
        results = {work: result for log in logs for work, result in log.results.items()}
        for claim in claims:
            number = _number(claim.work)
            mine = self._vote_on(number if number in results else 0, results.get(number, 0))
            self._vote_again(mine, peers, [claim])

    def suspect(self, reason: str, chip: Chip | None = None) -> None:
        """Given a reason, makes this chip or `chip` a suspect of an error that no case shows."""
        self._suspects += self._gather(reason, chip)

    def may_be_at_fault(self, reason: str, chip: Chip | None = None) -> list[Chip]:
        """Like `suspect`, but only if no case explains the error. Returns all ranks' such chips."""
        chips = self._gather(reason, chip)
        self._possible_suspects += chips
        return chips

    def blame_exchange(self, exchanges: Exchanges) -> None:
        """After a wrong collective, makes suspects of the ranks of its process group.

        A group that was only fed a wrong value still summed and copied it rightly, so it is left
        out.
        """
        mine = exchanges.imbalance()
        totals = json.loads(self._world.side_channel.all_reduce(json.dumps(mine).encode(), _add))
        wrong = bool(exchanges.sums and exchanges.sums.wrong_in_own_groups())
        reason = "a collective gave a wrong result, and hides whose it is"
        self.may_be_at_fault(reason * (wrong or any(totals[group] for group in mine)))
        self.note = self.note or reason

    def resolve_claims(self, mine: Sequence[Claim]) -> None:
        """Has the claims replayed, and keeps the cases that may be held against a chip."""
        for claim in mine:
            recorded = self._recorded_calls.get(claim.work.inputs)
            if recorded and not (
                claim.replay or recorded.used_both or self._may_be_software(recorded)
            ):
                self._witness.keep(claim, recorded)
        for case, ruling in self.replayed(mine):
            if self._may_go_on_record(case, ruling, self._excuse_for):
                self.decided.append((case, ruling))
            else:
                self._world.folder.close_claim(case.claims[0])

    def replayed(self, mine: Sequence[Claim]) -> list[tuple[CaseFile, Ruling]]:
        """Has witnesses replay every rank's disputed calls, and returns the rulings.

        It records nothing.
        """
        world, cases = self._world, self._cases(mine)
        self._witness_pool.replay_cases(cases, on_record=False)
        abstained = world.claim(Work(), ABSTAINS).fingerprint
        cases = cases_of(c for case in cases for c in case.claims if c.fingerprint != abstained)
        return [(case, rule(case.claims, world.named)) for case in cases]

    def repairs(self) -> dict[int, Replay]:
        """The witnesses' outputs for the calls that this chip was found to get wrong."""
        world, right = self._world, {}
        for case, ruling in self.decided:
            ranks = (world.roster.rank_of.get(claim.chip.serial) for claim in ruling.right)
            source = next((r for r in ranks if r not in (None, case.work.rank)), None)
            if source is None or not ruling.spoils_training:
                continue
            key, agreed = f"repair/{case.work.inputs}", ruling.right[0].fingerprint
            if world.rank == source:
                replay = self._witness.replay(case.work)
                claim = replay and self._witness.claim(case.work, replay.entry.result())
                right_again = replay and claim and claim.fingerprint == agreed
                world.side_channel.post(
                    key, packed(replay.outputs) if replay and right_again else b""
                )
            elif world.rank == case.work.rank and (values := world.side_channel.fetch(source, key)):
                own = self._witness.replay(case.work, "train")  # for the outputs' shapes
                if own and own.outputs:
                    unpack(values, own.outputs)
                    right[_number(case.work)] = own
        return right

    def close(self) -> Finding:
        """Sends all cases to the service, and returns what the inquest found."""
        world, finding = self._world, self.finding
        # Other hosts are about to send these claims to the judge. So first wait until every witness
        # has told its observer of its replay.
        world.side_channel.barrier()
        convicted = {c.chip.serial for _, ruling in self.decided for c in ruling.convicted}
        # Most chips cannot be faulty at once, so the fault must be in the job. Name nobody.
        if 2 * len(convicted) > len(world.roster.chips):
            for case, _ in self.decided:
                world.folder.close_claim(case.claims[0])
                if any(claim.found_by_sample for claim in case.claims):
                    self._sampled_suspects.append(case.claims[0].chip)
            self.decided, self.note = [], "most chips differ from replays; is the job repeatable?"
        for case, ruling in self.decided:
            self._record(case, ruling)
        for case, ruling in self.decided if world.chip.serial not in world.named else ():
            recorded = self._recorded_calls.get(case.work.inputs)
            if (
                recorded
                and recorded.evidence
                and any(c.chip == world.chip for c in ruling.convicted)
            ):
                self._witness.save_for_vendor(case.work, recorded, ruling.right[0])
        known = finding.convicted.keys() | set(world.lineage.convicted) if finding.spoiled else ()
        suspects = [chip for chip in self._suspects if chip.serial not in known]
        if suspects or self._sampled_suspects or (self.note and not finding.spoiled):
            distinct = {chip.serial: chip for chip in suspects or self._possible_suspects}
            self._record_untraced(self.note, list(distinct.values()), self._sampled_suspects)
        return finding

    def _claim(self, recorded: RecordedCall) -> Claim:
        work = self._witness.offer(recorded, self._step)
        self._recorded_calls[work.inputs] = recorded
        return self._witness.claim(work, recorded.result)

    def _vote_on(self, number: int, result: int) -> Claim:
        """A claim for a call that replicas have all made."""
        work = self._witness.work(number, self._step, 0)
        work.kind = Work.update  # which tells the judge that each claim is a replay of the others
        return self._witness.claim(work, result)

    def _excuse_for(self, claim: Claim) -> str:
        """Says why this chip's outvoted claim may not be the chip's fault, or gives ""."""
        witness, recorded = self._witness, self._recorded_calls.get(claim.work.inputs)
        evidence = witness.fetch(claim.work)
        if recorded and self._may_be_software(recorded):
            return SCRIPT_MAY_HAVE_WRITTEN
        if witness.reads_past_its_inputs(evidence):
            return READS_PAST.format(evidence.fact("name"))
        if evidence.fact("own"):
            if recorded and (recorded.damaged or recorded.checksum_failed or recorded.other_result):
                return ""
            if again := witness.replay(claim.work, "replay" if claim.replay else "train"):
                other = witness.claim(claim.work, again.entry.result()).fingerprint
                known = again.entry.operator.name in witness.proven
                if other != claim.fingerprint or not again.entry.sound or known:
                    return ""
        return KERNEL_MAY_DIFFER.format(evidence.fact("name"))

    def _may_be_software(self, recorded: RecordedCall) -> bool:
        """Whether the script, and not the hardware, may have changed a call's memory.

        An extension may have taken a pointer before the audit began, which we cannot know of. Its
        writes would show in step 1, so there a change counts only if it looks like single flipped
        bits.
        """
        if recorded.exposed or any(tracked.exposed for tracked in recorded.written):
            return True
        if recorded.damaged is None:
            return False
        if not (recorded.damaged and recorded.evidence):
            return True
        views, damaged = recorded.evidence.rebuild()[0].views, recorded.damaged.items()
        return self._step == 1 and not all(only_bits_flipped(views[i], raw) for i, raw in damaged)

    def _may_go_on_record(
        self, case: CaseFile, ruling: Ruling, excuse: Callable[[Claim], str]
    ) -> bool:
        """Whether no accused chip has an excuse. If one has, all of them become mere suspects."""
        against = ruling.convicted + (ruling.unproven if ruling.right else [])
        mine = [claim for claim in against if claim.chip == self._world.chip]
        excused = self._gather(next(filter(None, map(excuse, mine)), ""))
        if excused:
            self._suspects += [claim.chip for claim in against]
            if any(claim.found_by_sample for claim in case.claims):
                self._sampled_suspects += [claim.chip for claim in against]
            self.set_up_in_doubt = True
        return not excused

    def _gather(self, reason: str, chip: Chip | None = None) -> list[Chip]:
        """Returns the chips for which any rank gives a reason.

        The first reason becomes the `note`.
        """
        chip = chip or self._world.chip
        mine = CaseFile(suspects=[chip], note=f"{chip.name}: {reason}") if reason else CaseFile()
        everyones = CaseFile.FromString(
            self._world.side_channel.all_reduce(mine.SerializeToString(), _first)
        )
        self.note = self.note or everyones.note
        return list(everyones.suspects)


def _number(work: Work) -> int:
    """The call's work number (see check/log.py). It undoes `Witness.work`."""
    return int.from_bytes(bytes.fromhex(work.inputs), "big", signed=True)


def _first(items: Iterable[bytes]) -> bytes:
    case_files = list(map(CaseFile.FromString, items))
    suspects = [chip for each in case_files for chip in each.suspects][:MAX_SUSPECTS]
    note = next((each.note for each in case_files if each.note), "")
    return CaseFile(suspects=suspects, note=note).SerializeToString()


def _add(items: list[bytes]) -> bytes:
    totals = Counter[str]()
    for item in items:
        totals.update(json.loads(item))
    return json.dumps(totals).encode()
