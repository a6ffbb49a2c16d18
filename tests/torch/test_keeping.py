"""A framework neither deletes nor overwrites a checkpoint that may still be needed."""

import json
import os
import shutil
import subprocess
import sys
from functools import partial
from pathlib import Path
from unittest import mock

import pytest

from replayaudit.record import checkpoint
from replayaudit.torch.state.formats import read_distributed
from tests.support.framework_jobs import EXAMPLES, Job, edited, fault
from tests.support.proofs import files_in
from tests.torch.test_framework import SCRIPT, train

TRAINER = EXAMPLES / "trainer.py"


def offer(job):
    return job.service.offer(job.run)


def step_of(path):
    return json.loads(Path(path, "manifest.json").read_text())["lineage"]["step"]


def kept_steps(job):
    return sorted(map(step_of, job.root.glob("out/replayaudit-previous/*/latest")))


@pytest.fixture
def job(tmp_path, service):
    """It saves in every second step. Its key has steps 1, 8 and 27 sampled."""
    (folder := tmp_path / "out" / "replayaudit").mkdir(parents=True)
    (folder / "key").write_bytes(bytes(16))
    job = Job(tmp_path, service, SCRIPT)
    job.env["REPLAYAUDIT_REPLAY_SHARE"] = "0.05"
    return job


#: Before each save, the job waits for the certificate of the last but one.
PATIENT = """
        while loop.step > 4 and audit.metrics()["audit_certified_step"] < loop.step - 4:
            __import__("time").sleep(0.05)
        loop.rescue()
"""


def test_one_name_keeps_the_checkpoint_before_the_last_passed_sample(job):
    job.script = edited(SCRIPT, job.root, {"\n        loop.rescue()\n": PATIENT})
    train(job, 14, "one-name")
    assert 8 in kept_steps(job) and 2 not in kept_steps(job)


def test_report_only_keeps_the_checkpoint_before_the_last_passed_sample_without_a_certificate(job):
    train(job, 14, "one-name", REPLAYAUDIT_REPORT_ONLY="1", REPLAYAUDIT_SERVICE="")
    assert kept_steps(job) == [8, 12]


def test_a_restart_from_a_tainted_checkpoint_leaves_the_good_one_alone(job):
    job.env["REPLAYAUDIT_REPORT_ONLY"] = "1"
    job.train(job.root / "out", 6, "one-name", faults=[fault(3, output="weight_grad")])
    good = offer(job)
    train(job, 10, "one-name", REPLAYAUDIT_RESUME=str(job.root / "out" / "latest"))
    assert (offer(job), step_of(good), kept_steps(job)) == (good, 2, [2])


def test_a_save_as_the_job_stops_leaves_a_resume_point(tmp_path, service):
    ending = "    audit.end_gradient()\n"
    saving = f"    try:\n    {ending}    except Exception:\n        loop.rescue(), loop.wait()\n"
    saving += "        raise\n"
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, {ending: saving}))
    for each in job.train(tmp_path / "out", 8, "one-name", faults=[fault(6)]):
        assert each.error.startswith("StoppedError")
    assert step_of(offer(job)) == 5


SAVES_ALONE = """audit.finish()
if dist.get_rank() == 0:
    with __import__("contextlib").suppress(TimeoutError), audit.saving(output / "latest"):
        (output / "latest" / ".metadata").write_text("another")
"""


def wait_briefly():
    mock.patch("replayaudit.torch.checkpoint.keeping.WAIT_FOR_HOSTS_S", 0.1).start()


def test_a_rank_that_saves_alone_leaves_the_good_checkpoint_where_it_is(tmp_path, service):
    script = edited(SCRIPT, tmp_path, {"audit.finish()\n": SAVES_ALONE})
    train(job := Job(tmp_path, service, script, wait_briefly), 2, "one-name")
    assert offer(job) == str(tmp_path / "out" / "latest")


def stop_in_the_first_move(after):
    """Ends the job, with no chance to tidy up, just before or after a checkpoint is renamed."""
    rename = Path.rename

    def dying(path, target):
        if path.name != "latest":
            return rename(path, target)
        if after:
            rename(path, target)
        sys.exit(0)

    Path.rename = dying


@pytest.mark.parametrize("after", [False, True])
def test_a_job_that_dies_as_it_moves_its_only_checkpoint_can_be_restarted(tmp_path, service, after):
    job = Job(tmp_path, service, SCRIPT, partial(stop_in_the_first_move, after), ranks=1)
    job.train(tmp_path / "out", 6, "one-name")
    assert ("replayaudit-previous" in offer(job), step_of(offer(job))) == (after, 2)
    job.prepare = None
    assert train(job, 6, "one-name")[0] == 2


def test_a_copy_that_was_deleted_by_hand_is_not_offered(job):
    train(job, 4, "one-name", "wrong-write")
    shutil.rmtree(job.root / "out" / "replayaudit-previous")
    assert offer(job) == ""


def test_the_checkpoint_that_a_run_began_from_outlasts_its_name(tmp_path, service):
    job, output = Job(tmp_path, service, SCRIPT), tmp_path / "out"
    train(job, 2, "one-name")
    shutil.rmtree(output / "replayaudit")
    (output / "latest" / "manifest.json").unlink()

    job = Job(tmp_path, service, SCRIPT)
    train(job, 4, "one-name", "wrong-write", REPLAYAUDIT_RESUME=str(output / "latest"))
    assert Path(offer(job)).parents[1] == output / "replayaudit-previous"
    assert train(job, 6, "one-name")[0] == 2


def test_moving_an_earlier_attempts_checkpoint_is_no_sign_of_a_second_job(tmp_path, service):
    job = Job(tmp_path, service, SCRIPT, ranks=1)
    train(job, 4)
    moves = {"audit.finish()\n": "audit.finish()\naudit.make_room(output / 'step-4')\n"}
    job.script = edited(SCRIPT, tmp_path, moves)
    train(job, 2, REPLAYAUDIT_RESUME="from-scratch")
    said = service.resume(job.run).stderr
    assert "step 2 of attempt 2" in said and "TWO JOBS" not in said


def trainer_job(root, service, edits, ranks=1):
    return Job(root, service, edited(TRAINER, root, edits), ranks=ranks)


def test_trainer_keeps_the_checkpoint_that_a_run_began_from_and_no_doubt_withdraws_it(
    tmp_path, service
):
    edits = {"=STEPS": "=int(sys.argv[2])", "train()": "train(sys.argv[2] != '3')"}
    job, output = trainer_job(tmp_path, service, edits, ranks=3), tmp_path / "out"
    job.train(output, 3, audited=False)
    before = files_in(output / "checkpoint-3")
    stuck = {"chips": ["h1"], "output": "nonlinearity", "bits": [20], "onset": 8, "every": 1}
    stuck |= {"on_recompute": "identical", "buffer": ".*silu.*"}
    endings = job.train(output, 12, faults=[stuck], REPLAYAUDIT_REPLAY_SHARE="1")
    assert all(each.error.startswith("StoppedError") for each in endings)
    assert files_in(output / "checkpoint-3") == before != {}
    listed = json.loads(service.command("checkpoints", job.run, "--json").stdout)["checkpoints"]
    assert listed[-1]["path"] == str(output / "checkpoint-3")
    assert listed[-1]["available"] and not listed[-1].get("doubt")


def test_starting_again_destroys_none_of_the_earlier_training(tmp_path, service):
    job, output = trainer_job(tmp_path, service, {"3e-3": "float(sys.argv[2])"}), tmp_path / "out"
    job.train(output, 1e-3)
    weights = (output / "checkpoint-12" / "model.safetensors").read_bytes()
    assert job.train(output, 0.1, REPLAYAUDIT_RESUME="from-scratch")[0].error == ""
    copies = [each.read_bytes() for each in output.glob("**/checkpoint-12/model.safetensors")]
    assert len({*copies}) == 2 and weights in copies


#: What `enable_jit_checkpoint` does on SIGTERM, here in step 4.
PREEMPTED = """
class Preempted(__import__("transformers").TrainerCallback):
    def on_pre_optimizer_step(self, args, state, control, **_):
        if state.global_step == 3:
            trainer._save_checkpoint(trainer.model, None)
            control.should_training_stop = True

trainer.add_callback(Preempted())
trainer.train()"""


def test_a_save_in_mid_step_leaves_the_certified_checkpoint_of_that_name(tmp_path, service):
    job = trainer_job(tmp_path, service, {"trainer.train()": PREEMPTED})
    job.train(tmp_path / "out")
    listed = json.loads(service.command("checkpoints", job.run, "--json").stdout)["checkpoints"]
    assert (listed[-1]["step"], listed[-1].get("available")) == (3, True)


#: The last checkpoint is the best, and a bit of it may go wrong on its way to the disk.
BEST = """
def spoil(folder, save=trainer._save_rng_state):
    save(folder)
    if folder.endswith("-12") and sys.argv[2] == "True":
        with open(f"{folder}/model.safetensors", "r+b") as file:
            file.seek(-2, 2)
            file.write(b"?!")

arguments.eval_strategy, arguments.eval_steps = arguments.logging_strategy, 3
arguments.load_best_model_at_end, arguments.metric_for_best_model = True, "loss"
trainer.evaluate = lambda **_: {"eval_loss": 1 / trainer.state.global_step}
trainer._save_rng_state = spoil
trainer.train()"""


def test_a_corrupt_checkpoint_is_not_loaded_as_the_best_model(tmp_path, service):
    job, output = trainer_job(tmp_path, service, {"trainer.train()": BEST}), tmp_path / "out"
    assert job.train(output, True)[0].error.startswith("SetupError: the best model cannot be")
    assert not (output / "model.safetensors").exists()
    assert job.train(output, False, REPLAYAUDIT_RESUME="recommended")[0].error == ""
    assert (output / "model.safetensors").exists()


def count_all_as_large():
    checkpoint.MAX_HASHED_BYTES = 0


def test_a_large_checkpoint_that_has_lost_a_file_is_not_offered(tmp_path, service):
    job = Job(tmp_path, service, SCRIPT, count_all_as_large, ranks=1)
    job.train(tmp_path / "out", 6)
    next(tmp_path.glob("out/step-6/*.distcp")).unlink()
    next(tmp_path.glob("out/step-4/*.distcp")).write_bytes(b"torn")
    assert offer(job) == str(tmp_path / "out" / "step-2")
    rotten = next(tmp_path.glob("out/step-2/*.distcp"))
    rotten.write_bytes(bytes(rotten.stat().st_size))
    assert f"{rotten.name} has changed" in service.resume(job.run).stderr


def test_a_certificate_spells_its_path_as_verify_does(tmp_path, service):
    job = Job(tmp_path, service, SCRIPT, ranks=1)
    (tmp_path / "code").mkdir()
    job.train(tmp_path / "code" / ".." / "out", 2)
    assert offer(job) == str(tmp_path / "out" / "step-2")


#: The write ends only when it is waited for, and notes whether the audit's kernels were there.
SLOW_WRITER = """
            self.writing = writing = checkpoint.future

            class Slow:
                def done(self):
                    return False

                def result(self):
                    (output / f"watched-{audit._watching}").touch()
                    return writing.result()

            checkpoint.future = Slow()
"""


def test_the_audit_ends_only_once_the_background_writer_has(tmp_path, service):
    edits = {"\n            self.writing = checkpoint.future\n": SLOW_WRITER}
    train(Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), ranks=1), 2)
    assert [each.name for each in tmp_path.glob("out/watched-*")] == ["watched-True"]


#: A thread multiplies, and waits for the interpreter inside a kernel as that is taken away.
REMOVES_KERNELS = """
import sys, time, torch
from concurrent.futures import ThreadPoolExecutor
from replayaudit.torch.capture.overrides import Overrides

def multiply(matrix=torch.ones(2, 2)):
    while going:
        matrix @ matrix

sys.setswitchinterval(100)
for _ in range(50):
    overrides, going = Overrides(torch.device("cpu")), True
    thread = ThreadPoolExecutor().submit(multiply)
    time.sleep(0.002)
    until = time.monotonic() + 0.01
    while time.monotonic() < until:
        pass
    overrides.remove()
    going = False
    thread.result()
"""


def test_a_writer_survives_an_audit_that_ends_without_waiting_for_it():
    spoil_freed = {"MALLOC_PERTURB_": "165", "GLIBC_TUNABLES": "glibc.malloc.tcache_count=0"}
    env = os.environ | spoil_freed | {"OMP_NUM_THREADS": "1"}
    subprocess.run([sys.executable, "-c", REMOVES_KERNELS], env=env, check=True, timeout=300)


def rot(checkpoint):
    """Changes a weight, and leaves the file readable."""
    bias = read_distributed(checkpoint)["model.0.bias"]([0], [20]).numpy().tobytes()
    [file] = checkpoint.glob("*.distcp")
    file.write_bytes(file.read_bytes().replace(bias, bias[4:] + bias[:4]))


def test_a_new_run_does_not_certify_another_runs_checkpoint_that_has_rotted(tmp_path, service):
    train(Job(tmp_path, service, SCRIPT, ranks=1), 2)
    rot(origin := tmp_path / "out" / "step-2")
    job = Job(tmp_path / "new", service, SCRIPT, ranks=1)
    job.root.mkdir()
    [ending] = job.train(job.root / "out", 3, REPLAYAUDIT_RESUME=str(origin))
    assert "has changed" in ending.error and offer(job) == ""
    (origin / "manifest.json").unlink()
    assert train(job, 3, REPLAYAUDIT_RESUME=str(origin))[0] == 2


def test_a_restart_does_not_go_on_from_an_adopted_checkpoint_that_has_rotted(tmp_path, service):
    train(Job(tmp_path, service, SCRIPT, ranks=1), 2)
    ((origin := tmp_path / "out" / "step-2") / "manifest.json").unlink()
    job = Job(tmp_path / "new", service, SCRIPT, ranks=1)
    job.root.mkdir()
    train(job, 3, REPLAYAUDIT_RESUME=str(origin))
    rot(origin)
    assert "has changed" in job.train(job.root / "out", 4)[0].error
