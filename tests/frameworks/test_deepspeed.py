"""A stock script for DeepSpeed, under the launcher. It saves after every third of 12 steps."""

import os

import pytest
import torch

from tests.support.framework_jobs import EXAMPLES, Job, edited, fault
from tests.support.service import DOUBTFUL

SCRIPT = EXAMPLES / "deepspeed_zero.py"


def outcome(output, endings):
    """Each rank's master weights at the end, and the losses."""
    assert {each.error for each in endings} == {""}
    weights = []
    for file in sorted(output.glob("global_step12/*optim_states.pt")):
        state = torch.load(file, weights_only=False)["optimizer_state_dict"]
        groups = state.get("single_partition_of_fp32_groups") or state["fp32_flat_groups"]
        weights.append([each.tolist() for each in groups])
    assert len(weights) == 3
    return weights, (output / "losses.json").read_text()


@pytest.mark.parametrize("stage", [1, 2, 3, "1 with float32 sums"])
def test_a_faulty_chip_is_named_and_a_restart_ends_on_the_fault_free_state(
    tmp_path, service, stage
):
    job, plain, output = Job(tmp_path, service, SCRIPT), tmp_path / "plain", tmp_path / "out"
    if stage == "1 with float32 sums":
        sums = {"config = {": "config = {'data_types': {'grad_accum_dtype': 'fp32'},"}
        job.script, stage = edited(SCRIPT, tmp_path, sums), 1
    unaudited = outcome(plain, job.train(plain, stage, audited=False))
    for ending in job.train(output, stage, faults=[fault(5)]):
        assert ending.error == "StoppedError: replays went against h1/cpu1"
    assert job.named == [("h1/cpu1", 5)]
    assert job.grades == {"global_step3": "screened"}
    assert (
        outcome(output, job.train(output, stage, REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL))
        == unaudited
    )
    assert job.grades["global_step12"] == "screened"
    for name in "global_step6", "global_step12":
        verifier = {"REPLAYAUDIT_VERIFY": str(output / name), "REPLAYAUDIT_HOST": "v{rank}"}
        assert {each.error for each in job.train(output, stage, **verifier)} == {""}
        assert job.grades[name] == "clean"


def test_experiments_from_one_base_checkpoint_are_not_taken_for_one_run(tmp_path, service):
    edits = {"load_checkpoint(output)": 'load_checkpoint(output.with_name("base"))'}
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), ranks=1)
    assert job.train(tmp_path / "first", 1)[0].error == ""
    assert "saved in another folder" in job.train(tmp_path / "second", 1)[0].error


def test_a_script_that_loads_nothing_neither_starts_over_nor_overwrites(tmp_path, service):
    edits = {"engine.load_checkpoint(output)[1]": "None", "2 * STEPS": "6"}
    job, output = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), ranks=1), tmp_path / "out"
    job.env["REPLAYAUDIT_FOLDER"] = str(tmp_path / "audit")
    (earlier := output / "global_step3/mp_rank_00_model_states.pt").parent.mkdir(parents=True)
    earlier.write_text("earlier training")
    os.utime(earlier, (1e9, 1e9))
    assert job.train(output, 1)[0].error == ""
    assert job.grades == {"global_step3": "screened"}
    [kept] = output.glob("replayaudit-previous/before-*/global_step3/*")
    assert kept.read_text() == "earlier training"
    assert "the script must resume" in job.train(output, 1)[0].error


#: It has a buffer and frozen weights, and saves after each step. The first three saves go wrong.
WRITES_WRONGLY = {
    "config = {": """model.register_buffer("scale", torch.ones(4))
model.model.norm.weight.requires_grad = False
save = torch.save

def spoil(state, *args, **kwargs):
    if "module" in state:
        parts = state["module"], state["frozen_param_fragments"], state, {"none": 0}
        part, name = parts[state["global_steps"] - 1], NAMES[state["global_steps"] - 1]
        part[name] = part[name] * 2
    save(state, *args, **kwargs)

torch.save, NAMES = spoil, ("scale", "model.norm.weight", "losses", "none")
config = {""",
    "% 6": "% 2",
    "2 * STEPS": "8",
}


@pytest.mark.parametrize("stage", [2, 3])
def test_all_that_a_restart_loads_is_read_back(tmp_path, service, stage):
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, WRITES_WRONGLY), ranks=1)
    assert job.train(tmp_path / "out", stage, REPLAYAUDIT_ON_ERROR="continue")[0].error == ""
    grades = [job.grades[f"global_step{step}"] for step in (1, 2, 3, 4)]
    assert grades == ["tainted", "tainted", "tainted", "screened"]


def test_a_frozen_shard_may_be_left_out_only_until_it_changes(tmp_path, service):
    edits = {
        "config = {": "model.model.norm.weight.requires_grad = False\nconfig = {",
        "    engine.step()\n": "    engine.step()\n    if len(losses) == 3:\n"
        "        model.model.norm.weight.ds_tensor.mul_(2)\n",
        "client_state=": "exclude_frozen_parameters=True, client_state=",
        "% 6": "% 2",
        "2 * STEPS": "4",
    }
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), ranks=1)
    assert job.train(tmp_path / "out", 3)[0].error == ""
    assert job.grades == {"global_step1": "screened", "global_step2": "tainted"}


def test_a_sharded_model_brings_the_taint_of_its_weights(tmp_path, service):
    """A checkpoint whose manifest is damaged counts as tainted."""
    loads = """model.save_pretrained(base := output.with_name("base"))
(base / "manifest.json").touch()
model = LlamaForCausalLM.from_pretrained(base)
config = {"""
    script = edited(SCRIPT, tmp_path, {"config = {": loads, "2 * STEPS": "6"})
    job = Job(tmp_path, service, script, ranks=1)
    assert job.train(tmp_path / "out", 3)[0].error == ""
    assert job.grades == {"global_step3": "tainted"}


def test_a_script_may_save_its_own_ds_config(tmp_path, service):
    """The optimizer's file has one too."""
    own = '{"ds_config": {"train_micro_batch_size_per_gpu": 99}, "losses": '
    script = edited(SCRIPT, tmp_path, {'{"losses": ': own, "2 * STEPS": "6"})
    job = Job(tmp_path, service, script, ranks=1)
    assert job.train(tmp_path / "out", 1)[0].error == ""
    assert job.grades == {"global_step3": "screened"}


def test_a_gathered_model_is_saved_with_a_note_of_its_run(tmp_path, service):
    export = """with deepspeed.zero.GatheredParameters(list(model.parameters())):
    model.save_pretrained(output / "final")
if engine.global_rank"""
    script = edited(SCRIPT, tmp_path, {"if engine.global_rank": export, "2 * STEPS": "2"})
    assert Job(tmp_path, service, script, ranks=1).train(tmp_path / "out", 3)[0].error == ""
    assert (tmp_path / "out/final/replayaudit-weights/manifest.json").exists()
