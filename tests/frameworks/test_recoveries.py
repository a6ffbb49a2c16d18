"""Recoveries of the frameworks take no more training or help than they must."""

import json
import sys

import pytest

from replayaudit.torch.imports import after_import
from tests.frameworks import test_accelerate
from tests.frameworks.test_look_back import LOGGED
from tests.frameworks.test_megatron import Megatron
from tests.frameworks.test_titan import Titan
from tests.support.framework_jobs import Job, fault
from tests.torch.logged_jobs import look_back_on


def test_megatron_begins_again_when_told_to(tmp_path, service):
    job = Megatron(tmp_path, service, ranks=2)
    assert job.errors() == {""}
    whole, others = job.outcome(), {"seed": "8", "latest-of-another": "iter_9"}
    (job.output / "log.jsonl").unlink()
    for name, text in others.items():
        (job.output / name).write_text(text)
    assert job.errors(REPLAYAUDIT_RESUME="from-scratch") == {""}
    assert job.outcome() == whole and all((job.output / name).exists() for name in others)


def test_a_script_that_has_found_its_saves_begins_again_at_its_next_start(tmp_path, service):
    job = Job(tmp_path, service, test_accelerate.SCRIPT, test_accelerate.noting_weights, ranks=2)
    whole = job.train(out := tmp_path / "out")
    [error] = test_accelerate.errors(job.train(out, REPLAYAUDIT_RESUME="from-scratch"))
    assert "out of its sight" in error
    assert job.train(out, REPLAYAUDIT_RESUME="from-scratch") == whole


@pytest.mark.slow
def test_torchtitan_with_a_large_block_mask_is_cleared(tmp_path, service):
    job = Titan(tmp_path, service)
    job.config, tokens = "llama_with_flex_attention", 1056
    job.recipe = {
        "training.steps": 2,
        "training.num_tokens_per_microbatch_per_dp_rank": tokens,
        "training.num_tokens_per_train_step": job.ranks * tokens,
    }
    assert job.errors(**LOGGED) == {""}
    assert look_back_on(job, job.errors, 2)[2] == "matches"


@pytest.mark.slow
def test_a_look_back_clears_the_steps_of_torchtitans_final_model(tmp_path_factory, service):
    job, other = (Titan(tmp_path_factory.mktemp(each), service) for each in ("job", "other"))
    assert job.errors(**LOGGED) == {""}
    assert other.errors(faults=[fault(3, bits=[14])]) != {""}
    assert [chip for chip, _ in other.named] == ["h1/cpu1"]

    env = job.env | LOGGED | {"REPLAYAUDIT_HOST": "s0", "RECIPE": json.dumps(job.recipe)}
    replayer = ["env", *(f"{name}={value}" for name, value in env.items()), sys.executable]
    replayer += "-m", "torch.distributed.run", "--standalone", "--local-addr", "127.0.0.1"
    replayer += "-m", "replayaudit.launch", job.script, "--module", "titan_on_cpu"
    replayer += "--config", job.config, "--output-dir", job.output
    [notes] = job.root.rglob("logged")
    said = service.command("look-back", notes.parent, "--", *replayer, timeout=900)
    assert said.returncode == 0, said.stderr
    assert not list(job.output.rglob("*IN-DOUBT*"))


def make_masks_before_steps():
    """As 0.4.0.dev10 did."""

    def forget_the_kinds(adapter):
        adapter.AuditedTitan._kinds_of_modules = lambda _: set()

    after_import("replayaudit.torch.adapters.titan", forget_the_kinds)


@pytest.mark.slow
def test_an_earlier_releases_run_with_block_masks_goes_on_and_is_proved(tmp_path, service):
    job = Titan(tmp_path, service)
    job.config, job.ranks, job.prepare = "llama_with_flex_attention", 2, make_masks_before_steps
    job.recipe = {"training.steps": 4}
    assert job.errors() == {""}
    job.prepare = None
    assert job.errors({"checkpointer.load_step": 3}) == {""}
    last = str(job.output / "checkpoint/replayaudit-whole/step-4")
    assert job.errors(REPLAYAUDIT_VERIFY=last, REPLAYAUDIT_HOST="v{rank}") == {""}
    assert job.grades["step-4"] == "clean"
