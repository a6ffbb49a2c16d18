"""Outside its saves, no step of a framework's job touches the run's folder."""

import contextlib

import pytest

from replayaudit.torch import FrameworkAudit
from replayaudit.torch.adapters.megatron import AuditedLoop
from replayaudit.torch.checkpoint.read_backs import ReadBacks
from tests.frameworks.test_megatron import Megatron, fill_padding
from tests.frameworks.test_titan import Titan
from tests.support.framework_jobs import EXAMPLES, Job
from tests.support.hung_storage import HungStorage

SAMPLES = {"REPLAYAUDIT_REPLAY_SHARE": "0.4"}


def hang_while_it_trains():
    """The storage hangs from the second step after a save to the next save, or the job's end."""
    storages, steps = [], []

    def begin_step(audit, real=FrameworkAudit.begin_step):
        real(audit)
        storages[:] = storages or [HungStorage(audit._world.folder.path)]
        steps.append(audit._steps_run)
        if not audit._stepper.writer.step_log.previous.endswith(f"-step-{steps[-1]}"):
            storages[0].hang()

    def mending(real):
        def call(*args, **options):
            with contextlib.suppress(IndexError):
                storages[0].mend()
            return real(*args, **options)

        return call

    fill_padding()
    FrameworkAudit.begin_step, ReadBacks._begin = begin_step, mending(ReadBacks._begin)
    for name in "saving", "finish", "finish_saves", "close", "check_update", "make_room":
        setattr(FrameworkAudit, name, mending(getattr(FrameworkAudit, name)))
    AuditedLoop._begin_first_save = mending(AuditedLoop._begin_first_save)
    return lambda: (len(steps) > 3, storages[0].waits)


@pytest.mark.parametrize("name", ["trainer", "lightning_fit", "accelerate_loop", "deepspeed_zero"])
def test_an_example_trains_on_while_the_storage_hangs(tmp_path, service, name):
    job = Job(tmp_path, service, EXAMPLES / f"{name}.py", hang_while_it_trains)
    endings = job.train(tmp_path / "out", *[1] * (name == "deepspeed_zero"), **SAMPLES)
    assert [(each.error, each.seen) for each in endings] == [("", (True, []))] * 3
    assert set(job.grades.values()) == {"screened"}


@pytest.mark.parametrize("kind", [Megatron, Titan])
def test_a_large_framework_trains_on_while_the_storage_hangs(tmp_path, service, kind):
    job, seen = kind(tmp_path, service), []
    job.prepare, train = hang_while_it_trains, job.train
    job.train = lambda *args, **how: seen.extend(train(*args, **how)) or seen
    assert job.errors(**SAMPLES) == {""}
    assert [each.seen for each in seen] == [(True, [])] * 3
