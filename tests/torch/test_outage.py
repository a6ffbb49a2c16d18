"""A job that has crashed restarts while the service is away, if an unbroken one would train on."""

from functools import partial

import pytest

from replayaudit.evidence_pb2 import Claim, Point, Work
from replayaudit.record.folder import RunFolder
from tests.frameworks.asking_jobs import LOOP
from tests.support.framework_jobs import Job, fault
from tests.support.service import DOUBTFUL
from tests.torch.test_restarts import answer_with, begins_at, job  # noqa: F401


def lose_the_service(job):  # noqa: F811
    """As the command answers after its wait. tests/promises has a real outage."""
    command = job.root / "away"
    command.write_text("#!/bin/sh\necho no node answers >&2; exit 3\n")
    command.chmod(0o755)
    job.prepare = partial(answer_with, command)


def test_a_crashed_job_goes_on_from_its_own_last_checkpoint(job):  # noqa: F811
    assert begins_at(job, 7) == 0
    assert begins_at(job, 3, REPLAYAUDIT_RESUME=str(job.root / "out/step-2")) == 2
    lose_the_service(job)
    assert "no node answers" in begins_at(job, 5, REPLAYAUDIT_ACCEPT="clean")
    assert [begins_at(job, 5), begins_at(job, 5)] == [2, 4]

    abandoned = {"REPLAYAUDIT_RESUME": str(job.root / "out/step-6")}
    assert "REPLAYAUDIT_ACCEPT_DOUBTFUL=1" in begins_at(job, 7, **abandoned)
    assert begins_at(job, 7, **abandoned, **DOUBTFUL) == 6
    assert "no node answers" in begins_at(job, 7)  # That risk was accepted only once.


@pytest.mark.parametrize("note", ["doubtful/1-0-1", "dissents/1-0-1-at-1-1", "an open claim"])
def test_what_the_folder_holds_against_it_waits_for_the_service(job, note):  # noqa: F811
    begins_at(job, 3)
    folder = RunFolder(job.root / "out/replayaudit")
    if note == "an open claim":
        folder.keep_open(Claim(work=Work(attempt=1, step=1)))
    else:
        (folder.path / note).parent.mkdir(exist_ok=True)
        (folder.path / note).touch()
    lose_the_service(job)
    assert "no node answers" in begins_at(job, 3)
    assert "SetupError" in begins_at(job, 3, REPLAYAUDIT_RESUME=str(job.root / "out/step-2"))


def test_a_job_that_the_audit_has_stopped_waits_for_the_service(job):  # noqa: F811
    """Another run's naming of a chip stops it too, and leaves no note."""
    assert "StoppedError" in begins_at(job, 3, faults=[fault(3, "h0")])
    for each in job.root.glob("out/replayaudit/*/*"):
        if each.parent.name in ("doubtful", "withdrawn", "open-claims"):
            each.unlink()
    lose_the_service(job)
    assert "no node answers" in begins_at(job, 3, REPLAYAUDIT_HOST="new")


def test_a_crashed_loop_goes_on_without_its_service(tmp_path, service):
    script = LOOP.replace("steps(3)", "steps(int(sys.argv[2]))")
    (tmp_path / "loop.py").write_text(script)
    loop = Job(tmp_path, service, tmp_path / "loop.py", ranks=1)
    loop.train(tmp_path / "out", 2, ASKS="")
    lose_the_service(loop)
    assert loop.train(tmp_path / "out", 3, ASKS="")[0].error == ""
    assert service.offer(loop.run).endswith("-step-3")
    assert len(list(tmp_path.glob("out/replayaudit/attempt-*-step-2"))) == 1


def test_an_heir_waits_for_the_service_if_its_origins_folder_has_a_mark(job):  # noqa: F811
    begins_at(job, 2)
    (job.root / "new").mkdir()
    heir = Job(job.root / "new", job.service, job.script, ranks=1)
    assert begins_at(heir, 4, REPLAYAUDIT_RESUME=str(job.root / "out/step-2")) == 2
    lose_the_service(heir)
    assert begins_at(heir, 5) == 4
    RunFolder(job.root / "out/replayaudit").note_withdrawn(Point(attempt=1), 1)
    assert "no node answers" in begins_at(heir, 5)
