"""What a job and `supervise` tell each other when the service has lost part of the run."""

import json

from replayaudit.record.folder import RunFolder
from tests.support.framework_jobs import Job
from tests.torch.test_framework import SCRIPT
from tests.torch.test_restarts import begins_at


def test_a_supervised_job_obeys_a_path_of_its_own_if_nothing_is_offered(tmp_path, service):
    job = Job(tmp_path, service, SCRIPT, ranks=1)
    assert begins_at(job, 4) == 0
    job.env["REPLAYAUDIT_RESUME"] = str(tmp_path / "out/step-2")
    assert begins_at(job, 5, REPLAYAUDIT_OFFERED="") == 2


def test_a_job_notes_the_host_of_a_chip_that_only_its_folder_convicts(tmp_path, service):
    job = Job(tmp_path, service, SCRIPT, ranks=1)
    assert begins_at(job, 2) == 0
    (chips,) = tmp_path.rglob("launches/*.chips")
    serial = chips.read_bytes()[16:].decode().strip("\0")
    RunFolder(chips.parents[1]).note_convicted([serial])
    assert "does not list it" in begins_at(job, 3)
    hosts = json.loads((chips.parent / "refused").read_bytes())
    assert hosts == {serial: serial.rpartition("/")[0]}


def test_a_supervisors_order_to_begin_again_lapses_once_the_job_has_saved(tmp_path, service):
    job = Job(tmp_path, service, SCRIPT, ranks=1)
    assert begins_at(job, 4) == 0
    job.env |= {"REPLAYAUDIT_RESUME": "from-scratch", "REPLAYAUDIT_DISCARDED": "1"}
    assert begins_at(job, 2, REPLAYAUDIT_OFFERED="") == 0
    assert begins_at(job, 3, REPLAYAUDIT_OFFERED="") == 2
