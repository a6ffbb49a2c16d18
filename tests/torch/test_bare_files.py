"""Weights that one script saves by itself, and that the next one begins from."""

import pickle
import shutil
from types import SimpleNamespace

import pytest
import safetensors.torch
import torch

from replayaudit.evidence_pb2 import Grade, Lineage
from replayaudit.record.checkpoint import read_lineage
from replayaudit.record.folder import RunFolder
from replayaudit.torch.checkpoint import exports
from tests.support.framework_jobs import Job, fault

SCRIPT = """
import os, sys, torch
from safetensors.torch import load_file, save_file
from replayaudit.torch import Audit, adapters

torch.distributed.init_process_group("gloo")
torch.manual_seed(0)
out, base = sys.argv[1], os.path.dirname(sys.argv[1]) + "/a"
model = torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.Linear(8, 8))
exec(os.environ.get("LOAD", ""))
wrapped = torch.nn.parallel.DistributedDataParallel(model)
optimizer = torch.optim.SGD(model.parameters())
audit = Audit(wrapped, optimizer, checkpoint_every=2, **adapters.with_defaults({}, out))
exec(os.environ.get("LATE", ""))
for _ in audit.steps(2):
    audit.gradient(lambda rows: wrapped(rows).square().sum().backward())(torch.eye(8))
    optimizer.step(), optimizer.zero_grad()
exec(os.environ.get("SAVE", ""))
open(out + "/grade", "w").write(str(audit.lineage.grade))
"""
WAYS = {
    "a state_dict that is renamed and cast": (
        "torch.save({'m': model.state_dict()}, out + '/t'), os.rename(out + '/t', out + '/w')",
        "model.load_state_dict({k: v.double() for k, v in torch.load(base + '/w')['m'].items()})",
    ),
    "a whole model in an open file": (
        "with open(out + '/w', 'wb') as file: torch.save(model, file)",
        "model = torch.load(open(base + '/w', 'rb'), weights_only=False)",
    ),
    "safetensors": (
        "save_file(model.state_dict(), out + '/w')",
        "model.load_state_dict(load_file(base + '/w'))",
    ),
}


@pytest.fixture
def train(tmp_path, service):
    (tmp_path / "train.py").write_text(SCRIPT)

    def train(name, **how):
        job = Job(tmp_path, service, tmp_path / "train.py", ranks=1)
        job.env["REPLAYAUDIT_HOST"] = name
        error = job.train(tmp_path / name, **how)[0].error
        return error or Grade.Name(int((tmp_path / name / "grade").read_text()))

    return train


@pytest.mark.parametrize("way", WAYS)
def test_a_scripts_own_export_brings_its_runs_taint(train, tmp_path, way):
    save, load = WAYS[way]
    spoils = [fault(2, "h0", bits=[22])]
    assert train("a", faults=spoils, SAVE=save, REPLAYAUDIT_REPORT_ONLY="1") == "tainted"
    assert {each.name for each in (tmp_path / "a").iterdir()} == {"replayaudit", "grade", "w"}
    assert train("b", LOAD=load) == "tainted"


def test_a_sound_export_is_usable_until_its_run_is_in_doubt(train, tmp_path):
    save, load = WAYS["safetensors"]
    assert train("a", SAVE=save) == train("b", LOAD=load) == "screened"
    RunFolder(tmp_path / "a/replayaudit").note_doubtful(1, 1)
    assert "does not trust it" in train("c", LOAD=load)
    assert "does not trust it" in train("after-the-start", LATE=load)
    torch.save(torch.ones(8), tmp_path / "a/data")
    with_data = "read = load_file(base + '/w'); torch.load(base + '/data'); "
    with_data += "model.load_state_dict({name: each.clone() for name, each in read.items()})"
    assert "does not trust it" in train("after-its-data", LOAD=with_data)
    assert train("d", LOAD="load_file(base + '/w')") == "screened"  # It only looks at the file.
    shutil.rmtree(tmp_path / "a/replayaudit/exports")
    assert train("e", LOAD=load) == "screened"


def test_a_file_whose_job_was_killed_before_its_note_is_refused(train):
    save, load = WAYS["safetensors"]
    kill = "sys.modules['replayaudit.torch.checkpoint.ownership'].digest_of = lambda _: sys.exit()"
    train("a", SAVE=f"open(out + '/grade', 'w').write('0'); {kill}; {save}")
    shutil.rmtree(train("b", LOAD=load).partition("as given, delete ")[2])
    assert train("b", LOAD=load) == "screened"


def test_a_wrong_update_taints_an_export_that_was_renamed_meanwhile(tmp_path):
    lineage, folder = Lineage(attempt=1, grade=Grade.screened), RunFolder(tmp_path / "replayaudit")
    job = exports.Exports(SimpleNamespace(rank=0, step=1, key=b"k", lineage=lineage, folder=folder))
    job.begin_update(Grade.screened)
    with job.noting(tmp_path / "draft"):
        (tmp_path / "draft/model.safetensors").write_text("weights")
    final = (tmp_path / "draft").rename(tmp_path / "final")
    assert read_lineage(exports.record_of(final)).grade == Grade.screened
    job.doubt_update()
    assert read_lineage(exports.record_of(final)).grade == Grade.tainted


def test_the_functions_that_save_and_load_can_be_pickled():
    for each in torch.save, torch.load, safetensors.torch.save_file, safetensors.torch.load_file:
        assert pickle.loads(pickle.dumps([each, each.__wrapped__])) == [each, each.__wrapped__]


def test_a_run_from_a_scripts_own_export_is_proved_once_that_scripts_run_is(tmp_path, service):
    (script := tmp_path / "train.py").write_text(SCRIPT)
    jobs = {name: Job(tmp_path, service, script, ranks=2) for name in "ab"}
    jobs["a"].env["SAVE"], jobs["b"].env["LOAD"] = WAYS["safetensors"]

    def prove(name):
        order = {"REPLAYAUDIT_VERIFY": str(tmp_path / name / "replayaudit/attempt-1-step-2")}
        return jobs[name].train(tmp_path / name, REPLAYAUDIT_HOST="v{rank}", **order)[0].error

    for name, job in jobs.items():
        job.train(tmp_path / name)
    assert "Verify that run first" in prove("b")
    assert prove("a") == prove("b") == ""
    assert service.offer(jobs["b"].run, "clean").endswith("step-2-verified")
