"""Two cases of bench/recovery/campaign.py, in which the error comes before the first checkpoint."""

import pytest

from bench.recovery import campaign


@pytest.mark.parametrize(("job", "log"), [("trainer", False), ("loop", True)])
def test_a_job_with_one_spare_begins_again_and_ends_on_the_right_weights(
    tmp_path, service, job, log
):
    case = {"job": job, "log": log, "spares": 1, "first_error": 2, "breaks": 7}
    case |= {"target": ("silu_backward", 1), "bit": 22, "env": {"REPLAYAUDIT_REPLAY_SHARE": "0"}}
    right = campaign.fault_free(job, tmp_path)
    outcome = campaign.play(case, tmp_path / "case", service.address, right)
    said = (tmp_path / "case/job.log").read_text()
    assert not outcome["problem"] and outcome["unseen"], said
    assert "beginning again at step 0" in said and ("It ERRED at step 2" in said) == log
