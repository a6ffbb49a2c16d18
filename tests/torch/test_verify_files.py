"""A verifier changes none of the run's files, and its `clean` copy holds only what it proved."""

import collections
import dataclasses
import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
import torch
from torch import nn

from replayaudit.evidence_pb2 import Lineage
from replayaudit.record.folder import RunFolder
from replayaudit.torch import Audit, SetupError, StoppedError, Variables
from replayaudit.torch.state.objects import whole_fingerprint
from tests.support.faulty_chip import join
from tests.support.framework_jobs import EXAMPLES, Job, edited
from tests.support.ranks import on_ranks
from tests.support.service import BINARY

#: Writes in the output folder in every step, and with EMA set, in each checkpoint too.
WRITES = """
import os, transformers
class Writes(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        open(f"{args.output_dir}/log-{args.process_index}", "w").write(str(state.global_step))
    def on_save(self, args, state, control, **_):
        if state.is_world_process_zero and "EMA" in os.environ and state.global_step == 12:
            open(f"{args.output_dir}/checkpoint-12/ema.pt", "w").write("anything")
trainer.add_callback(Writes())
trainer.train()
"""


@dataclasses.dataclass
class Average:
    weight: torch.Tensor


def script(rank, coordinator, root, hosts, env):
    """It keeps its own files in the audit's folder. Host v1 gets the average wrong."""
    os.environ.update(env)
    join(rank, coordinator, root, hosts)
    os.environ["REPLAYAUDIT_HOST"] = env.get("ONE_HOST", os.environ["REPLAYAUDIT_HOST"])
    torch.serialization.add_safe_globals([Average])
    model, loop = nn.Linear(8, 8), {"average": Average(torch.zeros(8))}
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    options = {"run": root.name, "folder": root / "run", "checkpoint_every": 2}
    options |= {"verify": "", "resume": None} if "NO_ORDER" in env else {}
    options |= {"verify": env["OPTION"]} if "OPTION" in env else {}
    try:
        audit = Audit(model, optimizer, extra={"loop": Variables(loop, *loop)}, **options)
        gradient = audit.gradient(lambda rows: model(rows).square().sum().backward())
        for done in audit.steps(4):
            gradient(torch.ones(8, 8))
            optimizer.step()
            optimizer.zero_grad()
            wrong = (hosts, rank) == ("v", 1) or (hosts, rank, done) == ("once", 1, 1)
            loop["average"] = Average(model.bias.detach() + wrong)
            (root / f"run/log-{rank}").write_text(str(done + 1))
    except (SetupError, StoppedError) as stop:
        return str(stop)
    except SystemExit:
        return "proved"
    return "finished"


@pytest.fixture
def run(tmp_path, service):
    def run(hosts, step=0, **env):
        if step:
            env["REPLAYAUDIT_VERIFY"] = str(tmp_path / f"run/attempt-1-step-{step}")
        [ending, *_] = on_ranks(3, script, tmp_path, hosts, env)
        service.catch_up(tmp_path / "spools")
        return ending

    assert run("h") == "finished"
    return run


def test_a_loop_of_ones_own_writes_nothing_as_a_verifier(tmp_path, service, run):
    assert run("w", 2) == "proved"
    assert service.grades(tmp_path.name)["attempt-1-step-2-verified"] == "clean"
    assert (tmp_path / "run/log-0").read_text() == "4"


def test_a_verifier_that_has_lost_its_order_does_not_train(run):
    lost = {"REPLAYAUDIT_RESUME": "verify-only", "REPLAYAUDIT_REPORT_ONLY": "1"}
    assert "must not train" in run("w", **lost)


def test_a_script_cannot_take_a_verifiers_order_away(run):
    assert run("w", 2, NO_ORDER="1") == "proved"


def verify_command(tmp_path, service, hosts, step, wait):
    """Runs `verify`. No agent ships its job's evidence until that job has succeeded."""
    os.mkfifo(codes := tmp_path / f"codes-{hosts}")
    target = str(tmp_path / f"run/attempt-1-step-{step}")
    command = [BINARY, "verify", tmp_path.name, "--service", service.address, f"--wait={wait}"]
    command += ["--checkpoint", target, "--", "sh", "-c", 'echo >&2; read c <"$0"; exit $c', codes]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as verify:
        verify.stderr.readline()
        [ending, *_] = on_ranks(3, script, tmp_path, hosts, {"REPLAYAUDIT_VERIFY": target})
        if ending == "proved":
            service.catch_up(tmp_path / "spools")
        codes.write_text(f"{int(ending != 'proved')}\n")
        verify.communicate()
    return verify.returncode


def test_a_dissent_withdraws_before_the_service_has_heard_of_it(tmp_path, service, run):
    assert verify_command(tmp_path, service, "v", 2, wait="0s") == 1
    assert "no checkpoint after step 0" in service.resume(tmp_path.name).stderr
    assert verify_command(tmp_path, service, "w", 2, wait="1m") == 0
    offer = service.command("resume", tmp_path.name, "--accept", "screened").stdout
    assert offer.endswith("-step-4\n")


def test_a_later_proof_does_not_give_back_a_checkpoint_that_it_differs_from(tmp_path, service):
    for hosts, step in ("once", 0), ("w", 2), ("x", 4):
        order = {"REPLAYAUDIT_VERIFY": str(tmp_path / f"run/attempt-1-step-{step}")} if step else {}
        on_ranks(3, script, tmp_path, hosts, order)
        service.catch_up(tmp_path / "spools")
    for name in "attempt-1-step-4", "attempt-1-step-4-verified":
        shutil.rmtree(tmp_path / "run" / name)
    said = service.command("resume", tmp_path.name, "--accept", "screened")
    assert said.stdout.endswith("-step-0\n")


def test_a_proof_withdraws_a_checkpoint_on_its_way_that_differs(tmp_path, service):
    on_ranks(3, script, tmp_path, "once", {})
    order = {"REPLAYAUDIT_VERIFY": str(tmp_path / "run/attempt-1-step-4")}
    assert on_ranks(3, script, tmp_path, "w", order)[0] == "proved"
    service.catch_up(tmp_path / "spools")
    listed = json.loads(service.command("checkpoints", tmp_path.name, "--json").stdout)
    assert [each["step"] for each in listed["checkpoints"] if each.get("withdrawn")] == [2]
    assert "doubtful" not in listed


def test_the_folder_says_so_to_other_runs_services_until_its_own_proof(tmp_path):
    on_ranks(3, script, tmp_path, "once", {})
    order = {"REPLAYAUDIT_VERIFY": str(tmp_path / "run/attempt-1-step-4")}
    assert on_ranks(3, script, tmp_path, "w", order)[0] == "proved"
    [note] = tmp_path.glob("run/refuted/*")
    assert note.name == "1-2"
    RunFolder(tmp_path / "run").forget_dissents(Lineage(attempt=1, step=2))
    assert not note.exists()


def test_a_hand_started_verifiers_dissent_withdraws_at_once(tmp_path, service, run):
    order = {"REPLAYAUDIT_VERIFY": str(tmp_path / "run/attempt-1-step-2")}
    on_ranks(3, script, tmp_path, "v", order)  # No agent ships its evidence.
    assert "no checkpoint after step 0" in service.resume(tmp_path.name).stderr
    assert run("w", 2) == "proved"
    offer = service.command("resume", tmp_path.name, "--accept", "screened").stdout
    assert offer.endswith("-step-4\n")


def test_a_verifier_that_gets_its_order_as_an_option_writes_nothing(tmp_path, run):
    assert run("w", OPTION=str(tmp_path / "run/attempt-1-step-2")) == "proved"
    assert (tmp_path / "run/log-0").read_text() == "4"


def test_a_verifier_on_one_host_is_refused_and_leaves_nothing_behind(run):
    assert "single host" in run("w", 2, ONE_HOST="w")
    assert run("w", 2) == "proved"


def test_a_proof_looks_inside_the_objects_in_extra(tmp_path, service, run):
    assert "all steps match, but not the checkpoint" in run("v", 4)
    assert "clean" not in service.grades(tmp_path.name).values()
    assert run("w", 4) == "proved"


def test_all_of_a_value_is_fingerprinted_or_none_of_it():
    values = {1: 5}, {2: 5}, [None, 1], [1, None], torch.int32, torch.int64, Average(torch.ones(1))
    assert len({0, *map(whole_fingerprint, values)}) == len(values) + 1
    assert whole_fingerprint({"generator": (each for each in values)}) == 0


class Op:
    def __init__(self, size):
        self.size = size


@pytest.mark.parametrize("kind", [set, collections.Counter])
def test_where_objects_lie_in_memory_does_not_count(kind):
    first, second = members = [Op(1), Op(2)]
    before = whole_fingerprint(kind(members))
    first.__dict__, second.__dict__ = second.__dict__, first.__dict__
    assert whole_fingerprint(kind(members)) == before
    first.__dict__ = second.__dict__
    assert whole_fingerprint(kind(members)) != before


def test_a_frameworks_proof_writes_and_copies_only_what_it_should(tmp_path, service):
    edits = {"trainer.train()": WRITES, "save_total_limit=1": "save_total_limit=9"}
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits))
    job.env["REPLAYAUDIT_FOLDER"] = str(output := tmp_path / "out")
    assert {each.error for each in job.train(output, EMA="1")} == {""}

    def verify(step):
        target = str(output / f"checkpoint-{step}")
        return job.train(output, REPLAYAUDIT_VERIFY=target, REPLAYAUDIT_HOST="v{rank}")[0].error

    assert verify(3) == "" and (output / "log-0").read_text() == "12"
    assert "no proof covers the checkpoint's file ema.pt" in verify(12)
    copy = Path(service.command("resume", job.run, "--accept", "clean").stdout.strip())
    assert copy.name == "checkpoint-3" and not (copy / "training_args.bin").exists()


#: Stands for an evaluation, whose result a chip may get wrong.
EVALUATES = """
import os, transformers
class Evaluates(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        state.best_metric = float(os.environ["METRIC"])
trainer.add_callback(Evaluates())
trainer.train()
"""


def test_a_proof_compares_the_trainers_best_metric(tmp_path, service):
    edits = {"trainer.train()": EVALUATES, "save_total_limit=1": "save_total_limit=9"}
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits))
    output = tmp_path / "out"
    assert {each.error for each in job.train(output, METRIC="0.1")} == {""}
    order = {"REPLAYAUDIT_VERIFY": str(output / "checkpoint-3"), "REPLAYAUDIT_HOST": "v{rank}"}
    assert "its best_metric" in job.train(output, METRIC="0.7", **order)[0].error
    assert job.train(output, METRIC="0.1", **order)[0].error == ""


def test_a_frameworks_proof_gives_back_no_checkpoint_on_its_way_that_differs(tmp_path, service):
    """The run's best metric is wrong until a better one replaces it, in step 7."""
    evaluates = EVALUATES.replace('"METRIC"])', '"METRIC"]) * (state.global_step < 7)')
    edits = {"trainer.train()": evaluates, "save_total_limit=1": "save_total_limit=9"}
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits))
    job.train(output := tmp_path / "out", METRIC="0.1")
    for step in 6, 9:
        order = {"REPLAYAUDIT_VERIFY": str(output / f"checkpoint-{step}")}
        job.train(output, METRIC="0.7", REPLAYAUDIT_HOST="v{rank}", **order)
    listed = json.loads(service.command("checkpoints", job.run, "--json").stdout)["checkpoints"]
    assert sorted(each["step"] for each in listed if each.get("withdrawn")) == [3, 6]
