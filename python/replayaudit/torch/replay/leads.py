"""Follows a lead: a sample in which two runs computed the same gradient, and left other values.

Healthy scripts do that too, with timers, scratch memory and metrics that depend on the rank. So a
lead raises no alarm. The batch is traced on both chips, and then

- a call that had the same inputs and gave another result goes to witnesses, as in any inquest.
- or both traces leave one value, which they computed from the batch, and just one chip left another
  in the sample, by the same writes. That chip has contradicted itself, and is a suspect.
- or the script is the cause. That value is then not compared for a while, as traces are slow.

A chip that errs in the trace too meets the first rule, and one that does not meets the second.
"""

import json
from collections import Counter
from dataclasses import dataclass, field

import torch

from replayaudit.evidence_pb2 import Chip
from replayaudit.torch.capture.claim import Difference
from replayaudit.torch.capture.evidence import Evidence, Trace
from replayaudit.torch.capture.leftovers import Origins
from replayaudit.torch.replay.disputes import CallInquest
from replayaudit.torch.replay.rerun import Gradient
from replayaudit.torch.replay.runner import Run, Runner, has_failed
from replayaudit.torch.replay.witness import Witness

#: After this many samples, the values that the script has made differ are looked into again.
EXCUSED_SAMPLES = 32
#: How often a value must differ for that, unless the traces differ in it too.
_CHANCES = 2


@dataclass(slots=True)
class Lead:
    """This rank's part of a case."""

    calls: list[Evidence] = field(default_factory=list)
    suspects: list[Chip] = field(default_factory=list)
    reason: str = ""
    #: Whether tracing changes no bit of the job's, so that a suspect can run its operators twice.
    can_double: bool = False


class Leads:
    """All ranks call `follow` together, within `Gradient.aside`."""

    def __init__(self, witness: Witness, runner: Runner, is_thorough: bool) -> None:
        """If it `is_thorough`, a value that is merely each rank's own is traced every time."""
        self._is_thorough = is_thorough
        self._witness, self._world, self._runner = witness, witness.world, runner
        self._differed, self._samples = Counter[str](), 0
        #: The operators of the script's own that give other results for the same inputs.
        self._impure: set[str] = set()

    def note_sample(self, gradient: Gradient, first: Run, other: Run) -> bool:
        """Call it for each sample. `follow` finds nothing unless this is true on some rank."""
        self._samples += 1
        if self._samples % EXCUSED_SAMPLES == 0:
            self._differed.clear()
        return not gradient.sampled or bool(self._differing(first, other))

    def follow(
        self, gradient: Gradient, first: Run, other: Run, repairs: dict[int, bytes]
    ) -> Lead | None:
        """`other` is a sample of `first`, and no more is wrong. All ranks get a lead, or none."""
        world, runner, calls = self._world, self._runner, CallInquest(self._witness, "")
        if not gradient.sampled:  # An outlier has it sampled, which was not known as it ran.
            first = runner.retry(gradient, repairs)
        if not calls.anyone(differing := self._differing(first, other)):
            return None
        traces = (
            Trace(repairs=repairs, origins=Origins()),
            Trace(repairs=repairs, origins=Origins()),
        )
        theirs, ours = runner.trace_both(gradient, other.shift, *traces)
        if not (theirs and ours) or theirs.sums["short"] or ours.sums["short"]:
            return None
        evidence = traces[1].differing
        if calls.anyone(evidence) and not self._is_the_scripts(calls, evidence, other.shift):
            return Lead(calls=[evidence] if evidence else [])
        lasting = differing & ours.about_me.left_otherwise(theirs.about_me)
        lead = self._lone_dissent(calls, gradient, differing, (first, other), (ours, theirs))
        if self._is_thorough and ours.recorder.leftovers:
            differing -= ours.recorder.leftovers.computed() - first.about_me.left_otherwise(
                ours.about_me
            )
        if not lead:
            self._differed.update(world.side_channel.union(differing))
            self._differed.update(world.side_channel.union(differing & lasting))
        return lead

    def _differing(self, first: Run, other: Run) -> set[str]:
        names = first.about_me.left_otherwise(other.about_me)
        return {name for name in names if self._differed[name] < _CHANCES}

    def _is_the_scripts(self, calls: CallInquest, evidence: Evidence | None, shift: int) -> bool:
        """Whether the calls that differ would do so on healthy chips too."""
        world, operator = self._world, evidence.call.operator if evidence else None
        foreign = {operator.name} if operator and not operator.own else set()
        if calls.anyone(operator and operator.own):
            is_sure = torch.are_deterministic_algorithms_enabled() or world.roster.host_count > 2
            wavers = calls.anyone(evidence and not is_sure and self._witness.wavers(evidence))
            return wavers or calls.is_a_race(None if foreign else evidence)
        witness = self._runner.pairing.owner(-shift)
        points_at_a_host = bool(calls.common_hosts(foreign - self._impure, witness))
        if is_impure := not (points_at_a_host and self._runner.has_passed):
            self._impure |= world.side_channel.union(foreign)
        return is_impure

    def _lone_dissent(
        self,
        calls: CallInquest,
        gradient: Gradient,
        differing: set[str],
        sampled: tuple[Run, Run],
        traced: tuple[Run, Run],
    ) -> Lead | None:
        """The chip that alone left another value in the sample than both traces did."""
        world, runner, (first, other), (ours, theirs) = self._world, self._runner, sampled, traced
        right, odd = ours.about_me, dict[str, list[int]]()
        for run in sampled:
            for name in differing & run.about_me.left_otherwise(right):
                odd.setdefault(name, []).append(runner.pairing.owner(-run.shift))
        everyones = json.loads(world.side_channel.all_reduce(json.dumps(odd).encode(), _two_of))
        assert ours.recorder.leftovers
        names = {name for name in odd if len(odd[name]) == len(everyones[name]) == 1}
        names &= ours.recorder.leftovers.computed() - right.left_otherwise(theirs.about_me)
        # One run alone may have taken a branch, as to log a total and begin it again.
        if gradient.was_asked_if_replaying:
            names -= first.about_me.left_otherwise(right)
        names &= first.about_me.left_in_the_same_way(right)
        names &= other.about_me.left_in_the_same_way(theirs.about_me)
        # Other kernels, or sums in another order, rightly give other bits.
        pairs = (first, ours), (other, theirs)
        unlike = any(a.compiled or a.kernels != b.kernels or has_failed(b) for a, b in pairs)
        unlike |= first.about_me.draws != right.draws or other.about_me.draws != right.draws
        comparable = runner.sums_repeat and (other.shift or runner.has_passed)
        if not calls.anyone(names) or calls.anyone(unlike or not comparable):
            return None
        if calls.anyone(gradient.has_changed_hidden()):  # A rerun begins with what the first left.
            with gradient.from_the_start():
                names -= right.left_otherwise(runner.retry(gradient, {}).about_me)
        if not calls.anyone(names):
            return None
        same_bits = first.about_me.portable().compare(right.portable()) is Difference.NONE
        lead = Lead(can_double=not calls.anyone(not same_bits))
        if name := min(names, default=""):
            lead.suspects = [world.roster.chips[odd[name][0]]]
            lead.reason = f"a micro-batch left another value in {name} than replays did"
        return lead


def _two_of(items: list[bytes]) -> bytes:
    """For each name, at most two of the ranks that are listed."""
    merged: dict[str, list[int]] = {}
    for name, ranks in (pair for item in items for pair in json.loads(item).items()):
        merged[name] = sorted({*merged.get(name, ()), *ranks})[:2]
    return json.dumps(merged).encode()
