"""What a job leaves in its spools lets the service judge it in any order, however late."""

import contextlib
import time

import pytest
from google.protobuf import json_format

from replayaudit.evidence_pb2 import Feedback
from tests.exact.runs import Run, fault


def traced(run):
    lineages = [each.report.lineage for each in run.evidence if each.HasField("report")]
    return {later.attempt for each in lineages for later in [*each.ancestors, each][1:]}


def answer(run, host="h1", **feedback):
    """Empties the spools, and leaves one host's feedback."""
    for record in run.spools.glob("*/outbox/*.ev"):
        record.unlink()
    (folder := run.spools / host / "runs").mkdir(exist_ok=True)
    text = json_format.MessageToJson(Feedback(**feedback), indent=None)
    (folder / f"{run.evidence[0].run}.json").write_text(text)


def heard(run):
    """By each checkpoint's step, where its lineage stood when it heard of each lift."""
    saved = [e.report.lineage for e in run.evidence if e.report.HasField("checkpoint")]
    return {each.step: [(x.halt, x.at.attempt, x.at.step) for x in each.lifts] for each in saved}


def test_the_reports_of_a_long_outage_list_every_attempt_and_come_again_if_lost(tmp_path):
    errors = fault("activation", ["h2w0"], steps=list(range(1, 71)))
    job = {"workers_per_host": 1, "steps": 70, "checkpoint_every": 70, "rescue": False}
    run = Run(tmp_path, errors, on_named="repair", **job)
    assert traced(run) == set(range(2, 72))
    answer(run, "h0", attempt=71)
    job |= {"steps": 71, "checkpoint_every": 71, "resume": tmp_path / "r" / "attempt-71-step-70"}
    assert traced(Run(tmp_path, on_named="repair", **job)) == set(range(2, 73))


def test_reports_say_when_they_were_written(tmp_path):
    before_s = time.time()
    reports = [each for each in Run(tmp_path, workers_per_host=1).evidence if each.report.hosts]
    assert reports and all(before_s <= each.written_s <= time.time() for each in reports)


@pytest.mark.parametrize("source", ["feedback", "folder"])
def test_every_descendant_says_where_its_job_heard_of_a_lift(tmp_path, source):
    run = Run(tmp_path, workers_per_host=1)
    assert heard(run) == {0: [], 4: [], 8: []}
    answer(run, lifted_halt="halt" * (source == "feedback"))
    if source == "folder":
        (tmp_path / "r" / "lifted-halt").write_text("halt")
    Run(tmp_path, workers_per_host=1, resume=tmp_path / "r" / "attempt-1-step-4")
    run = Run(tmp_path, workers_per_host=1, resume=tmp_path / "r" / "attempt-2-step-8", steps=12)
    assert heard(run) == {8: [("halt", 1, 4)], 12: [("halt", 1, 4)]}


def test_a_running_job_hears_of_a_lift_at_its_next_checkpoint(tmp_path):
    first = Run(tmp_path, workers_per_host=1)
    answer(first, lifted_halt="halt")
    told = first.spools / "h1" / "runs"
    held = told.rename(tmp_path / "held")

    def watch(event):
        if event["kind"] == "checkpoint":
            with contextlib.suppress(FileNotFoundError):  # Another rank was first.
                held.rename(told)

    resume = tmp_path / "r" / "attempt-1-step-4"
    run = Run(tmp_path, workers_per_host=1, resume=resume, steps=16, watch=watch)
    assert heard(run) == {8: [], 12: [("halt", 2, 12)], 16: [("halt", 2, 12)]}


def test_a_case_file_says_that_its_job_is_not_deterministic(tmp_path):
    everyone = [f"h{host}w0" for host in range(4)]
    noise = fault("weight_grad", everyone, steps=list(range(1, 41)), during=["train", "replay"])
    noise |= {"on_recompute": "different", "bits": [20]}
    job = {"workers_per_host": 1, "steps": 40, "checkpoint_every": 40}
    run = Run(tmp_path, noise, on_named="continue", **job)
    assert not run.case_files[0].not_deterministic and run.case_files[-1].not_deterministic


def test_a_moved_run_proves_its_former_token(tmp_path):
    first = Run(tmp_path, workers_per_host=1)
    answer(first)
    moved = (tmp_path / "r").rename(tmp_path / "moved")
    run = Run(tmp_path, workers_per_host=1, folder=str(moved), resume=moved / "attempt-1-step-4")
    told = [each for each in run.evidence if each.launch.origin.run]
    assert told and all(each.former_memberships == [first.evidence[0].membership] for each in told)


def test_each_host_of_an_exact_job_lists_its_chips_and_the_clean_state_it_began_from(tmp_path):
    for resume, proved_attempt in (None, 0), (tmp_path / "r" / "attempt-1-step-4", 1):
        run = Run(tmp_path, workers_per_host=1, resume=resume)
        new = [each for each in run.evidence if each.launch.first_attempt == proved_attempt + 1]
        assert len({each.sender.host for each in new if each.launch.chips}) == 4
        assert {each.launch.proved_attempt for each in new} == {proved_attempt}


def test_an_exact_job_lists_the_chips_that_send_no_report(tmp_path):
    """Another run's suspect may be among them, under a new host name."""
    run = Run(tmp_path, workers_per_host=2)
    assert len({each.sender.host for each in run.evidence if each.launch.chips}) == 4


def test_a_launch_lists_its_chips_after_its_first_unproved_step(tmp_path):
    """It saves nothing there, and the next group may take that step over from memory."""
    run = Run(tmp_path, workers_per_host=1, audit="replay", steps=3, checkpoint_every=3)
    early = [each for each in run.evidence if each.launch.chips and not each.report.checkpoint.path]
    assert len({each.sender.host for each in early}) == 4
