"""What a job leaves in its spools lets the service judge it in any order, however late."""

import time

from tests.exact.runs import Run, fault


def test_the_reports_of_a_long_outage_list_every_attempt(tmp_path):
    errors = fault("activation", ["h2w0"], steps=list(range(1, 71)))
    job = {"workers_per_host": 1, "steps": 70, "checkpoint_every": 70, "rescue": False}
    run = Run(tmp_path, errors, on_named="repair", **job)
    lineages = [each.report.lineage for each in run.evidence if each.HasField("report")]
    traced = {later.attempt for each in lineages for later in [*each.ancestors, each][1:]}
    assert traced == set(range(2, 72))


def test_reports_say_when_their_steps_were_trained(tmp_path):
    before_s = time.time()
    reports = [each for each in Run(tmp_path, workers_per_host=1).evidence if each.report.hosts]
    assert reports
    assert all(before_s <= each.began_s <= each.written_s <= time.time() for each in reports)
    again = Run(tmp_path, workers_per_host=1, resume=tmp_path / "r" / "attempt-1-step-4")
    last = again.evidence[-1]
    assert (last.resumed_from.attempt, last.resumed_from.step) == (1, 4)
    assert 0 < last.resumed_began_s < last.began_s


def test_a_case_file_says_that_its_job_is_not_deterministic(tmp_path):
    everyone = [f"h{host}w0" for host in range(4)]
    noise = fault("weight_grad", everyone, steps=list(range(1, 41)), during=["train", "replay"])
    noise |= {"on_recompute": "different", "bits": [20]}
    job = {"workers_per_host": 1, "steps": 40, "checkpoint_every": 40}
    run = Run(tmp_path, noise, on_named="continue", **job)
    assert not run.case_files[0].not_deterministic and run.case_files[-1].not_deterministic
