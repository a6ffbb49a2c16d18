"""Decides cases that a crash left open, when the restarted job will not run their step again.

A checkpoint of the step before has the state, and the run's folder has each attempt's data order.
With those, the ranks run that one step again, as a separate attempt, and then discard its result.
"""

import contextlib
import json
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path

from replayaudit.evidence_pb2 import Claim
from replayaudit.exact.stepping import Stepper
from replayaudit.exact.world import ExactWorld
from replayaudit.group import rendezvous
from replayaudit.job import Job, PeerLostError
from replayaudit.record import checkpoint
from replayaudit.replay.sampling import Sampling
from replayaudit.settings import Settings

#: The most steps that are run again whenever a group forms, since training waits for them.
MAX_STEPS = 4


def reopen_cases(
    world: ExactWorld, settings: Settings, sampling: Sampling, trains_next: bool
) -> list[Claim]:
    """Returns the claims that are still open. The job is left as it was, even if a rank is lost.

    With `trains_next`, it skips the step that the job is about to run anyway.
    """
    claims = rendezvous.open_claims(world)
    if not claims:
        return claims
    found = world.from_storage(lambda: json.dumps(_starts(world, claims, trains_next)).encode())
    settings = replace(settings, on_error="continue", rescue=False)
    for path, data_order in json.loads(found):
        with _borrowed(world.job, data_order, world.lineage.state):
            _redo_step(
                replace(world, data_order=data_order), settings, sampling, Path(path), claims
            )
        claims = rendezvous.open_claims(world)
        # the job's next step may have the same number, and so the same keys
        world.side_channel.expire_old_posts()
    return claims


def _starts(world: ExactWorld, claims: Sequence[Claim], trains_next: bool) -> list[tuple[str, str]]:
    """For the newest disputed steps: a checkpoint of the step before, and the order of the data."""
    folder, starts = world.folder, []
    on_its_way = (world.lineage.state, world.data_order) if trains_next else None
    saved = [p for p in folder.checkpoints() if checkpoint.looks_whole(folder.checkpoint_path(*p))]
    for attempt, step in sorted({(c.work.attempt, c.work.step) for c in claims}, reverse=True):
        if before := [point for point in saved if point[0] <= attempt and point[1] == step - 1]:
            path = folder.checkpoint_path(*before[-1])
            with contextlib.suppress(OSError, ValueError):
                data_order = folder.data_order(attempt)
                if (checkpoint.read_lineage(path).state, data_order) != on_its_way:
                    starts.append((str(path), data_order))
    return list(dict.fromkeys(starts))[:MAX_STEPS]


def _redo_step(
    world: ExactWorld, settings: Settings, sampling: Sampling, path: Path, claims: list[Claim]
) -> None:
    unusable = b""
    try:
        world.lineage = checkpoint.load(path, world.job)
    except ValueError:
        unusable = b"!"
    if not world.side_channel.all_reduce(unusable):
        rendezvous.begin_attempt(world, trains=False)
        Stepper(world, settings, sampling, claims, saved=True).step()


@contextlib.contextmanager
def _borrowed(job: Job, data_order: str, fingerprint: str) -> Iterator[None]:
    """Lets the job be used for another step, and afterwards puts its state back.

    Raises PeerLostError if that no longer has its `fingerprint`. The rejoin brings a good copy.
    """
    state = {name: array.copy() for name, array in job.state().items()}
    own_order, job.data_order = job.data_order, data_order
    try:
        yield
    finally:
        job.discard()
        job.data_order = own_order
        for name, array in job.state().items():
            array[...] = state[name]
        if job.adopt().hex() != fingerprint:
            raise PeerLostError("the state changed while it was set aside")
