"""A job that begins from the model that another run saved at its end."""

import shutil

from tests.support.framework_jobs import Job, fault
from tests.support.service import DOUBTFUL, GO_ON
from tests.torch.test_weights import OWN_LOOP, error, runs  # noqa: F401


def test_a_final_model_brings_its_runs_taint(runs, tmp_path):  # noqa: F811
    first, second = runs
    faults = [fault(2, output="weight_grad")]
    assert error(first, "a", faults=faults, REPLAYAUDIT_REPORT_ONLY="1") == ""
    alone = shutil.ignore_patterns("replayaudit", "checkpoint-*")
    shutil.copytree(tmp_path / "a", tmp_path / "published", ignore=alone)
    shutil.rmtree(tmp_path / "a/replayaudit-weights", ignore_errors=True)  # as in an older run
    second.ranks = 1
    for base in "a", "published":
        assert error(second, f"from-{base}", BASE=str(tmp_path / base)) == ""
        assert '"tainted"' in (tmp_path / f"from-{base}/checkpoint-3/manifest.json").read_text()
    assert "would begin at step 0" in error(second, "from-a", BASE=str(tmp_path / "a"))


def test_a_copy_of_a_final_model_brings_its_runs_taint(runs, tmp_path):  # noqa: F811
    first, _ = runs
    saves = "__import__('copy').deepcopy(trainer.model).save_pretrained(sys.argv[1] + '-copy')"
    first.script.write_text(f"{first.script.read_text()}\nif arguments.should_save: {saves}")
    faults = [fault(2, output="weight_grad")]
    assert error(first, "a", faults=faults, REPLAYAUDIT_REPORT_ONLY="1") == ""
    assert '"tainted"' in (tmp_path / "a-copy/replayaudit-weights/manifest.json").read_text()


def test_a_model_is_marked_only_while_it_is_exported_in_doubt(runs, tmp_path):  # noqa: F811
    job, mark = runs[0], tmp_path / "a/IN-DOUBT.txt"
    assert error(job, "a", faults=[fault(2, output="weight_grad")])
    spares = {"REPLAYAUDIT_HOST": "spare{rank}"}
    assert error(job, "a", **spares, **DOUBTFUL, **GO_ON) == ""
    assert "may be wrong: it has steps that are in doubt" in mark.read_text()
    assert error(job, "a", **spares, **DOUBTFUL, REPLAYAUDIT_RESUME="from-scratch") == ""
    assert not mark.exists()


def test_a_model_whose_job_died_as_it_saved_is_refused(runs, tmp_path):  # noqa: F811
    first, second = runs
    dies = """from transformers import modeling_utils as m
m.safe_save_file = lambda *args, write=m.safe_save_file, **how: sys.exit(write(*args, **how))
trainer.model.half().save_pretrained(sys.argv[1] + "-final")"""
    second.script, first.ranks, second.ranks = tmp_path / "heir.py", 1, 1
    second.script.write_text(text := first.script.read_text())
    first.script.write_text(f"{text}\n{dies}")
    error(first, "a")
    assert "was cut short" in error(second, "b", BASE=str(tmp_path / "a-final"))


def test_a_final_models_heir_is_proved_once_the_checkpoint_with_those_weights_is(runs, tmp_path):  # noqa: F811
    first, second = runs
    second.env["BASE"] = str(tmp_path / "a")
    assert error(first, "a") == error(second, "b") == ""

    def prove(job, name):
        target = str(tmp_path / name / "checkpoint-3")
        return error(job, name, REPLAYAUDIT_VERIFY=target, REPLAYAUDIT_HOST="v{rank}")

    assert "which are not proved" in prove(second, "b")
    assert prove(first, "a") == prove(second, "b") == ""
    assert second.service.offer(second.run).endswith("-verified/checkpoint-3")


def test_a_loops_model_that_no_checkpoint_holds_is_usable_and_unproved(runs, tmp_path):  # noqa: F811
    first, second = runs
    first.ranks = 1
    error(first, "a", audited=False)
    step = """audit.gradient(lambda x: model(x, labels=x).loss.backward())(torch.eye(4).long())
    optimizer.step(), optimizer.zero_grad()
model.save_pretrained(sys.argv[1] + "-model")"""
    loop = Job(tmp_path, first.service, tmp_path / "loop.py", ranks=1)
    loop.script.write_text(OWN_LOOP.replace("steps(0)", "steps(1)").replace("pass", step))
    assert error(loop, "c", audited=False, BASE=str(tmp_path / "a")) == ""
    second.env["BASE"], target = str(tmp_path / "c-model"), str(tmp_path / "b/checkpoint-3")
    assert (error(second, "b"), second.service.offer(second.run)) == ("", target)
    order = {"REPLAYAUDIT_VERIFY": target, "REPLAYAUDIT_HOST": "v{rank}"}
    shutil.rmtree(error(second, "b", **order).partition("as given, delete ")[2])
    assert error(second, "b", **order) == ""
