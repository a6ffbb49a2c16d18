"""Where a job begins: at step 0 only in a folder without checkpoints, and never on a stale word."""

import itertools
import json
import pickle
import shutil
import sys
from copy import deepcopy
from functools import cache, partial
from importlib import import_module
from pathlib import Path
from types import SimpleNamespace

import pytest
import torch
from torch import nn
from torch.nn.parallel import DistributedDataParallel

from replayaudit.evidence_pb2 import Chip, Grade, Lineage, Point, Report, Work
from replayaudit.record import checkpoint
from replayaudit.record.folder import RunFolder
from replayaudit.record.marks import taints
from replayaudit.record.spool import Spool
from replayaudit.replay.doubts import doubts_about
from replayaudit.standin.torch_injector import TorchInjector
from replayaudit.torch import Audit, FrameworkAudit, SetupError, StoppedError
from replayaudit.torch.restart import asking
from tests.support.framework_jobs import EXAMPLES, Job, edited, fault
from tests.support.ranks import on_ranks, start_rank
from tests.support.service import DOUBTFUL, spooled
from tests.torch.small_jobs import NOW, mlp, run


@pytest.fixture
def job(tmp_path, service):
    """It saves after every second step."""
    return Job(tmp_path, service, Path(__file__).with_name("own_framework.py"), ranks=1)


def begins_at(job, *args, **env):
    """The step that the job resumed after, or why it was refused."""
    [ending] = job.train(job.root / "out", *args, **env)
    return ending.error or json.loads((job.root / "out" / "end.json").read_text())["first"]


def test_an_empty_variable_is_no_order_to_start_again(job):
    assert begins_at(job, 2, REPLAYAUDIT_RESUME="") == 0
    assert "is empty, but the run has checkpoints" in begins_at(job, 2, REPLAYAUDIT_RESUME="")
    assert begins_at(job, 1, REPLAYAUDIT_RESUME="from-scratch") == 0


def test_a_supervised_job_asks_again_whenever_its_workers_start(job):
    def supervised(offer, **env):
        return begins_at(job, 5, REPLAYAUDIT_RESUME=offer, REPLAYAUDIT_OFFERED=offer, **env)

    assert supervised("") == 0
    assert supervised("") == 4
    assert supervised(str(job.root / "out" / "step-2")) == 4
    assert "only screened" in supervised("", REPLAYAUDIT_ACCEPT="clean")


def test_a_supervisors_own_grade_holds_only_until_the_job_has_saved(job):
    offer = {"REPLAYAUDIT_RESUME": "", "REPLAYAUDIT_OFFERED": "", "REPLAYAUDIT_ACCEPT": "clean"}
    assert begins_at(job, 3) == 0
    assert "only screened" in begins_at(job, 3, REPLAYAUDIT_OFFERED_LATER=f"{2**32}:best", **offer)
    assert begins_at(job, 3, REPLAYAUDIT_OFFERED_LATER="0:best", **offer) == 2


def test_a_run_that_began_from_a_checkpoint_does_not_go_back_to_step_0(job, tmp_path):
    begins_at(job, 2)
    (new := tmp_path / "new").mkdir()
    other = Job(new, job.service, job.script, ranks=1)
    assert begins_at(other, 3, REPLAYAUDIT_RESUME=str(job.root / "out" / "step-2")) == 2
    assert begins_at(other, 3) == 2


def answer_with(command):
    asking.find_command = lambda: str(command)


def test_a_stale_answer_is_not_taken(job):
    begins_at(job, 4)
    command = job.root / "cut-off"
    command.write_text(f"#!/bin/sh\necho {job.root}/out/step-2; echo out of date >&2; exit 5\n")
    command.chmod(0o755)
    job.prepare = partial(answer_with, command)
    assert begins_at(job, 5) == 4  # where an unbroken job would be
    RunFolder(job.root / "out/replayaudit").note_withdrawn(Point(attempt=1, step=3), 1)
    assert "out of date" in begins_at(job, 5)


def fail_a_sample(folder, passed, failed):
    """Does all that a job does about it, except to tell the service."""
    lineage = Lineage(grade=Grade.screened, last_passed_sample=Point(attempt=1, step=passed))
    alone = SimpleNamespace(all_reduce=lambda mine: mine)
    world = SimpleNamespace(rank=0, folder=RunFolder(folder), lineage=lineage, side_channel=alone)
    chip = Chip(host="h0", name="h0/cpu0", serial="h0/cpu0")
    doubts_about(world, Work(attempt=1, step=failed), [chip], by_sample=True)


def ask_for(path, newest=False):
    choose = FrameworkAudit.resume_point
    FrameworkAudit.resume_point = lambda audit: choose(audit, path, newest)


def test_a_restart_does_not_outrun_the_evidence_even_if_the_script_names_a_path(job):
    begins_at(job, 7)
    fail_a_sample(job.root / "out" / "replayaudit", passed=3, failed=7)
    assert begins_at(job, 3) == 2
    job.prepare = partial(ask_for, job.root / "out" / "step-6")
    assert "step-6 is withdrawn" in begins_at(job, 3)
    job.prepare = partial(ask_for, job.root / "out" / "step-6", None)  # the newest, by its lineage
    assert begins_at(job, 3) == 2
    job.prepare = partial(ask_for, job.root / "out" / "step-4")
    assert "step-4 is withdrawn" in begins_at(job, 5)
    job.prepare = partial(ask_for, job.root / "out" / "step-2")
    assert begins_at(job, 3) == 2


def test_a_restart_does_not_go_on_from_a_faulty_chips_steps_unless_that_is_accepted(job):
    begins_at(job, 7)
    RunFolder(job.root / "out" / "replayaudit").note_doubtful(1, 1)
    refusal = begins_at(job, 7)
    assert "DOUBTFUL" in refusal and "No proof can pass" in refusal  # It has one device.
    job.prepare = partial(ask_for, job.root / "out" / "step-4")
    assert "step-4 is doubtful" in begins_at(job, 8)
    assert begins_at(job, 8, **DOUBTFUL) == 4
    job.prepare = None
    assert "step 8 of attempt 2" in begins_at(job, 9)  # which has kept the mark


def test_a_dissent_that_is_still_in_its_proofs_folder_withdraws(tmp_path):
    """`verify` was killed before it could pass the note on."""
    (note := tmp_path / "attempt-1-step-6-verified" / "dissent").parent.mkdir()
    note.write_text("1-2-1-at-1-3")
    folder = RunFolder(tmp_path)
    assert folder.is_withdrawn((1, 4)) and not folder.is_withdrawn((1, 2))
    folder.forget_dissents(Lineage(attempt=1, step=4))
    assert not folder.is_withdrawn((1, 4))


def test_a_trainer_takes_no_other_models_weights_and_does_not_train_over_them(tmp_path, service):
    second = "Trainer(LlamaForCausalLM(config), arguments, train_dataset=texts).train()"
    edits = {"max_steps=STEPS": "max_steps=3", "trainer.save_model()": second}
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits), ranks=1)
    assert "its next model would be replaced" in job.train(tmp_path / "out")[0].error

    shutil.rmtree(tmp_path / "out" / "replayaudit")
    assert "would begin at step 0, but its folder holds" in job.train(tmp_path / "out")[0].error


def test_a_run_that_has_saved_nothing_does_not_train_over_unaudited_checkpoints(tmp_path, service):
    edits = {"max_steps=STEPS": "max_steps=3"}
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits), ranks=1)
    (folder := tmp_path / "out" / "replayaudit").mkdir(parents=True)
    RunFolder(folder).new_attempt()  # as a job leaves it that is killed before its first save
    job.train(tmp_path / "out", audited=False)
    assert "would begin at step 0, but its folder holds" in job.train(tmp_path / "out")[0].error


def test_what_lies_under_the_name_of_a_failed_save_is_not_overwritten(tmp_path, service):
    edits = {"max_steps=STEPS": "max_steps=3"}
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits), ranks=1)
    (notes := tmp_path / "out" / "replayaudit" / "failed-saves").mkdir(parents=True)
    RunFolder(notes.parent).new_attempt()
    (notes / "attempt-1-step-3").write_text(str(tmp_path / "out" / "checkpoint-3"))
    job.train(tmp_path / "out", audited=False)
    (tmp_path / "out" / "checkpoint-3" / "mark").touch()
    job.train(tmp_path / "out")
    (mark,) = (tmp_path / "out").rglob("mark")
    assert mark.with_name("model.safetensors").exists()
    assert not mark.with_name(checkpoint.MANIFEST).exists()


def test_the_older_checkpoints_beside_a_failed_save_are_not_overwritten(tmp_path, service):
    edits = {"max_steps=STEPS": "max_steps=3", "save_steps=3": "save_steps=1"}
    edits["save_total_limit=1"] = "save_total_limit=None"
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits), ranks=1)
    (notes := tmp_path / "out" / "replayaudit" / "failed-saves").mkdir(parents=True)
    RunFolder(notes.parent).new_attempt()
    (notes / "attempt-1-step-3").write_text(str(tmp_path / "out" / "checkpoint-3"))
    job.train(tmp_path / "out", audited=False)
    assert "would begin at step 0, but its folder holds" in job.train(tmp_path / "out")[0].error


def test_the_spool_of_a_standing_agent_is_used_as_it_is(job):
    (spool := job.root / "standing").mkdir()
    (spool / "agent.lock").touch()
    assert begins_at(job, 2, REPLAYAUDIT_SPOOL=str(spool), REPLAYAUDIT_SERVICE="") == 0
    assert any(each.report.HasField("checkpoint") for each in spooled(job.root, "standing"))


def test_a_job_whose_first_save_was_cut_short_begins_again(job):
    job.prepare = cut_the_save_short
    assert begins_at(job, 3).startswith("SetupError: the disk is full")
    job.prepare = None
    assert begins_at(job, 3) == 0


def cut_the_save_short():
    def save(*_, **__):
        raise SetupError("the disk is full")

    torch.distributed.checkpoint.async_save = save


def die(owner, name, call):
    """Ends the job in one of the audit's own calls, with no chance to tidy up."""
    function, calls = getattr(import_module(owner), name), itertools.count(1)

    def dying(*args):
        return sys.exit(0) if next(calls) == call else function(*args)

    setattr(import_module(owner), name, dying)


@pytest.mark.parametrize(
    ("where", "first"),
    [
        (("replayaudit.torch.checkpoint.foreign", "hash_all", 1), 0),
        (("replayaudit.group.reporting", "report_checkpoint", 1), 0),
        (("replayaudit.torch.checkpoint.failures", "note_failed", 2), 2),
    ],
    ids=["in the read-back", "before the report", "after the report"],
)
def test_a_kill_as_the_first_checkpoint_is_certified_costs_only_time(job, where, first):
    job.prepare = partial(die, *where)
    job.train(job.root / "out", 2)
    job.prepare = None
    assert begins_at(job, 3) == first
    assert begins_at(job, 3) == 2


def test_a_trainer_that_is_killed_before_it_reports_its_first_checkpoint(tmp_path, service):
    script = edited(EXAMPLES / "trainer.py", tmp_path, {"max_steps=STEPS": "max_steps=3"})
    kill = partial(die, "replayaudit.group.reporting", "report_checkpoint", 1)
    (job := Job(tmp_path, service, script, kill, ranks=1)).train(tmp_path / "out")
    job.prepare = None
    assert job.train(tmp_path / "out")[0].error == ""
    assert job.grades == {"checkpoint-3": "screened"}


def test_a_tainted_checkpoint_does_not_hide_older_training(tmp_path, service):
    edits = {"max_steps=STEPS": "max_steps=3", "save_total_limit=1": "save_total_limit=None"}
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits), ranks=1)
    spoils = [fault(2, "h0", output="weight_grad")]
    job.train(tmp_path / "out", faults=spoils, REPLAYAUDIT_ON_ERROR="continue")
    assert job.grades["checkpoint-3"] == "tainted"
    for each in tmp_path.glob("out/replayaudit/trails/*-step-1"):  # the rescue
        shutil.rmtree(each)
    (tmp_path / "out/checkpoint-1" / checkpoint.MANIFEST).unlink()  # as if other training wrote it
    assert "would begin at step 0, but its folder holds" in job.train(tmp_path / "out")[0].error


def test_a_script_that_asks_for_a_failed_save_does_not_train_over_it(job):
    job.prepare = cut_the_save_short
    begins_at(job, 3)
    (failed := job.root / "out" / "step-2").mkdir()
    (failed / ".metadata").write_text("other training")
    job.prepare = partial(ask_for, failed, newest=True)
    assert begins_at(job, 3) == 0
    assert b"other training" in [each.read_bytes() for each in job.root.rglob(".metadata")]


def dissent(job, folder, step):
    """Has the service withdraw the checkpoints from a step on, and leaves no note of that."""
    chip = Chip(host="v0", name="v0/cpu0", serial="v0/cpu0")
    run, membership = RunFolder(folder).identify(job.run)
    spool = Spool(job.root / "spools" / "v0", run, chip, "", membership)
    at = Point(attempt=1, step=step)
    lineage = Lineage(attempt=1, step=step, state="0", grade=Grade.screened)
    spool.report(Report(lineage=lineage, hosts=1, chips=1, dissent=at))
    job.service.catch_up(job.root / "spools")


@pytest.mark.parametrize("known_to", ["the service", "the folder"])
def test_a_new_run_does_not_lose_the_mark_on_another_runs_checkpoint(job, tmp_path, known_to):
    begins_at(job, 4)
    if known_to == "the service":
        dissent(job, job.root / "out" / "replayaudit", 3)
    else:
        fail_a_sample(job.root / "out" / "replayaudit", passed=2, failed=5)
    (new := tmp_path / "new").mkdir()
    other = Job(new, job.service, job.script, ranks=1)
    other.env["REPLAYAUDIT_RESUME"] = str(job.root / "out" / "step-4")
    assert "does not trust it" in begins_at(other, 6)
    assert begins_at(other, 6, REPLAYAUDIT_ACCEPT_DOUBTFUL="1") == 4
    assert other.grades == {"step-6": "tainted"}


def test_a_new_run_is_tainted_by_a_checkpoint_that_only_its_folder_says_is_doubtful(
    job, monkeypatch
):
    begins_at(job, 2)
    RunFolder(job.root / "out" / "replayaudit").note_doubtful(1, 1)
    monkeypatch.setattr("replayaudit.record.marks.find_command", lambda: "false")
    new = RunFolder(job.root / "new")
    assert taints(job.root / "out" / "step-2", new, job.service.address, accepts=True)


@pytest.mark.parametrize("kind", ["doubtful", "withdrawn"])
def test_a_new_run_is_tainted_by_a_note_about_an_earlier_attempt_of_its_origin(job, kind):
    """The new run has another service, or none."""
    assert (begins_at(job, 2), begins_at(job, 4)) == (0, 2)
    (notes := job.root / "out" / "replayaudit" / kind).mkdir()
    (notes / "1-0-1").touch()
    assert taints(job.root / "out" / "step-4", RunFolder(job.root / "new"), "", accepts=True)


def test_a_new_run_gets_a_mark_that_its_origin_got_after_it_had_begun(job, tmp_path):
    (new := tmp_path / "new").mkdir()
    other = Job(new, job.service, job.script, ranks=1)
    origin = str(job.root / "out" / "step-4")
    assert (begins_at(job, 4), begins_at(other, 6, REPLAYAUDIT_RESUME=origin)) == (0, 4)
    assert begins_at(other, 8) == 6
    dissent(job, job.root / "out" / "replayaudit", 3)
    offer = job.service.resume(other.run)
    assert not offer.stdout and "no longer trusts" in offer.stderr
    assert begins_at(other, 9, **DOUBTFUL) == 8


def test_a_new_run_does_not_lose_its_origins_mark_if_its_service_is_silent(job, tmp_path):
    begins_at(job, 4)
    dissent(job, job.root / "out" / "replayaudit", 3)
    (new := tmp_path / "new").mkdir()
    other = Job(new, job.service, job.script, silence_the_service, ranks=1)
    other.env["REPLAYAUDIT_RESUME"] = str(job.root / "out" / "step-4")
    assert "cannot tell" in begins_at(other, 6)
    assert begins_at(other, 6, **DOUBTFUL) == 4
    assert other.grades == {"step-6": "tainted"}


def silence_the_service():
    import_module("replayaudit.record.marks").find_command = lambda: "false"


def test_a_moved_run_does_not_lose_the_mark_on_its_checkpoint(job):
    begins_at(job, 4)
    dissent(job, job.root / "out" / "replayaudit", 3)
    (moved := job.root / "moved").mkdir()
    (job.root / "out").rename(moved / "out")
    job.root = moved
    assert "does not trust it" in begins_at(job, 5, REPLAYAUDIT_RESUME=str(moved / "out/step-4"))
    assert begins_at(job, 5, REPLAYAUDIT_RESUME=str(moved / "out/step-2")) == 2


def begin_from_a_withdrawn_checkpoint(rank, coordinator, root):
    start_rank(rank, coordinator, root, ranks=1)
    train_with_kept_gradients(rank, root / "old", 3, False, None)
    RunFolder(root / "old").note_withdrawn(Point(attempt=1, step=1), 1)
    with pytest.raises(SetupError, match="does not trust it"):
        train_with_kept_gradients(rank, root / "new", 4, False, root / "old/attempt-1-step-3")


def test_a_loop_of_ones_own_does_not_lose_the_mark_on_a_withdrawn_checkpoint(tmp_path):
    on_ranks(1, begin_from_a_withdrawn_checkpoint, tmp_path)


def test_a_failed_second_copy_does_not_hide_the_only_checkpoint(job):
    job.prepare = partial(cut_a_second_copy_short, job.root / "out" / "last")
    assert begins_at(job, 2).startswith("SetupError: the disk is full")
    job.prepare = None
    assert begins_at(job, 3) == 2


def cut_a_second_copy_short(path):
    def finish(audit):
        audit._certify(wait=True)
        with audit.saving(path):
            raise SetupError("the disk is full")

    FrameworkAudit.finish = finish


def train_with_kept_gradients(rank, folder, steps, marks, resume, **ddp):
    torch.manual_seed(0)
    layers = nn.Sequential(nn.Linear(16, 32), nn.Tanh(), nn.Linear(32, 16))
    model = DistributedDataParallel(layers, **ddp)
    optimizer = torch.optim.AdamW(model.parameters(), 1e-2)
    audit = Audit(model, optimizer, run="r", folder=folder, checkpoint_every=3, resume=resume)

    def work(batch):
        model(batch).square().mean().backward()

    for step in audit.steps(steps):
        batch = torch.randn(8, 16, generator=torch.Generator().manual_seed(100 * step + rank))
        if marks:
            audit.begin_gradient(batch)
            work(batch)
            audit.end_gradient()
        else:
            audit.gradient(work)(batch)
        optimizer.step()
        optimizer.zero_grad(set_to_none=False)
    return [each.tolist() for each in model.parameters()]


def go_on_from_other_folders(rank, coordinator, root):
    start_rank(rank, coordinator, root)

    def train(folder, source=""):
        resume = root / source / "attempt-1-step-3" if source else None
        try:
            train_with_kept_gradients(rank, root / folder, 6 if source else 3, False, resume)
        except SetupError as error:
            return "Go on in a new folder" in str(error) and "refused"
        return "trained"

    train("a")
    train("b")
    return [train("b", "a"), train("new", "a"), train("new", "a"), train("new", "b")]


def test_another_folders_checkpoint_is_not_taken_for_one_of_earlier_training_here(tmp_path):
    """Both have an attempt 1. Retention would delete this folder's, as the job's own past."""
    ends = on_ranks(3, go_on_from_other_folders, tmp_path)
    assert ends == [["refused", "trained", "trained", "refused"]] * 3


def test_another_folders_checkpoint_is_known_without_a_key_in_its_manifest(tmp_path):
    """An earlier release wrote it."""
    folders = [RunFolder(tmp_path / name) for name in "ab"]
    for folder in folders:
        folder.key()
        (path := folder.checkpoint_path(folder.new_attempt(), 3)).mkdir()
        (path / "manifest.json").write_bytes(checkpoint.manifest_text(Lineage(attempt=1, step=3)))
    assert "Go on in a new folder" in folders[0].take_in(path)
    assert not folders[1].take_in(path)


def restarts_that_differ(rank, coordinator, root):
    start_rank(rank, coordinator, root)
    views, unused = {"gradient_as_bucket_view": True}, {"find_unused_parameters": True}
    differ = []
    for marks in False, True:
        for number, ddp in enumerate([{}, views, views | unused]):
            train = partial(train_with_kept_gradients, rank, root / f"{marks}{number}", 5, marks)
            unbroken = train(None, **ddp)
            if train(root / f"{marks}{number}" / "attempt-1-step-3", **ddp) != unbroken:
                differ.append((marks, ddp))
    return differ


def test_a_restart_has_the_same_bits_if_gradients_are_zeroed_in_place(tmp_path):
    assert on_ranks(3, restarts_that_differ, tmp_path) == [[]] * 3


def restart_after_a_draw(rank, coordinator, root):
    start_rank(rank, coordinator, root, ranks=1)

    def train(folder, resume):
        torch.manual_seed(0)
        model = nn.Sequential(nn.Linear(8, 8), nn.Dropout())
        optimizer = torch.optim.SGD(model.parameters())
        how = {"run": "r", "folder": root / folder, "checkpoint_every": 2, "resume": resume}
        audit = Audit(model, optimizer, **how)
        batches = iter(torch.utils.data.DataLoader(torch.ones(4, 8)))  # This draws a seed.
        for _ in audit.steps(4):
            audit.gradient(lambda batch: model(batch).sum().backward())(next(batches))
            optimizer.step()
            optimizer.zero_grad()
        return model[0].weight.tolist()

    return train("run", None), train("run", root / "run" / "attempt-1-step-2")


def test_what_a_script_draws_before_its_loop_changes_no_restart(tmp_path):
    [(unbroken, restarted)] = on_ranks(1, restart_after_a_draw, tmp_path)
    assert restarted == unbroken


def change_the_optimizer(rank, coordinator, root, adds_a_group):
    start_rank(rank, coordinator, root, ranks=1)

    def train(resume):
        torch.manual_seed(0)
        model = nn.Sequential(nn.Linear(8, 8).requires_grad_(False), nn.Linear(8, 8))
        optimizer = torch.optim.AdamW(model[1].parameters())
        how = {"run": "r", "folder": root / "run", "checkpoint_every": 2, "resume": resume}
        audit = Audit(model, optimizer, **how)
        for step in audit.steps(4):
            if step == 1 and adds_a_group:
                optimizer.add_param_group({"params": model[0].requires_grad_().parameters()})
            elif step == 1:
                optimizer = torch.optim.AdamW(model.parameters())
            audit.gradient(lambda batch: model(batch).sum().backward())(torch.ones(2, 8))
            optimizer.step()
            optimizer.zero_grad()
        return [each.tolist() for each in model.parameters()]

    try:
        return train(None) == train(root / "run" / "attempt-1-step-2")
    except SetupError as error:
        return str(error)


def fail_as_the_phase_changes(rank, coordinator, root, way, resume):
    start_rank(rank, coordinator, root, host="new{rank}" if resume else "h{rank}")
    torch.manual_seed(0)
    base = nn.Sequential(nn.Linear(32, 32), nn.Dropout())
    net = nn.Sequential(base, head := nn.Linear(32, 32))
    model = DistributedDataParallel(net, find_unused_parameters=True)
    base.requires_grad_(False).eval()
    optimizer = torch.optim.AdamW((head if way == "a group" else net).parameters())
    chip = TorchInjector(root / "faults.json", f"h{rank}").working
    how = {"resume": resume, "inner_mode": chip, "accept_doubtful": True}
    audit = Audit(model, optimizer, run="r", folder=root / "run", **how)
    if resume:
        groups = len(optimizer.param_groups)
        return next(audit.steps(4)), groups, base[0].weight.requires_grad, base.training
    with pytest.raises(StoppedError):
        for step in audit.steps(4):
            if step == 2:
                base.requires_grad_().train()
            if step == 2 and way == "a group":
                optimizer.add_param_group({"params": base.parameters()})
            audit.gradient(lambda x: model(x).square().sum().backward())(torch.randn(8, 32))
            optimizer.step()
            optimizer.zero_grad()
    return None


@pytest.mark.parametrize("way", ["a group", "unfreezing"])
def test_a_rescue_has_nothing_of_the_phase_that_the_failed_step_began(tmp_path, way):
    (tmp_path / "faults.json").write_text(json.dumps({"corruptions": [fault(3)]}))
    on_ranks(3, fail_as_the_phase_changes, tmp_path, way, None)
    rescue = tmp_path / "run" / "attempt-1-step-2"
    restarted = on_ranks(3, fail_as_the_phase_changes, tmp_path, way, rescue)
    assert restarted == [(2, 1, False, False)] * 3


def test_a_group_that_was_added_is_there_after_a_restart(tmp_path):
    assert on_ranks(1, change_the_optimizer, tmp_path, True) == [True]


def test_an_optimizer_that_takes_the_audited_ones_place_is_refused(tmp_path):
    [error] = on_ranks(1, change_the_optimizer, tmp_path, False)
    assert "the audit was not given" in str(error)


def restart_in_a_second_phase(rank, coordinator, root, way):
    start_rank(rank, coordinator, root, ranks=1)

    def train(resume):
        torch.manual_seed(0)
        base = nn.Sequential(nn.Linear(8, 8), nn.Dropout()).requires_grad_(False).eval()
        model, second = nn.Sequential(base, head := nn.Linear(8, 8)), None
        first = {"its own switch": model.parameters(), "named": head.named_parameters()}
        first["frozen again"] = model.parameters()
        optimizer = torch.optim.AdamW(first.get(way, head.parameters()))
        how = {"run": "r", "folder": root / "run", "checkpoint_every": 2, "resume": resume}
        audit = Audit(model, optimizer, **how)
        for step in audit.steps(4):
            if step >= 1 and not base[0].weight.requires_grad:
                if way == "its own switch":
                    base.requires_grad_().train()
                elif way == "another optimizer":
                    second = torch.optim.AdamW(base.requires_grad_().parameters())
            if step == 1 and way == "frozen again":
                base.requires_grad_()
            elif step == 2 and way == "frozen again":
                base.requires_grad_(False)
            elif step == 1 and way == "named":
                optimizer.add_param_group({"params": base.requires_grad_().named_parameters()})
            elif step == 1 and way == "a longer group":
                optimizer.param_groups[0]["params"] += base.requires_grad_().parameters()
            audit.gradient(lambda batch: model(batch).square().sum().backward())(torch.ones(2, 8))
            for each in filter(None, (optimizer, second)):
                each.step()
            model.zero_grad()
        return [each.tolist() for each in model.parameters()]

    try:
        return train(None) == train(root / "run" / "attempt-1-step-2")
    except SetupError as error:
        return str(error)


@pytest.mark.parametrize("way", ["its own switch", "frozen again", "named", "a longer group"])
def test_a_restart_goes_on_with_the_phase_that_the_job_was_in(tmp_path, way):
    assert on_ranks(1, restart_in_a_second_phase, tmp_path, way) == [True]


def test_an_optimizer_for_a_second_phase_that_the_audit_was_not_given_is_refused(tmp_path):
    [error] = on_ranks(1, restart_in_a_second_phase, tmp_path, "another optimizer")
    assert "the audit was not given" in str(error)


def a_last_layer_of_zeros(me, saved):
    nn.init.zeros_((model := mlp())[4].weight)
    both = [torch.optim.AdamW(each.parameters()) for each in (model[2:], model[0])]
    copies = SimpleNamespace(
        state_dict=lambda: {"all": deepcopy(list(both[1].state.values()))}, load_state_dict=id
    )
    me.train(model, count=4, optimizers=both, extra={"second": copies} if saved else {})


@pytest.mark.parametrize("saved", [False, True])
def test_an_optimizer_that_the_audit_was_not_given_is_refused_though_its_state_begins_as_zeros(
    tmp_path, saved
):
    error = run(tmp_path, a_last_layer_of_zeros, saved, ranks=1).error
    assert error == "" if saved else "the audit was not given" in error


def restart_with_a_further_optimizer(rank, coordinator, root):
    start_rank(rank, coordinator, root, ranks=1)

    def train(way, resume):
        torch.manual_seed(0)
        model = nn.Sequential(base := nn.Linear(8, 8), head := nn.Linear(8, 8))
        optimizer = torch.optim.AdamW(head.parameters())
        kind = torch.optim.SGD if way == "no state" else torch.optim.AdamW
        second = kind(weights := list(base.parameters()), 0.1)
        routes = {
            "itself": second,
            "as bytes": SimpleNamespace(
                state_dict=lambda: {"all": pickle.dumps(second.state_dict())},
                load_state_dict=lambda saved: second.load_state_dict(pickle.loads(saved["all"])),
            ),
            "as copies": SimpleNamespace(
                state_dict=lambda: {"all": deepcopy(list(second.state.values()))},
                load_state_dict=lambda saved: second.state.update(
                    zip(weights, saved["all"], strict=False)
                ),
            ),
        }
        extra = {"second": routes[way]} if way in routes else {}
        how = {"run": "r", "folder": root / way, "checkpoint_every": 2, "resume": resume}
        audit = Audit(model, optimizer, extra=extra, **how)
        for _ in audit.steps(4):
            audit.gradient(lambda batch: model(batch).square().sum().backward())(torch.eye(8))
            if way == "new in each step":
                second = kind(weights, 0.1)
            optimizer.step()
            second.step()
            model.zero_grad()
        return [each.tolist() for each in model.parameters()]

    ways = "no state", "new in each step", "itself", "as bytes", "as copies"
    return [w for w in ways if train(w, None) != train(w, root / w / "attempt-1-step-2")]


def test_a_further_optimizer_that_a_restart_gets_right_is_not_refused(tmp_path):
    assert on_ranks(1, restart_with_a_further_optimizer, tmp_path) == [[]]


def count_in(buffer, *_):
    buffer.add_(1)


def restart_with_hooks_and_modes(rank, coordinator, root, way):
    start_rank(rank, coordinator, root, ranks=1)

    def train(resume):
        torch.manual_seed(0)
        base = nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8), nn.Dropout())
        net = model = nn.Sequential(base, nn.Linear(8, 8))
        if "hook" in way or (way == "no wrapper later" and not resume):
            model = DistributedDataParallel(net, find_unused_parameters="hook" not in way)
        own = torch.Generator().manual_seed(0)
        if "hook" in way:
            node = torch.autograd.graph.get_gradient_edge(net[1].weight).node
            source = own if way == "a hook with state" else None
            node.register_prehook(lambda given: (given[0] + torch.randn(8, generator=source),))
            if way == "a later hook with a buffer":
                net.register_buffer("count", torch.ones(()))
                node.register_hook(partial(count_in, net.count))
                net[1].bias.register_hook(lambda given: given / net.count)
        else:
            base.requires_grad_(False)
        model.train(way != "no wrapper later")
        optimizer = torch.optim.SGD(net.parameters(), 0.1)
        how = {"run": "r", "folder": root / "run", "checkpoint_every": 2, "resume": resume}
        saved = SimpleNamespace(
            state_dict=lambda: {"state": own.get_state()},
            load_state_dict=lambda loaded: own.set_state(loaded["state"]),
        )
        audit = Audit(model, optimizer, extra={"own": saved}, **how)
        model.train()
        for step in audit.steps(4):
            if step >= 1 and not base[0].weight.requires_grad:
                base.requires_grad_()[1].eval()
            audit.gradient(lambda batch: model(batch).square().sum().backward())(torch.eye(8))
            optimizer.step()
            optimizer.zero_grad()
        return [each.tolist() for each in net.parameters()]

    return train(None) == train(root / "run" / "attempt-1-step-2")


@pytest.mark.parametrize("way", ["a hook that draws", "a norm that rests", "no wrapper later"])
def test_a_restart_has_the_jobs_generators_and_modes(tmp_path, way):
    assert on_ranks(1, restart_with_hooks_and_modes, tmp_path, way) == [True]


def test_a_restart_has_the_state_of_a_hook_on_a_weights_accumulator(tmp_path):
    assert on_ranks(1, restart_with_hooks_and_modes, tmp_path, "a hook with state") == [True]


def test_a_restart_has_the_state_of_a_hook_that_runs_after_the_accumulator(tmp_path):
    way = "a later hook with a buffer"
    assert on_ranks(1, restart_with_hooks_and_modes, tmp_path, way) == [True]


def two_models(me, resume, second_trains_in, count=6):
    models = nn.ModuleList(DistributedDataParallel(mlp()) for _ in range(2))

    def gradient(rows):
        used = models[: 1 + (NOW["step"] in second_trains_in)]
        sum(each(rows).square().mean() for each in used).backward()

    me.train(models, gradient, count, resume=resume, reruns=False)


@pytest.mark.parametrize(
    ("steps", "folder"), [((3, 4, 5, 6), "."), ((1, 2, 3, 4, 5, 6), "new"), ((3, 6), ".")]
)
def test_a_restart_has_the_order_of_each_ddps_buckets(tmp_path, steps, folder):
    unbroken = run(tmp_path, two_models, None, steps)
    (tmp_path / folder).mkdir(exist_ok=True)
    got = run(tmp_path / folder, two_models, tmp_path / "run" / "attempt-1-step-4", steps)
    assert list(got.states) == [5, 6] and not got.first_difference(unbroken)


def test_a_restart_has_the_buckets_of_a_ddp_that_had_trained_just_once(tmp_path):
    run(tmp_path, two_models, None, (3, 6), 4)
    got = run(tmp_path, two_models, tmp_path / "run" / "attempt-1-step-4", (3, 6))
    assert not got.first_difference(run(tmp_path, two_models, None, (3, 6), audited=False))


def a_critic_whose_gradients_are_dropped(me, resume):
    models = nn.ModuleList(DistributedDataParallel(mlp()) for _ in range(2))

    def gradient(rows):
        made = models[0](rows)
        (models[1](made) if NOW["step"] > 1 else made).square().mean().backward()
        if NOW["step"] == 2:
            models[1].zero_grad()

    me.train(models, gradient, 4, resume=resume)


def test_a_ddp_has_trained_even_if_its_gradients_were_dropped(tmp_path):
    job = a_critic_whose_gradients_are_dropped
    unbroken = run(tmp_path, job, None)
    got = run(tmp_path, job, tmp_path / "run" / "attempt-1-step-2")
    assert list(got.states) == [3, 4] and not got.first_difference(unbroken)


def with_a_dry_run(me, resume):
    model = DistributedDataParallel(mlp())
    model(torch.ones(2, model.module[0].in_features)).sum().backward()
    model.zero_grad()
    me.train(model, count=4, resume=resume)


def test_a_job_that_makes_a_dry_run_first_restarts_bit_for_bit(tmp_path):
    unbroken = run(tmp_path, with_a_dry_run, None)
    got = run(tmp_path, with_a_dry_run, tmp_path / "run" / "attempt-1-step-2")
    assert list(got.states) == [3, 4] and not got.first_difference(unbroken)


def finetune(me, resume, count, frozen=False):
    model = mlp()
    model[0].requires_grad_(not frozen)
    me.train(DistributedDataParallel(model), count=count, resume=resume, reruns=False)


def test_a_restart_that_trains_other_weights_saves_their_order(tmp_path):
    run(tmp_path, finetune, None, 2, True)
    unbroken = run(tmp_path, finetune, tmp_path / "run" / "attempt-1-step-2", 6)
    got = run(tmp_path, finetune, tmp_path / "run" / "attempt-2-step-4", 6)
    assert list(got.states) == [5, 6] and not got.first_difference(unbroken)


def calibrate_through_a_second_network(rank, coordinator, root):
    start_rank(rank, coordinator, root)
    torch.manual_seed(0)
    model, critic = (DistributedDataParallel(nn.Linear(8, 8)) for _ in range(2))
    optimizer = torch.optim.SGD(model.parameters(), 0.1)

    @cache
    def calibrate():
        torch.autograd.grad(critic.module(torch.ones(8)).sum(), list(critic.parameters()))

    def gradient(batch):
        calibrate()
        critic(model(batch)).sum().backward()

    how = {"run": "r", "folder": root / "run", "replay_share": 1, "extra": {"critic": critic}}
    audit = Audit(model, optimizer, **how)
    for _ in audit.steps(2):
        audit.gradient(gradient)(torch.eye(8) + rank)
        optimizer.step()
        optimizer.zero_grad()
        critic.zero_grad()
    return audit.lineage.grade


def test_a_first_run_may_do_one_more_backward_pass_through_a_second_network(tmp_path):
    assert on_ranks(3, calibrate_through_a_second_network, tmp_path) == [Grade.screened] * 3
