"""A job that begins at step 0 with weights from another run's checkpoint."""

import json
import os
import re
import subprocess
import sys

import pytest

from replayaudit.evidence_pb2 import Grade
from replayaudit.record.folder import RunFolder
from tests.support.framework_jobs import EXAMPLES, Job, edited, fault
from tests.support.service import spooled

FINE_TUNES = {
    "max_steps=STEPS": "max_steps=3",
    "import sys": "import os\nimport sys",
    "TEXT.unfold": 'TEXT.roll(int(os.environ.get("SHIFT", 0))).unfold',
    "Trainer(LlamaForCausalLM(config),": "Trainer(model,",
    "trainer = ": """base = os.environ.get("BASE")
model = LlamaForCausalLM.from_pretrained(base) if base else LlamaForCausalLM(config)
trainer = """,
}
CONFIG = """sizes = {"hidden_size": 32, "intermediate_size": 32, "num_attention_heads": 2}
config = transformers.LlamaConfig(vocab_size=16, num_hidden_layers=1, **sizes)"""
OWN_LOOP = """
import os, sys, torch, transformers
from replayaudit.torch import Audit

torch.use_deterministic_algorithms(True)
torch.distributed.init_process_group("gloo")
model = transformers.LlamaForCausalLM.from_pretrained(os.environ["BASE"])
optimizer = torch.optim.SGD(model.parameters())
audit = Audit(model, optimizer, run=os.environ["REPLAYAUDIT_RUN"], folder=sys.argv[1])
for _ in audit.steps(0):
    pass
open(sys.argv[1] + "/grade", "w").write(str(audit.lineage.grade))
"""


@pytest.fixture
def runs(tmp_path, service):
    """Two jobs for `Trainer`. The second takes the weights of the first one's third step."""
    script = edited(EXAMPLES / "trainer.py", tmp_path, FINE_TUNES)
    first, second = (Job(tmp_path, service, script) for _ in range(2))
    second.env |= {"BASE": str(tmp_path / "a/checkpoint-3"), "REPLAYAUDIT_HOST": "b{rank}"}
    return first, second


def error(job, name, **how):
    return job.train(job.root / name, **how)[0].error


def test_from_pretrained_brings_a_taint_to_trainer_and_to_a_loop_of_ones_own(runs, tmp_path):
    first, second = runs
    faults = [fault(2, output="weight_grad")]
    assert error(first, "a", faults=faults, REPLAYAUDIT_REPORT_ONLY="1") == ""
    assert error(second, "b") == ""
    assert first.grades["checkpoint-3"] == second.grades["checkpoint-3"] == "tainted"

    loop = Job(tmp_path, first.service, tmp_path / "loop.py", ranks=1)
    loop.script.write_text(OWN_LOOP)
    assert error(loop, "c", BASE=second.env["BASE"]) == ""
    assert (tmp_path / "c/grade").read_text() == str(Grade.tainted)


def test_a_start_from_scratch_keeps_the_mark_on_its_own_runs_weights(runs, tmp_path):
    job = runs[0]
    job.ranks = 1
    assert error(job, "a") == ""
    RunFolder(tmp_path / "a/replayaudit").note_doubtful(1, 1)
    job.env |= {"BASE": str(tmp_path / "a/checkpoint-3"), "REPLAYAUDIT_RESUME": "from-scratch"}
    assert "REPLAYAUDIT_ACCEPT_DOUBTFUL=1" in error(job, "a")
    assert error(job, "a", REPLAYAUDIT_ACCEPT_DOUBTFUL="1") == ""
    assert job.grades["checkpoint-3"] == "tainted"


def test_unproved_weights_are_not_proved_and_a_later_doubt_follows_them(runs, tmp_path):
    first, second = runs
    assert error(first, "a") == error(second, "b") == ""
    assert second.service.offer(second.run) == str(tmp_path / "b/checkpoint-3")
    order = {"REPLAYAUDIT_VERIFY": str(tmp_path / "b/checkpoint-3"), "REPLAYAUDIT_HOST": "v{rank}"}
    assert "which are not proved" in error(second, "b", **order)

    order["REPLAYAUDIT_VERIFY"] = second.env["BASE"]
    assert "are withdrawn" in error(first, "a", SHIFT="1", **order)
    listed = json.loads(second.service.command("checkpoints", second.run, "--json").stdout)
    assert "which that run no longer trusts" in listed["checkpoints"][0]["doubt"]
    third = Job(tmp_path, first.service, first.script)
    assert "does not trust it" in error(third, "c", BASE=second.env["BASE"])


def test_a_later_doubt_follows_each_of_several_sources(runs, tmp_path):
    first, second = runs
    other = Job(tmp_path, first.service, first.script)
    assert error(first, "a") == error(other, "z", REPLAYAUDIT_HOST="z{rank}") == ""
    (folder := tmp_path / "two").mkdir()
    teacher = f'LlamaForCausalLM.from_pretrained("{tmp_path}/z/checkpoint-3").requires_grad_(False)'
    edits = {"trainer = ": f"model.teacher = {teacher}.model.norm\ntrainer = "}
    edits["max_steps=3"] = "max_steps=int(sys.argv[2])"
    second.script = edited(first.script, folder, edits)
    assert second.train(tmp_path / "b", 3)[0].error == ""
    assert second.service.offer(second.run) == str(tmp_path / "b/checkpoint-3")

    spools = tmp_path / "later"
    elsewhere = {"REPLAYAUDIT_SPOOL": str(spools), "REPLAYAUDIT_SERVICE": ""}
    elsewhere["REPLAYAUDIT_RESUME"] = str(tmp_path / "b/checkpoint-3")
    assert second.train(tmp_path / "b", 4, **elsewhere)[0].error == ""
    launch = next(e.launch for e in spooled(spools) if e.report.HasField("checkpoint"))
    assert launch.origin.run and len(launch.further_origins) == 1, "a restart tells of both again"

    order = {"REPLAYAUDIT_VERIFY": second.env["BASE"], "REPLAYAUDIT_HOST": "v{rank}"}
    assert "are withdrawn" in error(first, "a", SHIFT="1", **order)
    listed = json.loads(second.service.command("checkpoints", second.run, "--json").stdout)
    assert "which that run no longer trusts" in listed["checkpoints"][0]["doubt"]


@pytest.mark.parametrize(
    ("model", "grade"),
    [
        ('LlamaForCausalLM.from_pretrained(sys.argv[2], subfolder="base")', "tainted"),
        ("LlamaForCausalLM(LlamaConfig.from_pretrained(base, name_or_path=base))", "screened"),
    ],
    ids=["a subfolder", "only the config"],
)
def test_what_counts_is_where_the_weights_came_from(tmp_path, service, model, grade):
    """A checkpoint whose manifest is damaged counts as tainted."""
    saves = 'LlamaForCausalLM(config).save_pretrained(base := sys.argv[2] + "/base")\ntrainer = '
    edits = {
        "max_steps=STEPS": "max_steps=1",
        "Trainer(LlamaForCausalLM(config),": f"Trainer({model},",
    }
    (tmp_path / "base").mkdir()
    (tmp_path / "base/manifest.json").touch()
    script = edited(EXAMPLES / "trainer.py", tmp_path, edits | {"trainer = ": saves})
    job = Job(tmp_path, service, script, ranks=1)
    assert job.train(tmp_path / "out", tmp_path)[0].error == ""
    assert job.grades == {"checkpoint-1": grade}


def from_a_subfolder(root, service, *models, audited="base"):
    """The grade or the error of a loop that has no launcher, if all `models` hold a model.

    It loads the first of them.
    """
    (root / "models" / audited).mkdir(parents=True)
    (root / "models" / audited / "manifest.json").touch()
    loads = f"""{CONFIG}
for name in {models}:
    transformers.LlamaForCausalLM(config).save_pretrained("{root}/models/" + name)
model = transformers.LlamaForCausalLM.from_pretrained("{root}/models", subfolder="{models[0]}")
"""
    loop = Job(root, service, root / "loop.py", ranks=1)
    loop.script.write_text(re.sub("model = .*\n", loads, OWN_LOOP))
    return error(loop, "c", audited=False) or Grade.Name(int((root / "c/grade").read_text()))


@pytest.mark.parametrize(
    ("models", "audited", "grade"),
    [
        (["base"], "base", "tainted"),
        (["base", "other"], "base", "tainted"),
        (["base", "."], "base", "tainted"),
        (["runs/base"], "runs/base", "tainted"),
        (["base", "other"], "other", "screened"),
        (["base", "other"], "no model", "screened"),
    ],
    ids=["alone", "one of two", "of a model", "nested", "beside a checkpoint", "no checkpoint"],
)
def test_a_subfolder_brings_its_taint_to_a_loop_without_the_launcher(
    tmp_path, service, models, audited, grade
):
    assert from_a_subfolder(tmp_path, service, *models, audited=audited) == grade


def test_a_model_that_was_loaded_before_the_import_is_refused(tmp_path, service):
    """So is a part of it. One that was only built before the import is not."""
    script = f"""import torch, transformers
{CONFIG}
built = transformers.LlamaForCausalLM(config)
built.save_pretrained("base")
loaded = transformers.LlamaForCausalLM.from_pretrained("base")

from replayaudit.torch import Audit, SetupError

torch.use_deterministic_algorithms(True)
torch.distributed.init_process_group("gloo", "file://{tmp_path}/store", rank=0, world_size=1)
for name, model in dict(loaded=loaded, part=loaded.lm_head, built=built).items():
    try:
        for _ in Audit(model, torch.optim.SGD(model.parameters()), run=name, folder=name).steps(0):
            pass
    except SetupError as error:
        print("refused:", name, "before replayaudit.torch was imported" in str(error))
"""
    env = os.environ | Job(tmp_path, service, None).env | {"GLOO_SOCKET_IFNAME": "lo"}
    command = sys.executable, "-c", script
    ended = subprocess.run(command, cwd=tmp_path, env=env, stdout=subprocess.PIPE, check=True)
    assert re.findall(b"refused: (.*)", ended.stdout) == [b"loaded True", b"part True"]
