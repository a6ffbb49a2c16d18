"""A crashed job restarts while the service is down."""

import json
from pathlib import Path

from replayaudit.evidence_pb2 import Feedback, Grade, Lineage, Point
from replayaudit.record.folder import RunFolder
from tests.support.framework_jobs import Job
from tests.support.service import running_service


def test_a_job_goes_on_from_its_newest_sound_checkpoint_while_the_service_is_down(tmp_path):
    out = tmp_path / "out"
    with running_service(tmp_path / "ledger") as service:
        job = Job(tmp_path, service, Path(__file__).with_name("own_framework.py"), ranks=1)
        job.train(out, 3)
    service.catch_up = lambda spools: None
    service.grades, service.named = lambda run: {}, lambda run: []

    def begins_at(steps):
        [ending] = job.train(out, steps)
        return ending.error or json.loads((out / "end.json").read_text())["first"]

    assert (begins_at(5), begins_at(5)) == (2, 4)  # The service has never heard of step 4.
    RunFolder(out / "replayaudit").note_doubtful(1, 1)
    assert "step-4 is doubtful" in begins_at(6)


def test_a_job_that_went_on_alone_deletes_nothing_until_one_of_its_own_is_certified(tmp_path):
    folder, first = RunFolder(tmp_path), Point(attempt=1, step=8)
    for point in (points := [(1, 2), (1, 4), (1, 8), (2, 10), (2, 12)]):
        folder.checkpoint_path(*point).mkdir()
    folder.went_on_alone = True
    job = Lineage(attempt=2, step=12, grade=Grade.screened, ancestors=[first])

    def left_after(attempt, step):
        pinned = [str(folder.checkpoint_path(attempt, step))]
        folder.prune(1, Feedback(pinned=pinned, certified=Point(attempt=attempt, step=step)), job)
        return folder.checkpoints()

    assert left_after(1, 8) == points
    assert left_after(2, 10) == [(2, 10), (2, 12)]
