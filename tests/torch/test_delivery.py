"""`replayaudit deliver` writes a model that loads, and only of weights that have their grade."""

import json
import shutil
import subprocess

import pytest
import torch
from safetensors.torch import load_file

from replayaudit.record.checkpoint import read_lineage
from replayaudit.record.folder import RunFolder
from replayaudit.torch.delivery import sources, writing
from replayaudit.torch.provenance import exports
from tests.support.framework_jobs import EXAMPLES, Job
from tests.support.service import BINARY

MODEL = """
import torch
from torch import nn

torch.manual_seed(0)
twice = nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8))
model = nn.Sequential(nn.Linear(8, 8), twice, twice, nn.Linear(8, 8))
twice[0].bias = twice[1].bias
model.register_buffer("scratch", torch.ones(3), persistent=False)
"""
LOOP = f"""{MODEL}
import sys
from torch.distributed.fsdp import fully_shard
from replayaudit.torch import Audit, adapters

torch.distributed.init_process_group("gloo")
fully_shard(model[0]), fully_shard(model)
optimizer = torch.optim.SGD(model.parameters(), 0.1)
audit = Audit(model, optimizer, checkpoint_every=2, **adapters.with_defaults({{}}, sys.argv[1]))
for step in audit.steps(3):
    audit.gradient(lambda rows: model(rows).square().sum().backward())(torch.eye(8) + step)
    optimizer.step(), optimizer.zero_grad()
whole = {{k: getattr(v, "full_tensor", v.clone)() for k, v in model.state_dict().items()}}
torch.distributed.get_rank() or torch.save(whole, sys.argv[1] + "/final.pt")
"""


def check(folder, *flags):
    return subprocess.run([BINARY, "check-model", folder, *flags], capture_output=True, text=True)


def certificate_in(folder):
    return json.loads((folder / "replayaudit-certificate.json").read_text())


def assert_same(found, expected):
    torch.testing.assert_close(dict(found), dict(expected), rtol=0, atol=0)


def test_a_trainers_proved_model_loads_and_can_be_checked_by_anyone(tmp_path, service):
    from transformers import AutoModelForCausalLM

    job, run, out = Job(tmp_path, service, EXAMPLES / "trainer.py"), tmp_path / "a", tmp_path / "m"
    job.train(run)
    refused = service.command("deliver", run, out)
    assert refused.returncode == 1 and "replayaudit verify" in refused.stderr and not out.exists()
    order = {"REPLAYAUDIT_VERIFY": str(run / "checkpoint-12"), "REPLAYAUDIT_HOST": "v{rank}"}
    assert job.train(run, **order)[0].error == ""
    shutil.rmtree(run / "checkpoint-12")  # Only the proved copy is left, which has no settings.
    done = service.command("deliver", "./a", "m", cwd=tmp_path)
    assert done.returncode == 0, done.stderr
    delivered, saved = map(AutoModelForCausalLM.from_pretrained, (out, run))
    assert_same(delivered.state_dict(), saved.state_dict())
    assert (certificate_in(out)["grade"], certificate_in(out)["step"]) == ("clean", 12)
    assert check(out, "--certificate", done.stdout.split()[-1].strip(".")).returncode == 0
    assert subprocess.run(["sha256sum", "-c", "SHA256SUMS"], cwd=out).returncode == 0
    key = RunFolder(run / "replayaudit").key().hex().encode()
    assert not any(key in each.read_bytes() for each in out.iterdir())


def test_a_sharded_loop_gives_its_last_state_dict_and_never_an_earlier_one(tmp_path, service):
    (script := tmp_path / "train.py").write_text(LOOP)
    run, out = tmp_path / "a", tmp_path / "m"
    assert Job(tmp_path, service, script, ranks=2).train(run)[0].error == ""

    def deliver(name, *flags):
        done = service.command("deliver", run, tmp_path / name, "--accept", "screened", *flags)
        assert (tmp_path / name).exists() == (done.returncode == 0), done.stderr
        assert not list(tmp_path.glob(".*.partial"))
        return done.stderr

    assert deliver("m") == ""
    assert_same(weights := load_file(out / "model.safetensors"), torch.load(run / "final.pt"))
    exec(MODEL, made := {})
    made["model"].load_state_dict(weights)
    assert certificate_in(out)["meaning"].startswith("UNPROVED")
    assert (check(out).returncode, check(out, "--accept", "screened").returncode) == (1, 0)

    with open(run / "replayaudit/attempt-1-step-3/__1_0.distcp", "r+b") as shard:
        shard.write(b"rot")
    assert "--step 2" in deliver("damaged")
    assert deliver("earlier", "--step", 2) == ""
    assert certificate_in(tmp_path / "earlier")["step"] == 2
    assert "no checkpoint of step 1" in deliver("between", "--step", 1)
    RunFolder(run / "replayaudit").note_doubtful(1, 1)
    assert "in doubt" in deliver("doubted") and "in no doubt" in deliver("doubted", "--step", 2)

    assert read_lineage(exports.record_of(out.rename(run / "kept"))).step == 3
    assert service.command("exports", run).returncode == 1
    assert "has put it in doubt" in check(tmp_path / "earlier", "--accept", "screened").stderr


def test_a_large_model_is_split_with_an_index(tmp_path, monkeypatch):
    monkeypatch.setattr(writing, "FILE_BYTES", 8)
    tensors = {"a": torch.ones(4).bfloat16(), "b": torch.tensor(3), "c": torch.ones(0, 2)}
    model = sources.Model(sources.STATE_DICT, weights={k: v.clone for k, v in tensors.items()})
    assert len(writing.write(model, tmp_path)) == 4
    assert len({each.stat().st_mode for each in tmp_path.iterdir()}) == 1
    places = json.loads((tmp_path / "model.safetensors.index.json").read_text())["weight_map"]
    assert_same({name: load_file(tmp_path / file)[name] for name, file in places.items()}, tensors)


def test_what_is_misread_or_miscopied_gets_no_digest(tmp_path):
    readings = iter([torch.tensor([-0.0]), torch.tensor([0.0])])
    with pytest.raises(ValueError, match="w was not written as certified"):
        writing.write(sources.Model("", weights={"w": readings.__next__}), tmp_path)
    (source := tmp_path / "source").write_text("other weights")
    with pytest.raises(ValueError, match="is not the file that was certified"):
        writing.write(sources.Model("", {"copy": (source, "0" * 32)}), tmp_path)
