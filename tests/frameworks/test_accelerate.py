"""A plain loop on Accelerate, under the launcher. It saves after every third of 12 steps."""

from datetime import timedelta
from functools import partial

import pytest

from tests.frameworks.test_trainer_fsdp import shard_on_cpu
from tests.support.framework_jobs import EXAMPLES, Job, edited, fault
from tests.support.proofs import NAMED
from tests.support.service import DOUBTFUL

SCRIPT = EXAMPLES / "accelerate_loop.py"


def noting_weights(saves=""):
    """With a way in which it `saves`, the job has FSDP2. Gives this rank's last weights."""
    from accelerate import Accelerator, FullyShardedDataParallelPlugin, PartialState

    more, made = {}, []
    if saves:
        PartialState(cpu=True)
        shard_on_cpu()
        more["fsdp_plugin"] = FullyShardedDataParallelPlugin(fsdp_version=2, state_dict_type=saves)

    def noted(self, make=Accelerator.__init__, **given):
        made.append(self)
        make(self, **given, **more)

    Accelerator.__init__ = noted
    weights = (each for it in made for model in it._models for each in model.parameters())
    return lambda: [(each.to_local() if saves else each).tolist() for each in weights]


def errors(endings):
    return {each.error for each in endings}


@pytest.mark.parametrize(
    "saves",
    ["", *(pytest.param(f"{e}_STATE_DICT", marks=pytest.mark.slow) for e in ("SHARDED", "FULL"))],
)
def test_an_accelerate_loop_names_its_chip_restarts_keeps_its_bits_and_is_proved(
    tmp_path, service, saves
):
    job, output = Job(tmp_path, service, SCRIPT, partial(noting_weights, saves)), tmp_path / "out"
    plain = job.train(tmp_path / "plain", audited=False)
    assert errors(job.train(output, faults=[fault(5)])) == NAMED
    assert (job.named, job.grades) == ([("h1/cpu1", 5)], {"checkpoint_3": "screened"})

    assert job.train(output, REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL) == plain
    assert (errors(plain), job.grades["checkpoint_12"]) == ({""}, "screened") and plain[0].seen
    last = str(output / "checkpoints/checkpoint_12")
    assert errors(job.train(output, REPLAYAUDIT_VERIFY=last, REPLAYAUDIT_HOST="v{rank}")) == {""}
    assert job.grades["checkpoint_12"] == "clean"


def test_a_script_that_names_a_tainted_state_is_told_which_to_load(tmp_path, service):
    edits = {
        "load_state()": "load_state(sys.argv[1] + '/checkpoints/checkpoint_6')",
        "STEPS:": "6:",
    }
    job, output = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits)), tmp_path / "out"
    faults = [fault(5, output="weight_grad", bits=[24])]
    assert errors(job.train(output, faults=faults, REPLAYAUDIT_REPORT_ONLY="1")) == {""}
    assert job.grades == {"checkpoint_3": "screened", "checkpoint_6": "tainted"}
    [error] = errors(job.train(output, REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL))
    assert "checkpoint_6 is tainted" in error
    older = {"REPLAYAUDIT_RESUME": str(output / "checkpoints/checkpoint_3")}
    [error] = errors(job.train(output, REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL, **older))
    assert f"have the script load {output}/checkpoints/checkpoint_3" in error


@pytest.mark.parametrize(
    ("edits", "advice"),
    [
        ({"model(tokens,": "model.forward(tokens,"}, "must follow a call of a model"),
        ({"if any(": "accelerator.register_save_state_pre_hook(print)\nif any("}, "hook of save"),
    ],
)
def test_an_accelerate_loop_that_cannot_be_followed_is_refused(tmp_path, service, edits, advice):
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), ranks=1)
    [error] = errors(job.train(tmp_path / "out"))
    assert error.startswith("SetupError") and advice in error


def test_a_report_only_script_that_saves_only_on_rank_0_trains_on_without_grades(tmp_path, service):
    edits = {
        "naming=True": "naming=False",
        "accelerator.save_state()": "accelerator.is_main_process and accelerator.save_state(alone)",
        "set_seed(0)": "set_seed(0)\nalone = sys.argv[1] + '/state'",
    }
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), wait_briefly_for_savers, ranks=2)
    assert (errors(job.train(tmp_path / "out", REPLAYAUDIT_REPORT_ONLY="1")), job.grades) == (
        {""},
        {},
    )
    assert (tmp_path / "out/state/model.safetensors").exists()


def wait_briefly_for_savers():
    from replayaudit.torch.adapters import accelerate

    accelerate.timedelta = lambda seconds: timedelta(seconds=0.1)


def test_a_loop_that_counts_its_own_micro_batches_keeps_its_bits(tmp_path, service):
    edits = {
        "gradient_accumulation_steps=2": "gradient_accumulation_steps=1",
        "    with accelerator.accumulate(model):": "    for half in tokens.split(1):\n"
        "        accelerator.backward(model(half, labels=half).loss)\n    if True:",
        "STEPS:": "3:",
    }
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), noting_weights, ranks=2)
    assert job.train(tmp_path / "out") == job.train(tmp_path / "plain", audited=False)
    assert job.grades == {"checkpoint_3": "screened"}
