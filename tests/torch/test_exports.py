"""A job that begins from the model that another run saved at its end."""

import shutil

from tests.support.framework_jobs import fault
from tests.torch.test_weights import error, runs  # noqa: F401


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


def test_its_heir_is_proved_once_the_checkpoint_with_those_weights_is(runs, tmp_path):  # noqa: F811
    first, second = runs
    second.env["BASE"] = str(tmp_path / "a")
    assert error(first, "a") == error(second, "b") == ""

    def prove(job, name):
        target = str(tmp_path / name / "checkpoint-3")
        return error(job, name, REPLAYAUDIT_VERIFY=target, REPLAYAUDIT_HOST="v{rank}")

    assert "which are not proved" in prove(second, "b")
    assert prove(first, "a") == prove(second, "b") == ""
    assert second.service.offer(second.run).endswith("-verified/checkpoint-3")
