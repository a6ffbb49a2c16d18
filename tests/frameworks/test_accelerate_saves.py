"""A loop on Accelerate gets the state that it means or a refusal, wherever it saves."""

import shutil

import pytest

from replayaudit.settings import OFFERED
from tests.frameworks.test_accelerate import SCRIPT, errors, noting_weights
from tests.support.framework_jobs import Job, edited


def saving_in(tmp_path, service, place, loads="None", **more):
    """It saves after steps 3 and 6. `place` and `loads` are expressions, in which OUT is known."""
    edits = {
        "naming=True": "naming=False",
        "set_seed(0)": "set_seed(0)\nOUT = Path(sys.argv[1])",
        'any(Path(sys.argv[1]).glob("checkpoints/checkpoint_*"))': f"last := {loads}",
        "load_state()": "load_state(str(last))",
        "save_state()": f"save_state(str({place}))",
        "STEPS:": "6:",
    }
    script = edited(SCRIPT, tmp_path, edits | more)
    return Job(tmp_path, service, script, noting_weights, ranks=2)


def by_steps(tmp_path, service, **more):
    newest = "max(OUT.glob('step_*'), default=None)"
    return saving_in(tmp_path, service, "OUT / f'step_{schedule.last_epoch}'", newest, **more)


def test_a_save_into_the_folder_that_holds_the_audits_is_refused(tmp_path, service):
    [error] = errors(saving_in(tmp_path, service, "OUT").train(tmp_path / "out"))
    assert "Save into a folder of its own" in error
    assert not list(tmp_path.rglob("replayaudit-previous"))


def test_an_older_state_is_given_under_the_scripts_name_only_by_order(tmp_path, service):
    job = saving_in(tmp_path, service, "OUT / 'last'", "next(OUT.glob('last'), None)")
    whole = job.train(out := tmp_path / "out")
    [older] = out.glob("replayaudit-previous/step-3-*/last")
    (out / "last/optimizer.bin").write_bytes(b"torn")
    [error] = errors(job.train(out, **{OFFERED: ""}))
    assert f"must go on from another state, {older}" in error
    assert job.train(out, REPLAYAUDIT_RESUME=str(older)) == whole


def test_a_supervised_script_no_longer_sees_the_saves_that_it_must_not_load(tmp_path, service):
    job = by_steps(tmp_path, service)
    whole = job.train(out := tmp_path / "out")
    (out / "step_6/optimizer.bin").write_bytes(b"torn")
    [error] = errors(job.train(out, **{OFFERED: ""}))
    assert "out of its sight" in error and list(out.glob("replayaudit-*/**/step_6/optimizer.bin"))
    assert job.train(out, **{OFFERED: ""}) == whole


def test_a_script_that_loads_its_newest_save_by_name_is_proved_from_a_copy(tmp_path, service):
    job = by_steps(tmp_path, service)
    job.train(out := tmp_path / "out")
    for step in 3, 6:
        order = {"REPLAYAUDIT_VERIFY": str(out / f"step_{step}"), "REPLAYAUDIT_HOST": "v{rank}"}
        assert errors(job.train(out, **order)) == {""}
        assert job.grades[f"step_{step}"] == "clean"
        shutil.rmtree(out / f"step_{step}")


def test_a_job_that_has_gone_back_saves_under_the_same_numbers_again(tmp_path, service):
    edits = {"total_limit=1": "total_limit=4"}
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), noting_weights, ranks=2)
    whole = job.train(out := tmp_path / "out")
    assert job.train(out, REPLAYAUDIT_RESUME=str(out / "checkpoints/checkpoint_3")) == whole
    assert errors(whole) == {""}


@pytest.mark.parametrize("then", ["", "accelerator.save_state(str(OUT / 'best'))"])
def test_a_script_may_end_with_its_best_state_but_not_save_it_again(tmp_path, service, then):
    ending = f"accelerator.load_state(str(OUT / 'step_3'))\n{then}\naccelerator.end_training()"
    job = by_steps(tmp_path, service, **{"accelerator.end_training()": ending})
    got = job.train(tmp_path / "out")
    if then:
        assert "after the last step and the last save" in got[0].error
    else:
        assert got == job.train(tmp_path / "plain", audited=False) and errors(got) == {""}
    assert job.grades == {"step_3": "screened", "step_6": "screened"}


def test_a_save_between_the_scripts_own_micro_batches_gets_no_grade(tmp_path, service):
    edits = {
        "gradient_accumulation_steps=2": "gradient_accumulation_steps=1",
        "    with accelerator.accumulate(model):": "    accelerator.backward(model(tokens, labels="
        "tokens).loss)\n    accelerator.save_state(str(OUT / 'within'))\n    if True:",
    }
    job = by_steps(tmp_path, service, **edits)
    assert errors(job.train(tmp_path / "out")) == {""}
    assert job.grades == {"step_3": "screened", "step_6": "screened"}


def test_a_loop_comes_back_on_more_ranks(tmp_path, service):
    job = by_steps(tmp_path, service)
    job.train(out := tmp_path / "out")
    job.ranks = 3
    assert errors(job.train(out)) == {""}


def test_a_loop_under_deepspeed_is_refused_before_it_has_an_engine(tmp_path, service):
    claims = "accelerator.state.distributed_type = 'DEEPSPEED'\nmodel, optimizer, loader ="
    script = edited(SCRIPT, tmp_path, {"model, optimizer, loader =": claims})
    [error] = errors(Job(tmp_path, service, script, ranks=1).train(tmp_path / "out"))
    assert "cannot be audited under DeepSpeed" in error


def test_a_start_from_a_save_that_the_audit_did_not_see_is_refused(tmp_path, service):
    """The script keeps a file of its own, in a way that the audit does not follow."""
    saves = "(OUT / 'own').write_bytes(pickle.dumps([each.state_dict() for each in both]))"
    loads = "[a.load_state_dict(b) for a, b in zip(both, pickle.loads(last.read_bytes()))]"
    edits = {
        "import sys": "import pickle, sys",
        "schedule = ": "both = model, optimizer\nschedule = ",
    }
    edits |= {
        "load_state()": f"is_main_process and {loads}",
        "save_state()": f"is_main_process and {saves}",
    }
    job = saving_in(tmp_path, service, "OUT", "next(OUT.glob('own'), None)", **edits)
    job.ranks = 1
    assert errors(job.train(tmp_path / "out")) == {""}
    assert "a save that the audit did not see" in job.train(tmp_path / "out")[0].error
    (tmp_path / "out/own").unlink()
    assert errors(job.train(tmp_path / "out")) == {""}


def pruning(tmp_path, service, how):
    """It saves in every step, and its rank 0 then runs `how`, in which `n` is that step."""
    then = "last_epoch}'))\n            if n := schedule.last_epoch * accelerator.is_main_process:"
    edits = {"last_epoch}'))": f"{then}\n                {how}", "% 3": "% 1"}
    edits |= {"import sys": "import os, shutil, sys", "== 6:": "== int(os.environ['LAST']):"}
    return by_steps(tmp_path, service, **edits)


def test_a_scripts_own_pruning_spares_a_save_until_it_is_no_longer_needed(tmp_path, service):
    job = pruning(tmp_path, service, "n > 1 and shutil.rmtree(OUT / f'step_{n - 1}')")
    out, only = tmp_path / "out", {"REPLAYAUDIT_REPLAY_SHARE": "1e-9"}
    assert errors(job.train(out, LAST="2", **only)) == {""}
    assert (out / "step_1").exists()
    for last in "4", "6":
        assert errors(job.train(out, LAST=last, REPLAYAUDIT_REPLAY_SHARE="1")) == {""}
    assert (out / "step_6").exists() and not (out / "step_1").exists()


def test_a_script_that_insists_or_wants_the_name_back_has_its_folder_deleted(tmp_path, service):
    waits = "[shutil.rmtree(e) for e in [OUT / f'step_{n - 1}'] * 2 if e.exists()]"
    copies = "shutil.rmtree(b := OUT / 'best_f1', True), shutil.copytree(OUT / f'step_{n}', b)"
    job = pruning(tmp_path, service, f"{waits}, {copies}")
    assert errors(job.train(out := tmp_path / "out", LAST="3")) == {""}
    assert [each.name for each in out.glob("step_*")] == ["step_3"]
