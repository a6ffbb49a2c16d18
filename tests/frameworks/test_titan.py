"""TorchTitan's own `train.py` and debug models, under the launcher."""

import json
import os
import shutil
import threading
import time
from functools import partial
from pathlib import Path

import pytest
import torch
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator
from torch.distributed.checkpoint.format_utils import dcp_to_torch_save

from tests.support.framework_jobs import Job, fault
from tests.support.once import computed_once
from tests.support.proofs import prove_refuse_and_resume
from tests.support.service import DOUBTFUL

COMPARED = "loss_metrics/", "grad_norm", "n_tokens_seen", "lr"
#: How four ranks are split. What is left over goes to FSDP2.
SPLITS = {
    "replicas": {"data_parallel_replicate_degree": 2},
    "tensors": {"tensor_parallel_degree": 2},
    "stages": {"pipeline_parallel_degree": 2, "num_pp_microbatches": 2},
    "experts": {"expert_parallel_degree": 2},
}


class Titan(Job):
    def __init__(self, root, service, split=""):
        script = Path(__file__).with_name("titan_on_cpu.py")
        super().__init__(root, service, script, ranks=4 if split else 3)
        self.config = "experts" if split == "experts" else "llama"
        self.recipe = {f"parallelism.{k}": v for k, v in SPLITS.get(split, {}).items()}
        texts = (json.dumps({"text": f"{n} squared is {n * n}"}) for n in range(400))
        (root / "texts.jsonl").write_text("\n".join(texts))
        self.env["TEXTS"], self.output = str(root / "texts.jsonl"), root / "out"

    def errors(self, recipe=None, **how):
        args = "--module", "titan_on_cpu", "--config", self.config, "--output-dir", self.output
        recipe = json.dumps(self.recipe | (recipe or {}))
        return {each.error for each in self.train(*args, RECIPE=recipe, **how)}

    def logged(self, *prefixes):
        """What TensorBoard would show, from all of the job's starts."""
        logged = {}
        for file in sorted(self.output.glob("tb/*/events.*")):
            events = EventAccumulator(str(file)).Reload()
            for tag in events.Tags()["scalars"]:
                if tag.startswith(prefixes):
                    logged.setdefault(tag, []).extend(each.value for each in events.Scalars(tag))
        return logged

    def outcome(self):
        dcp_to_torch_save(self.output / "checkpoint/step-8", self.root / "weights.pt")
        weights = torch.load(self.root / "weights.pt")
        return {k: v.numpy().tobytes() for k, v in weights.items()}, self.logged(*COMPARED)


def outcome_unaudited(job):
    assert job.errors(audited=False) == {""}
    weights, logged = job.outcome()
    assert weights and len(logged["loss_metrics/global_avg_loss"]) == 8
    return weights, logged


@computed_once
def unaudited(tmp_path_factory):
    return outcome_unaudited(Titan(tmp_path_factory.mktemp("unaudited"), None))


@pytest.fixture
def job(tmp_path, service):
    return Titan(tmp_path, service)


@pytest.mark.parametrize("saving", ["disabled", "async"])
def test_a_faulty_chip_is_named_and_a_restart_ends_on_the_fault_free_state(job, unaudited, saving):
    recipe = {"checkpointer.async_mode": saving}
    assert job.errors(recipe, faults=[fault(5)]) == {"StoppedError: replays went against h1/cpu1"}
    assert job.named == [("h1/cpu1", 5)]
    assert job.grades == {"step-3": "screened", "step-4": "screened"}

    assert job.errors(recipe, REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL) == {""}
    assert job.outcome() == unaudited
    assert job.grades["step-6"] == "screened"
    assert not (job.output / "checkpoint/step-3").exists()
    figures = {name: values[-1] for name, values in job.logged("audit_").items()}
    assert figures["audit_certified_step"] >= 4
    assert 0.5 < figures["audit_coverage"] <= 1


def test_what_another_process_saves_from_pinned_memory_is_certified(job):
    """The variable has those processes use the job's store. PyTorch would pick a port unheld."""
    recipe = {"checkpointer.async_mode": "async_with_pinned_mem", "training.steps": 5}
    job.ranks, job.env["DCP_USE_PREFIX_STORE"] = 1, "1"
    [error] = job.errors(recipe, faults=[fault(5, "h0")])
    assert error.startswith("StoppedError")
    assert job.grades == {"step-3": "screened", "step-4": "screened"}


def test_a_model_with_dropout_restarts_bit_for_bit(job):
    job.config, job.ranks, recipe = "llama_with_dropout", 1, {"training.steps": 5}
    assert job.errors(recipe) == job.errors(recipe | {"checkpointer.load_step": 3}) == {""}
    [losses] = job.logged("loss_metrics/global_avg_loss").values()
    assert len(losses) == 7 and losses[5:] == losses[3:5]


def test_a_repair_leaves_no_trace(job, unaudited):
    assert job.errors(faults=[fault(5)], REPLAYAUDIT_ON_ERROR="repair") == {""}
    assert job.named == [("h1/cpu1", 5)]
    assert job.outcome() == unaudited


def test_report_only_trains_on_and_retention_spares_the_last_good_checkpoint(job):
    recipe = {"checkpointer.interval": 1, "checkpointer.last_save_model_only": False}
    faults = [fault(5, output="weight_grad", bits=[24])]
    assert job.errors(recipe, faults=faults, REPLAYAUDIT_REPORT_ONLY="1") == {""}
    assert job.named == [("h1/cpu1", 5)]
    assert job.grades["step-8"] == "tainted"
    offer = job.service.command("resume", job.run, "--accept-doubtful").stdout
    assert offer == f"{job.output}/checkpoint/step-4\n"
    assert not (job.output / "checkpoint/step-5").exists()


@pytest.mark.parametrize("split", SPLITS)
def test_a_split_job_names_its_chip_keeps_its_bits_and_is_proved(tmp_path_factory, service, split):
    plain, job = (Titan(tmp_path_factory.mktemp(split), service, split) for _ in range(2))
    assert job.errors(faults=[fault(5)]) == {"StoppedError: replays went against h1/cpu1"}
    assert job.errors(REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL) == {""}
    assert job.named == [("h1/cpu1", 5)]
    assert job.outcome() == outcome_unaudited(plain)
    last = str(job.output / "checkpoint/step-6")
    assert job.errors(REPLAYAUDIT_VERIFY=last, REPLAYAUDIT_HOST="v{rank}") == {""}
    assert job.grades["step-6"] == "clean"


def test_what_cannot_be_audited_is_refused_before_the_first_step(job):
    lazy = "training.preprocess_microbatch_groups_lazily", "training.disable_cuda_graphs"
    [error] = job.errors(dict.fromkeys(lazy, True))
    assert error.startswith("SetupError") and "lazily" in error
    assert not job.logged(*COMPARED)


def test_messages_that_the_audit_would_not_see_are_refused(tmp_path, service):
    job = Titan(tmp_path, service, "tensors")
    job.config = "llama_with_its_own_transport"
    [error] = job.errors()
    assert error.startswith("SetupError") and "remove the transform" in error


def test_a_weight_that_gets_no_gradient_spoils_no_checkpoint(job):
    job.config = "llama_with_an_idle_weight"
    assert job.errors({"training.steps": 4}) == {""}
    assert job.grades == {"step-3": "screened", "step-4": "screened"}


def test_a_restart_at_the_end_writes_the_final_model_that_a_kill_has_cost(job, unaudited):
    assert job.errors() == {""}
    shutil.rmtree(job.output / "checkpoint/step-8")
    assert job.errors() == {""}
    assert job.outcome() == unaudited
    last = str(job.output / "checkpoint/replayaudit-whole/step-8")
    assert job.errors(REPLAYAUDIT_VERIFY=last, REPLAYAUDIT_HOST="v{rank}") == {""}
    assert job.grades["step-8"] == "clean"


@pytest.mark.slow
@pytest.mark.parametrize("split", ["", "stages"])
def test_a_repair_makes_its_block_masks_again(tmp_path_factory, service, split):
    plain, job = (Titan(tmp_path_factory.mktemp("job"), service, split) for _ in range(2))
    plain.config = job.config = "llama_with_flex_attention"
    assert job.errors(faults=[fault(5)], REPLAYAUDIT_ON_ERROR="repair") == {""}
    assert job.named == [("h1/cpu1", 5)]
    assert job.outcome() == outcome_unaudited(plain)


def test_verify_refuses_what_the_alarms_missed_and_the_run_goes_on_from_clean(job, unaudited):
    errors = partial(job.errors, {"checkpointer.keep_latest_k": 3})
    good, bad = (job.output / "checkpoint" / n for n in ("step-3", "replayaudit-whole/step-8"))
    prove_refuse_and_resume(job, errors, good, bad, flip_step=5, loses_marks=True)
    assert job.outcome()[0] == unaudited[0]


def test_verify_refuses_a_checkpoint_that_torchtitan_itself_wrote(job, unaudited):
    recipe = {"checkpointer.keep_latest_k": 3, "checkpointer.last_save_model_only": False}
    good, bad = (job.output / f"checkpoint/step-{step}" for step in (3, 8))
    prove_refuse_and_resume(job, partial(job.errors, recipe), good, bad, flip_step=5)
    dcp_to_torch_save(bad, job.root / "whole.pt")
    whole = torch.load(job.root / "whole.pt", weights_only=False)
    assert {name: whole[name].numpy().tobytes() for name in unaudited[0]} == unaudited[0]


def have_poor_storage():
    """One file cannot be seen, and what is deleted in the background takes until the next save."""
    is_file, delete = os.path.isfile, shutil.rmtree

    def slowly(path, *args, **kwargs):
        in_background = threading.current_thread() is not threading.main_thread()
        while in_background and "step-" in path and not Path(path, "manifest.json").exists():
            time.sleep(0.05)
        delete(path, *args, **kwargs)

    os.path.isfile = lambda path: is_file(path) and not str(path).endswith("step-3/.metadata")
    shutil.rmtree = slowly


def test_what_titan_takes_for_abandoned_is_deleted_only_if_it_is(job):
    (job.output / "checkpoint/step-6").mkdir(parents=True)  # as a kill in mid-save leaves it
    job.prepare = have_poor_storage
    assert job.errors({"training.steps": 6, "checkpointer.last_save_model_only": False}) == {""}
    kept = sorted(each.parent.name for each in job.output.glob("checkpoint/*/.metadata"))
    assert kept == ["step-3", "step-6"]


def test_an_initial_load_inherits_a_taint(job):
    recipe = {"training.steps": 1, "checkpointer.last_save_model_only": False}
    faults = [fault(1, output="weight_grad", bits=[24])]
    assert job.errors(recipe, faults=faults, REPLAYAUDIT_REPORT_ONLY="1") == {""}
    assert job.grades == {"step-1": "tainted"}
    recipe["training.steps"] = 2
    recipe["checkpointer.initial_load_path"] = str(job.output / "checkpoint/step-1")
    for model_only in False, True:
        (new := job.root / str(model_only)).mkdir()
        other, how = Titan(new, job.service), {"checkpointer.initial_load_model_only": model_only}
        assert other.errors(recipe | how, REPLAYAUDIT_HOST="new{rank}") == {""}
        assert other.grades == {"step-2": "tainted"}


def test_a_run_with_an_initial_load_restarts_from_its_own_checkpoints(job, unaudited):
    assert job.errors({"checkpointer.keep_latest_k": 0}, audited=False) == {""}
    (new := job.root / "new").mkdir()
    base = (job.output / "checkpoint/step-3").rename(new / "base")
    recipe = {"checkpointer.initial_load_path": str(base)}
    recipe["checkpointer.initial_load_model_only"] = False
    other = Titan(new, job.service)
    [error] = other.errors(recipe, REPLAYAUDIT_RESUME="from-scratch")
    assert "has resumed after step 3 without the audit" in error
    for _ in range(2):
        assert other.errors(recipe) == {""}
    assert other.grades == dict.fromkeys(["base", "step-6", "step-8"], "screened")
    assert other.outcome()[0] == unaudited[0]


def test_experiments_with_one_root_are_not_taken_for_one_run(job):
    job.ranks = 1
    assert job.errors({"training.steps": 4}) == {""}
    [error] = job.errors({"checkpointer.folder": "other"})
    assert "set REPLAYAUDIT_FOLDER" in error
