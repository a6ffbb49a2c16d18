"""A loop on Megatron-Core, in bfloat16 with its distributed optimizer, under the launcher."""

import json
import os
import shutil
import sys
from functools import partial
from pathlib import Path

import pytest
import torch

from replayaudit.torch.adapters.megatron import AuditedLoop
from replayaudit.torch.state import formats
from tests.support.framework_jobs import Job, fault
from tests.support.once import computed_once
from tests.support.proofs import prove_refuse_and_resume
from tests.support.service import DOUBTFUL

STOPPED = {"StoppedError: replays went against h1/cpu1"}


def fill_padding():
    """Megatron saves padding that it never wrote. This gives it the same bytes in every job."""
    torch.use_deterministic_algorithms(True)


class Megatron(Job):
    def __init__(self, root, service, ranks=3, layout=(), **changes):
        script = Path(__file__).with_name("megatron_on_cpu.py")
        root.mkdir(exist_ok=True)
        super().__init__(root, service, script, fill_padding, ranks)
        self.output, self.layout = root / "out", layout
        self.env |= {"REPLAYAUDIT_FOLDER": str(root / "audit"), "CHANGES": json.dumps(changes)}

    def errors(self, **how):
        return {each.error for each in self.train(self.output, *self.layout, **how)}

    def outcome(self):
        """The last checkpoint's weights and optimizer state, and each distinct line of the log."""
        path, weights = self.output / "iter_8", {}
        found = formats.read_distributed(path)
        for key, entry in formats.read_metadata(path).state_dict_metadata.items():
            if hasattr(entry, "size"):
                values = found[key]([0] * len(entry.size), list(entry.size))
                weights[key] = values.view(torch.uint8).numpy().tobytes()
        lines = set((self.output / "log.jsonl").read_text().splitlines())
        assert weights and lines
        return weights, lines


@pytest.mark.parametrize(
    ("ranks", "layout"), [(3, ()), (4, (2,)), (4, (1, 2))], ids=["data", "tensor", "pipeline"]
)
def test_a_faulty_chip_is_named_and_a_restart_ends_on_the_fault_free_state(
    tmp_path_factory, service, ranks, layout
):
    roots = tmp_path_factory.mktemp("plain"), tmp_path_factory.mktemp("audited")
    plain, job = (Megatron(root, service, ranks, layout) for root in roots)
    assert job.errors(faults=[fault(6, bits=[14])]) == STOPPED
    assert job.named == [("h1/cpu1", 6)]
    assert job.grades == {"iter_2": "screened", "iter_4": "screened"}

    assert job.errors(REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL) == {""}
    assert job.grades["iter_8"] == "screened"
    assert plain.errors(audited=False) == {""}
    assert job.outcome() == plain.outcome()


@pytest.mark.slow
def test_a_job_with_expert_parallelism_names_its_chip_and_keeps_its_bits(tmp_path, service):
    experts = {
        "num_moe_experts": 4,
        "expert_model_parallel_size": 2,
        "moe_token_dispatcher_type": "alltoall",
        "add_bias_linear": False,
    }
    plain, job = (Megatron(tmp_path / n, service, 4, TransformerConfig=experts) for n in "ab")
    assert plain.errors(audited=False) == {""}
    assert job.errors(faults=[fault(6, bits=[14])]) == STOPPED
    assert job.named == [("h1/cpu1", 6)]
    assert job.grades == {"iter_2": "screened", "iter_4": "screened"}

    assert job.errors(REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL) == {""}
    assert (job.grades["iter_8"], job.outcome()) == ("screened", plain.outcome())


@computed_once
def unaudited(tmp_path_factory):
    job = Megatron(tmp_path_factory.mktemp("unaudited"), None)
    assert job.errors(audited=False) == {""}
    return job.outcome()


def test_an_asynchronous_save_that_is_finalized_at_once_is_certified(tmp_path, service):
    job = Megatron(tmp_path, service, ranks=1)
    assert job.errors(SAVES_LATER="1") == {""}
    assert job.grades == {f"iter_{step}": "screened" for step in (2, 4, 6, 8)}


def test_a_script_that_keeps_only_its_last_asynchronous_save_can_go_on_from_it(tmp_path, service):
    job = Megatron(tmp_path, service, ranks=1)
    job.errors(SAVES_LATER="overlaps", PRUNES_AND_DIES="1")
    (job.output / "log.jsonl").unlink()
    assert job.errors(SAVES_LATER="overlaps") == {""}
    assert (job.output / "log.jsonl").read_text().startswith('{"iteration": 5,')
    assert [job.grades[f"iter_{step}"] for step in (4, 6, 8)] == ["screened"] * 3


def test_a_run_that_counts_from_0_after_loading_a_base_can_resume(tmp_path, service):
    base, job = (Megatron(tmp_path / name, service, ranks=1) for name in ("base", "tuned"))
    assert base.errors(audited=False) == {""}
    job.output.mkdir()
    (job.output / "latest").write_text(str(base.output / "iter_2"))
    assert job.errors(FINETUNES="1") == {""}
    unbroken = job.outcome()

    (job.output / "log.jsonl").unlink()
    assert job.errors(REPLAYAUDIT_RESUME=str(job.output / "iter_4")) == {""}
    assert (job.output / "log.jsonl").read_text().startswith('{"iteration": 5,')
    assert job.outcome()[0] == unbroken[0]
    assert job.grades["iter_8"] == "screened"


@pytest.mark.parametrize("output", ["weight_grad", "activation"])
def test_report_only_taints_just_what_a_fault_has_changed(tmp_path, service, unaudited, output):
    """A low bit may be rounded away, or strike only the audit's own arithmetic, and then training
    is unharmed. Which it is depends on the processor."""
    job = Megatron(tmp_path, service)
    faults = [fault(5, output=output, bits=[10])]
    assert job.errors(faults=faults, REPLAYAUDIT_REPORT_ONLY="1") == {""}
    assert job.named == [("h1/cpu1", 5)]
    last = "screened" if job.outcome() == unaudited else "tainted"
    assert (job.grades["iter_4"], job.grades["iter_8"]) == ("screened", last)


def test_a_script_that_asks_for_a_tainted_checkpoint_gets_the_last_good_one(
    tmp_path, service, unaudited
):
    """The fault must reach the weights whether it strikes a product or its float32 sums, so it
    flips a bit that bfloat16 keeps, in more values than later sums can all round away."""
    job = Megatron(tmp_path, service)
    faults = [fault(5, bits=[17], elements=16)]
    assert job.errors(faults=faults, REPLAYAUDIT_REPORT_ONLY="1") == {""}
    assert job.named == [("h1/cpu1", 5)]
    assert job.outcome() != unaudited
    assert (job.grades["iter_4"], job.grades["iter_8"]) == ("screened", "tainted")
    offer = job.service.command(
        "resume", job.run, "--accept", "screened", "--accept-doubtful"
    ).stdout
    assert offer == f"{job.output / 'iter_4'}\n"

    (job.output / "log.jsonl").unlink()
    assert job.errors(REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL) == {""}
    assert (job.output / "log.jsonl").read_text().startswith('{"iteration": 5,')
    assert job.outcome()[0] == unaudited[0]
    offer = job.service.command(
        "resume", job.run, "--accept", "screened", "--accept-doubtful"
    ).stdout
    assert offer == f"{job.output / 'iter_8'}\n"

    (job.output / "latest").unlink()
    [error] = job.errors(REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL)
    assert error.startswith("SetupError") and "the script must resume" in error


def die_before_the_record(iteration):
    """All ranks end as that save returns to the script."""
    save = AuditedLoop.save

    def dying(*args, **call):
        save(*args, **call)
        if call["checkpoint_dir"].name == f"iter_{iteration}":
            sys.exit(0)

    AuditedLoop.save = dying


def test_a_job_restarts_though_its_script_has_no_record_of_a_save(tmp_path, service):
    """It is killed between its first save and its write of `latest`."""
    job = Megatron(tmp_path, service, ranks=2)
    job.prepare = partial(die_before_the_record, 2)
    job.errors()
    assert job.grades == {"iter_2": "screened"}
    job.prepare = fill_padding
    assert job.errors() == {""}
    assert service.offer(job.run) == str(job.output / "iter_8")
    assert list(job.output.glob("replayaudit-previous/*/iter_2/manifest.json"))

    (job.output / "latest").unlink()  # That is no kill, and would cost all of the run.
    [error] = job.errors()
    assert "its own record of the latest" in error


def test_a_tensor_parallel_job_that_dies_after_each_save_keeps_its_bits(tmp_path, service):
    """Its script's record of the latest is missing, and then behind."""
    plain, job = (Megatron(tmp_path / name, service, 2, (2,)) for name in ("plain", "audited"))
    for iteration in 2, 4:
        job.prepare = partial(die_before_the_record, iteration)
        job.errors()
    assert (job.output / "latest").read_text() == "iter_2"
    job.prepare = fill_padding
    assert job.errors() == plain.errors(audited=False) == {""}
    assert job.outcome() == plain.outcome()


def test_a_sample_catches_what_the_alarms_missed_and_leaves_no_trace(tmp_path, service):
    """The first step is sampled. Attention's dropout has a generator of Megatron's own."""
    dropout = {"TransformerConfig": {"hidden_dropout": 0.1, "attention_dropout": 0.1}}
    plain, job = (Megatron(tmp_path / name, service, **dropout) for name in ("plain", "audited"))
    assert job.errors(flip_step=1) == plain.errors(audited=False) == {""}
    assert job.outcome() == plain.outcome()
    assert "h1/cpu1: it got another result" in service.command("status", job.run).stdout


def test_verify_suspects_only_the_stage_whose_error_the_alarms_missed(tmp_path, service):
    """Three interleaved pipelines of two stages, whose ends share the embedding."""
    changes = {
        "TransformerConfig": {"batch_p2p_comm": False, "overlap_p2p_comm": True},
        "GPTModel": {"share_embeddings_and_output_weights": True},
    }
    plain, job = (Megatron(tmp_path / n, service, 6, (1, 2, 2), **changes) for n in "ab")
    good, bad = job.output / "iter_4", job.output / "iter_8"
    prove_refuse_and_resume(job, job.errors, good, bad, flip_step=6, late=True)
    assert plain.errors(audited=False) == {""}
    assert job.outcome()[0] == plain.outcome()[0]


def test_two_verifiers_refuse_what_the_alarms_missed(tmp_path, service, unaudited):
    """A step cannot be run again here. Even verifiers that agree name nobody."""
    job = Megatron(tmp_path, service)
    job.env["SUMS_ITSELF"] = "1"
    good, bad = job.output / "iter_4", job.output / "iter_8"
    prove_refuse_and_resume(job, job.errors, good, bad, flip_step=6, verifiers=("w", "w", "x"))
    assert job.outcome()[0] == unaudited[0]


def work_in(folder):
    os.chdir(folder)
    fill_padding()


def test_experiments_in_one_working_directory_are_not_taken_for_one_run(tmp_path, service):
    job = Megatron(tmp_path, service, ranks=1)
    job.prepare = partial(work_in, tmp_path)
    del job.env["REPLAYAUDIT_FOLDER"]
    assert job.errors() == {""}
    job.output = shutil.copytree(job.output, tmp_path / "other")
    [error] = job.errors()
    assert "Set REPLAYAUDIT_FOLDER" in error


def load_before_the_optimizer(path):
    from replayaudit.torch.adapters.megatron import AuditedLoop

    make = AuditedLoop.get_megatron_optimizer

    def after_a_load(adapter, *args, **call):
        adapter.load(lambda **_: None, checkpoint_dir=path)
        return make(adapter, *args, **call)

    AuditedLoop.get_megatron_optimizer = after_a_load


def test_weights_that_are_loaded_before_the_optimizer_are_looked_at(tmp_path, service):
    first, second = (Megatron(tmp_path / name, service, ranks=1) for name in "ab")
    assert first.errors() == {""}
    (first.output / "iter_8/metadata.json").write_text("{}")
    second.prepare = partial(load_before_the_optimizer, first.output / "iter_8")
    [error] = second.errors()
    assert "has changed since it was audited" in error
