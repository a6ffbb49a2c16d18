"""What a start does with the cases and convictions that earlier jobs left in its folder."""

import shutil
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

from replayaudit import Chip, Claim, PeerLostError, RunFolder, Settings
from replayaudit.evidence_pb2 import Feedback, Lineage
from replayaudit.exact import Audit
from replayaudit.exact.world import ExactWorld
from replayaudit.group import admission, rendezvous
from replayaudit.record import marks
from replayaudit.record.spool import Spool
from replayaudit.standin.worker import FINISHED, STOPPED
from tests.exact.own_trainer import Trainer, train
from tests.exact.runs import Run, fault
from tests.exact.test_audit import cut_short
from tests.library.test_exchange import on_all


def serve(monkeypatch: pytest.MonkeyPatch, answer: dict[str, Any]) -> None:
    """Gives the job a service with this list of machines."""
    monkeypatch.setattr(admission, "shared_service", lambda *_: "service:1")
    monkeypatch.setattr(admission, "_ask", lambda _: answer)


def repaired(folder: Path) -> dict[str, Any]:
    run = RunFolder(folder)
    (serial,) = run.convicted() | {claim.chip.serial for claim in run.open_claims()}
    verdict = {"id": "v", "host": "h2", "serial": serial, "repaired": True}
    verdict["run_full_name"] = run.full_name()
    machine = {"state": "repaired", "verdicts": [verdict], "suspicions": []}
    return {"stale": False, "machines": [machine]}


def test_settling_a_case_is_no_start_of_training(tmp_path: Path) -> None:
    cut_short(tmp_path, "activation")
    newest = (tmp_path / "r/launches/newest").read_text()
    assert Run(tmp_path, settle=True, fleet="spares").convicted == {"h2w1"}
    assert (tmp_path / "r/launches/newest").read_text() == newest


def test_too_few_hosts_leave_a_case_to_a_later_job(tmp_path: Path) -> None:
    cut_short(tmp_path, "activation")
    alone = Run(tmp_path, settle=True, hosts=1, workers_per_host=8)
    assert alone.record.of("settled")[0]["still_open"] == ["h2w1"]
    assert Run(tmp_path, settle=True, hosts=2, workers_per_host=4).convicted == {"h2w1"}


def test_a_job_does_not_train_on_a_chip_that_its_reopened_case_convicts(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cut_short(tmp_path, "activation")
    serve(monkeypatch, {})
    run = Run(tmp_path, resume=tmp_path / "r/attempt-1-step-4")
    assert run.record.codes == {STOPPED} and not run.record.of("step")


def test_a_case_from_before_a_repair_does_not_bar_the_chip(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cut_short(tmp_path, "activation")
    serve(monkeypatch, repaired(tmp_path / "r"))
    run = Run(tmp_path, resume=tmp_path / "r/attempt-1-step-4")
    assert run.record.codes == {FINISHED} and not RunFolder(tmp_path / "r").convicted()


def test_a_moved_run_does_not_hear_a_case_from_before_a_repair(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """To the service it is a new run, whose case would name the repaired chip again."""
    cut_short(tmp_path / "old", "activation")
    serve(monkeypatch, repaired(tmp_path / "old/r"))
    monkeypatch.setattr(marks, "_listed", lambda *_: [])
    (tmp_path / "old/r").rename(tmp_path / "r")
    run = Run(tmp_path, resume=tmp_path / "r/attempt-1-step-4")
    assert run.record.codes == {FINISHED}
    assert not run.case_files and not run.record.of("replay_started")


def test_only_a_repair_clears_a_chip_that_the_run_has_convicted(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert Run(tmp_path, fault("activation")).convicted == {"h2w1"}
    for answer, code in ({"stale": False}, STOPPED), (repaired(tmp_path / "r"), FINISHED):
        serve(monkeypatch, answer)
        assert Run(tmp_path, resume=tmp_path / "r/attempt-1-step-4").record.codes == {code}


def test_another_runs_repair_clears_only_an_earlier_conviction(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert Run(tmp_path, fault("activation")).convicted == {"h2w1"}
    for year, code in (2020, STOPPED), (2200, FINISHED):
        [machine] = (answer := repaired(tmp_path / "r"))["machines"]
        machine["verdicts"][0]["run_full_name"] = "another"
        machine["repairs"] = [{"verdicts": ["v"], "time": f"{year}-01-01T00:00:00.123456789Z"}]
        serve(monkeypatch, answer)
        assert Run(tmp_path, resume=tmp_path / "r/attempt-1-step-4").record.codes == {code}


def test_under_tls_a_runs_own_verdict_is_repaired_under_any_host_name(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert Run(tmp_path, fault("activation")).convicted == {"h2w1"}
    monkeypatch.setenv("REPLAYAUDIT_CREDENTIAL", str(tmp_path))
    for whose, code in ({"run_full_name": "another"}, STOPPED), ({}, FINISHED):
        answer = repaired(tmp_path / "r")
        answer["machines"][0]["verdicts"][0].update(whose, host="its former host")
        serve(monkeypatch, answer)
        assert Run(tmp_path, resume=tmp_path / "r/attempt-1-step-4").record.codes == {code}


def news_in(*feedback: Feedback) -> list[list[str]]:
    """What attempt 2 makes of each, if it began while its host still had a repaired chip listed."""
    world: Any = SimpleNamespace(
        old_feedback={"chip"},
        first_attempt=2,
        trains_on=(),
        roster=SimpleNamespace(rank_of={"chip": 0}, chips=[]),
        spool=SimpleNamespace(feedback=iter(feedback).__next__),
    )
    return [admission.news_of_named(world) for _ in feedback]


def test_a_repaired_chip_that_is_named_again_is_news() -> None:
    named, cleared, damaged = Feedback(attempt=1, named=["chip"]), Feedback(attempt=1), Feedback()
    assert news_in(damaged, named, cleared, named) == [[], [], [], ["chip"]]


def test_a_second_naming_is_news_though_no_heartbeat_saw_the_repair() -> None:
    before, since = (Feedback(attempt=attempt, named=["chip"]) for attempt in (1, 2))
    assert news_in(before, since) == [[], ["chip"]]


def test_no_run_goes_on_from_anothers_attempt_whose_number_it_has_used(tmp_path: Path) -> None:
    Run(tmp_path, workers_per_host=1, steps=4)
    heir, path = RunFolder(tmp_path / "heir"), tmp_path / "r/attempt-1-step-4"
    shutil.copy(tmp_path / "r/key", heir.path)
    heir.identify("heir")
    assert not heir.take_in(path)
    heir.new_attempt()
    assert "Go on in a new folder" in heir.take_in(path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a plain restart")
def test_a_job_without_a_service_reuses_no_attempt_of_a_rolled_back_folder(tmp_path: Path) -> None:
    folder = RunFolder(tmp_path)
    folder.note_launch(first := folder.new_attempt(), ["chip"])
    lost = folder.new_attempt(confirmed=True)  # on other hosts
    (tmp_path / "attempts" / str(lost)).unlink()
    spool = Spool(tmp_path / "spool", "run", Chip(), service="")
    world: Any = SimpleNamespace(
        folder=RunFolder(tmp_path), spool=spool, lineage=Lineage(attempt=first), data_order=""
    )
    assert rendezvous.reserve_attempt(world, on_hosts=first) > lost


def die(line: dict[str, Any]) -> None:
    if line["kind"] == "replayed":
        raise PeerLostError("as if the job had been killed")


def test_a_vote_that_an_earlier_release_left_open_is_reopened(tmp_path: Path) -> None:
    with pytest.MonkeyPatch.context() as patch:
        work = ExactWorld.update_work
        patch.setattr(ExactWorld, "update_work", lambda it, total: work(it, total, settings=False))
        Run(tmp_path, fault("optimizer_state"), on_worker_loss="resume_recommended", watch=die)
    assert Run(tmp_path, settle=True, fleet="spares").convicted == {"h2w1"}


def test_a_job_with_another_optimizer_reopens_no_vote(tmp_path: Path) -> None:
    job: dict[str, Any] = {"hosts": 2, "workers_per_host": 1, "audit": "replay", "replay_share": 1}
    wrong = fault("optimizer_state", ["h0w0"], steps=[5])
    Run(tmp_path, wrong, on_worker_loss="resume_recommended", watch=die, features=[], **job)
    assert [claim.chip.name for claim in RunFolder(tmp_path / "r").open_claims()] == ["h1w0"]
    assert not Run(tmp_path, settle=True, features=["momentum"], **job).case_files
    assert Run(tmp_path, settle=True, features=[], **job).case_files


def test_a_replaced_worker_needs_no_checkpoint_that_retention_has_deleted(tmp_path: Path) -> None:
    first = tmp_path / "r/attempt-1-step-8"
    train(tmp_path, {}, checkpoint_every=4)

    def audit_of(rank: int) -> Audit:
        settings = Settings(run="r", folder=first.parent, spool=tmp_path / "s", checkpoint_every=1)
        chip = Chip(host=f"h{rank}", name=f"h{rank}", serial=f"h{rank}")
        return Audit(Trainer(Claim.passed, (), 2), chip, settings, first)

    def work(group: Any) -> int:
        (audit := audit_of(group.rank)).join(group)
        audit.step()
        group.gather(b"")
        if group.rank == 2:
            shutil.rmtree(first)
            audit.leave()
            audit = audit_of(2)
        audit.join(group)
        audit.finish()
        return audit.lineage.step

    assert on_all(3, work) == [9] * 3
    with pytest.raises(ValueError, match="it is gone"):
        on_all(3, work)
