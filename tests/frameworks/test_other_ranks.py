"""After a naming, a framework's job goes on with another number of ranks, and is proved."""

from pathlib import Path

from tests.frameworks import test_lightning
from tests.support.framework_jobs import Job, fault
from tests.support.proofs import NAMED, verify_by_command
from tests.support.service import DOUBTFUL, GO_ON


class Lightning(Job):
    def __init__(self, root, service):
        super().__init__(root, service, test_lightning.SCRIPT)
        self.output = root / "out"

    def errors(self, **how):
        return {each.error for each in self.train(self.output, **how)}


def test_lightning_goes_on_with_more_ranks_and_is_proved_in_stretches(tmp_path, service):
    job = Lightning(tmp_path, service)
    assert job.errors(faults=[fault(5)]) == NAMED
    job.ranks = 4
    assert job.errors(REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL, **GO_ON) == {""}
    listed = service.call("Checkpoints", run=job.run)["checkpoints"]
    last = listed[0]
    assert last["grade"] == "screened" and last["doubt"] and last["resumed_from"]["attempt"] == 1
    step = last["resumed_from"]["step"]
    [first] = (each for each in listed if (each["attempt"], each["step"]) == (1, step))

    def verifier(target):
        return max(job.errors(REPLAYAUDIT_VERIFY=target, REPLAYAUDIT_HOST="v{rank}"))

    assert f"through {step}, on 3 ranks" in verifier(last["path"])
    for job.ranks, each in (3, first), (4, last):
        verify_by_command(service, job.run, each["path"], verifier)
    assert job.grades[Path(last["path"]).name] == "clean"
