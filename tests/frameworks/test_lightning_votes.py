"""Lightning computes the gradient inside the optimizer's `step`. Replicas still vote on that."""

from tests.support.framework_jobs import EXAMPLES, Job, fault


def test_replicas_outvote_a_chip_that_repeats_a_wrong_update_after_a_closure(tmp_path, service):
    job = Job(tmp_path, service, EXAMPLES / "lightning_fit.py")
    wrong = fault(5, output="any", buffer="addcdiv", bits=[3], on_recompute="identical")
    for ending in job.train(job.root / "out", faults=[wrong], REPLAYAUDIT_REPLAY_SHARE="1e-9"):
        assert ending.error.startswith("StoppedError")
    assert job.named == [("h1/cpu1", 5)]
