"""A checkpoint that does not read back: who is suspected, and what is left to resume from."""

import atexit
import errno
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
import torch
from torch import nn

from replayaudit.evidence_pb2 import Point
from replayaudit.record import marks
from replayaudit.record.folder import RunFolder
from replayaudit.standin import gloo
from replayaudit.torch import Audit, StoppedError
from replayaudit.torch.checkpoint import saving, shards
from tests.support import framework_jobs
from tests.support.ranks import on_ranks
from tests.torch.test_examples import TORCHRUN

RANKS, STEPS = 3, 6


def miscopies(kind):
    """A chip that gets one bit wrong whenever it copies out a tensor of this type."""

    def begin():
        def save(value, *more, real=torch.save):
            if torch.is_tensor(value) and value.dtype == kind:
                value.view(-1).view(torch.uint8)[0] ^= 1
            real(value, *more)

        torch.save = save

    return begin


def storage(*patterns, error=0):
    """Storage that damages the files that match, or gives that error for them."""

    def begin():
        def write(path, *more, real=shards.write):
            struck = any(map(path.match, patterns))
            if struck and error:
                raise OSError(error, os.strerror(error))
            result = real(path, *more)
            with open(path, "r+b") as file:
                file.write(b"!" * struck)
            return result

        shards.write = write

    return begin


def outage():
    """The storage goes away once step 2 is written, and is back for the next step."""
    read_back, new_attempt, down = saving._read_back, RunFolder.new_attempt, []

    def read_nothing(world, device, path, *more):
        down[:] = [True] * (world.lineage.step == 2)
        return read_back(world, device, path.with_name("gone") if down else path, *more)

    def reserve(*args):
        if down:
            raise OSError(errno.EIO, "the storage does not answer")
        return new_attempt(*args)

    saving._read_back, RunFolder.new_attempt = read_nothing, reserve


TROUBLES = {
    "outage": outage,
    "wrong weights": miscopies(torch.float32),
    "wrong bytes": miscopies(torch.uint8),  # Those are of the state that only this rank has.
    "one bad file": storage("attempt-1-step-2/*"),
    "one error": storage("attempt-1-step-2/*", error=errno.EIO),
    "errors": storage("*", error=errno.EIO),
    "bad files": storage("*"),
    "full twice": storage("*-step-[23]/*", error=errno.ENOSPC),
    "full at the end": storage(f"*-step-{STEPS}/*", error=errno.ENOSPC),
    "full": storage("*", error=errno.ENOSPC),
}


def _rank(rank, coordinator, root, trouble, troubled, options):
    os.environ["REPLAYAUDIT_HOST"] = f"{'v' if 'verify' in options else 'h'}{rank}.{root.name}"
    os.environ["REPLAYAUDIT_SPOOL"] = str(root / "spools")
    torch.use_deterministic_algorithms(True)
    torch.set_num_threads(1)
    torch.manual_seed(0)
    gloo.connect(coordinator, rank, RANKS)
    model = nn.parallel.DistributedDataParallel(nn.Sequential(*(nn.Linear(8, 8) for _ in range(4))))
    optimizer = torch.optim.AdamW(model.parameters())
    audit = Audit(model, optimizer, run=root.name, folder=root / "run", **options)
    gradient = audit.gradient(lambda batch: model(batch).square().sum().backward())
    try:
        for step in audit.steps(STEPS):
            if step == 0 and rank in troubled:
                TROUBLES[trouble]()
            gradient(torch.full((4, 8), step + rank / 4))
            optimizer.step()
            optimizer.zero_grad()
    except StoppedError as stop:
        return "stopped" if "checkpoints failed" in str(stop) else str(stop)
    except SystemExit:
        return "proved"
    return "finished"


def suspects_of(service, run):
    (status,) = json.loads(service.command("status", run, "--json").stdout)["runs"]
    return {chip["name"][:2] for case in status.get("unresolved", ()) for chip in case["suspects"]}


def train(root, service, trouble, troubled, **options):
    """Returns how it ended, the suspects' hosts, and the steps of the good checkpoints."""
    options |= {"service": service.address, "checkpoint_every": 1}
    (ending,) = set(on_ranks(RANKS, _rank, root, trouble, troubled, options))
    service.catch_up(root / "spools")
    assert service.named(root.name) == []
    good = (name for name, grade in service.grades(root.name).items() if grade == "screened")
    return ending, suspects_of(service, root.name), sorted(int(each[-1]) for each in good)


def test_replicas_write_what_a_chip_spoils_and_that_can_be_proved(tmp_path, service):
    assert train(tmp_path, service, "wrong weights", [0]) == ("finished", {"h0"}, [*range(7)])
    last = str(tmp_path / "run" / "attempt-2-step-6")
    assert train(tmp_path, service, "", [], verify=last)[0] == "proved"


@pytest.mark.parametrize(
    ("trouble", "troubled", "options", "outcome"),
    [
        ("wrong bytes", [1], {}, ("stopped", {"h1"}, [0])),
        ("wrong bytes", [1], {"on_error": "continue"}, ("finished", {"h1"}, [0])),
        ("one bad file", [1], {}, ("finished", set(), [*range(7)])),
        ("one error", [1], {}, ("finished", set(), [*range(7)])),
        ("errors", [1], {}, ("stopped", set(), [0])),
        ("bad files", [1], {}, ("stopped", {"h1"}, [0])),
        ("bad files", [0, 1, 2], {}, ("stopped", set(), [0])),
        ("full twice", [0, 1, 2], {}, ("finished", set(), [0, 1, 4, 5, 6])),
        ("outage", [0, 1, 2], {}, ("finished", set(), [0, 1, 3, 4, 5, 6])),
        ("full", [1], {}, ("stopped", set(), [0])),
    ],
)
def test_a_job_stops_once_it_cannot_be_saved(
    tmp_path, service, trouble, troubled, options, outcome
):
    assert train(tmp_path, service, trouble, troubled, **options) == outcome


def test_a_job_whose_last_save_fails_runs_on_to_the_end_of_its_script(tmp_path, service):
    ending, _, saved = train(tmp_path, service, "full at the end", [0, 1, 2])
    assert (ending, saved) == ("finished", [*range(STEPS)])


def train_and_export(trouble, options):
    """Rank 2 exports only once rank 0 has come to the end of its script."""
    torch.use_deterministic_algorithms(True)
    torch.distributed.init_process_group("gloo")
    rank, model = torch.distributed.get_rank(), nn.parallel.DistributedDataParallel(nn.Linear(8, 8))
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    audit = Audit(model, optimizer, folder="run", checkpoint_every=2, **options)
    gradient = audit.gradient(lambda batch: model(batch).square().sum().backward())
    for step in audit.steps(STEPS):
        if step == 0:
            TROUBLES[trouble]()
        gradient(torch.full((4, 8), step + rank / 4))
        optimizer.step()
        optimizer.zero_grad()
    atexit.register(Path(f"handler-{rank}").touch)
    Path(f"ended-{rank}").touch()
    if rank == 2:
        while not Path("ended-0").exists():
            time.sleep(0.05)
        time.sleep(5)  # The launcher would kill it meanwhile, if rank 0 had exited.
        Path("export").touch()


@pytest.mark.parametrize(
    ("trouble", "options", "code"),
    [
        ("full at the end", {}, 1),
        ("full at the end", {"report_only": True}, 0),
        ("full twice", {}, 0),
    ],
)
def test_a_job_whose_last_save_fails_does_not_end_well(tmp_path, service, trouble, options, code):
    (script := tmp_path / "train.py").write_text(
        f"from {__name__} import train_and_export; train_and_export({trouble!r}, {options!r})"
    )
    env = os.environ | framework_jobs.Job(tmp_path, service, None).env
    env["PYTHONPATH"] = str(framework_jobs.EXAMPLES.parent)
    done = subprocess.run(
        [*TORCHRUN, script], env=env, cwd=tmp_path, capture_output=True, text=True
    )
    assert done.returncode == code, done.stderr
    assert ("the last checkpoint has failed" in done.stderr) == bool(code)
    assert (tmp_path / "export").exists() and (tmp_path / "handler-0").exists()


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_rank_that_multiprocessing_started_exits_with_1_too(method):
    script = f"""
from multiprocessing import get_context
from replayaudit.torch.leaving import fail_at_exit
(rank := get_context({method!r}).Process(None, fail_at_exit, args=(int, "why"))).start()
rank.join()
print(rank.exitcode)"""
    assert subprocess.check_output([sys.executable, "-c", script], text=True).split()[-1] == "1"


def test_the_folders_notes_cover_a_checkpoint_that_was_written_again(tmp_path, service):
    train(tmp_path, service, "one bad file", [1])
    folder, other = RunFolder(tmp_path / "run"), RunFolder(tmp_path / "other")
    for note, said in (
        (lambda: folder.note_doubtful(1, 1), "chip worked on it"),
        (lambda: folder.note_withdrawn(Point(attempt=1, step=1), 1), "withdrawn"),
    ):
        note()
        with pytest.raises(ValueError, match=said):
            marks.taints(folder.checkpoint_path(2, 2), other, service.address)


def test_a_framework_that_keeps_writing_one_ranks_part_wrongly_is_stopped(tmp_path, service):
    script = Path(__file__).with_name("own_framework.py")
    always = framework_jobs.edited(script, tmp_path, {"self.step == 4": "self.step >= 4"})
    job = framework_jobs.Job(tmp_path, service, always)
    for ending in job.train(tmp_path / "out", 12, "wrong-write"):
        assert ending.error.startswith("StoppedError: the last 2 checkpoints failed")
    assert (job.named, suspects_of(service, job.run)) == ([], {"h1"})
    assert job.grades["step-2"] == "screened"


SPOIL = """
def spoil(folder, save=trainer._save_rng_state):
    save(folder)
    if trainer.is_world_process_zero():
        with open(f"{folder}/model.safetensors", "r+b") as file:
            file.seek(-2, 2)
            file.write(b"?!")

trainer._save_rng_state = spoil
trainer.train()"""


def test_under_trainer_the_rank_that_writes_for_all_is_the_suspect(tmp_path, service):
    pytest.importorskip("transformers")
    example = framework_jobs.EXAMPLES / "trainer.py"
    script = framework_jobs.edited(example, tmp_path, {"trainer.train()": SPOIL})
    job = framework_jobs.Job(tmp_path, service, script)
    assert all("checkpoints failed" in each.error for each in job.train(tmp_path / "out"))
    assert (job.named, suspects_of(service, job.run)) == ([], {"h0"})
