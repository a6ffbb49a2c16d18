"""Splits the unproved steps that led to a checkpoint into stretches that one job each can prove.

A verifier needs the run's own number of ranks, script and kernels. Where a restart changed any of
those a proof must end. The next begins at its clean copy, and loads that as the run did.
"""

import itertools
from collections.abc import Container, Iterable
from typing import NamedTuple

from replayaudit.evidence_pb2 import Point
from replayaudit.group.world import World
from replayaudit.torch.history.proof_folder import ProofFolder
from replayaudit.torch.history.step_log import FRAMEWORK, StepLog, unproved


class Stretch(NamedTuple):
    after: int  #: the step that it begins at
    end: Point  #: the checkpoint that ends it
    ranks: int
    path: str  #: that checkpoint's, or "" if a framework has named it


def of(world: World, logs: Iterable[StepLog], facts: Container[str]) -> list[Stretch]:
    """Takes rank 0's logs, oldest first. Of their set-ups, only `facts` count."""

    def job(step_log: StepLog) -> object:
        return len(step_log.serials), {k: v for k, v in step_log.setup.items() if k in facts}

    found = []
    for _, alike in itertools.groupby(logs, job):
        first, *_, last = (group := list(alike)) + group[-1:]
        end = Point(attempt=last.lineage.attempt, step=last.lineage.step)
        path = world.folder.checkpoint_path(end.attempt, end.step)
        after, is_own = first.lineage.step - len(first.entries), FRAMEWORK not in last.setup
        found.append(Stretch(after, end, len(last.serials), str(path) * is_own))
    return found


def listed(stretches: list[Stretch]) -> str:
    """A sentence to follow another, or "" if one job can prove all."""
    lines = (
        f"\n  after step {each.after} through {each.end.step}, on {each.ranks} ranks"
        + f": --checkpoint {each.path}" * bool(each.path)
        for each in stretches
    )
    return f". Its stretches are:{''.join(lines)}" if len(stretches) > 1 else ""


def other_ranks(world: World, folder: ProofFolder, proved: Container[str]) -> str:
    """Objects unless the run had this job's number of ranks all the way. It is for rank 0.

    It also tells the command what to prove first, and with how many ranks. If a log cannot be read
    it raises ValueError or OSError.
    """
    logs = [each for _, each in unproved(world.folder.path, folder.target.name, 0, proved)]
    stretches, size = of(world, reversed(logs), ()), world.group.size
    if not (other := next((each.ranks for each in stretches if each.ranks != size), None)):
        return ""
    first, way_on = stretches[0], "Verify it with the run's own number of ranks"
    folder.note_stretch(first.end, first.ranks)
    if len(stretches) > 1:
        way_on = (
            f"First verify the checkpoint of step {first.end.step} with the number of ranks that "
            f"the run had until then{listed(stretches)}"
        )
    return f"start as many ranks as the original job had, which is {other}. {way_on}"
