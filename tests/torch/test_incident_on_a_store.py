"""A whole incident, with the run on an object store and no folder that two hosts share."""

import itertools
import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
import safetensors.torch
import torch
import torch.distributed as dist

from replayaudit.digest import digest
from replayaudit.record.files import entries_in, read_file, write_file
from replayaudit.torch import Audit
from tests.support.ranks import on_ranks, start_rank
from tests.support.store import CUT_SHORT, DROP, LOSE_REPLY, every
from tests.torch.small_jobs import DDP, NOW, batch, flip, mlp, override

STEPS, UNSEEN, NAMED = 10, 5, 8
HOSTS = "h0,h1,h2,h3,h4,h5"
#: Starts a rank for each host, as `srun` would.
LAUNCH = """exec "$0" -m torch.distributed.run --standalone --local-addr 127.0.0.1 \
--nproc-per-node "$(echo "$REPLAYAUDIT_HOSTS" | awk -F, '{print NF}')" -m "$@" """


def fit(folder=None, is_faulty=False):
    """A faulty chip flips a low bit that no check sees, and later gets a product wrong."""
    torch.manual_seed(0)
    override(
        "aten::gelu_backward", after=lambda t: is_faulty and NOW["step"] == UNSEEN and flip(t, 12)
    )
    override("aten::addmm", after=lambda t: is_faulty and NOW["step"] == NAMED and flip(t, 22))
    model = DDP(mlp())
    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    steps, gradient = range(STEPS), lambda rows: model(rows).square().mean().backward()
    if folder:
        audit = Audit(model, optimizer, run="r", folder=folder, checkpoint_every=2, replay_log=True)
        steps, gradient = audit.steps(STEPS), audit.gradient(gradient)
    for done in steps:
        NOW["step"] = done + 1
        gradient(batch(done, dist.get_rank()))
        optimizer.step()
        optimizer.zero_grad()
    return {name: each.tolist() for name, each in model.module.state_dict().items()}


def fault_free(rank, coordinator, root):
    start_rank(rank, coordinator, root)
    return fit()


def keep_to_own_disk(disks, host):
    """Ends the process if it opens or lists what is on another host's disk."""
    others = {
        name
        for each in os.environ["ALL_HOSTS"].split(",")
        if each != host
        for name in (each, digest(each).hex())
    }

    def hear(event, args):
        path = str(args[0]) if event in ("open", "os.listdir", "os.scandir") else ""
        if path.startswith(disks) and others & set(path.split("/")):
            print(f"{host} has reached {path}", file=sys.stderr, flush=True)
            os._exit(1)

    sys.addaudithook(hear)


def main(folder):
    host = os.environ["REPLAYAUDIT_HOST"]
    keep_to_own_disk(os.environ["REPLAYAUDIT_SPOOL"], host)
    torch.use_deterministic_algorithms(True)
    dist.init_process_group("gloo")
    fit(folder, is_faulty=host == "h1")


def in_turn(*troubles):
    """Each request meets one of them at most."""
    kinds, strikes = itertools.cycle(troubles), every(5, True)
    return lambda request: strikes(request) and next(kinds)


def files_of(folder):
    """All but the commands' leases, and the notes that agents keep of the ledger."""
    names = (each.name for each in entries_in(folder, deep=True))
    return {n: read_file(folder / n) for n in names if not re.match(r"locks/|attempts/\d+\.", n)}


@pytest.mark.parametrize(
    "troubles",
    [
        pytest.param([None], id="a sound store", marks=pytest.mark.slow),
        pytest.param([503, LOSE_REPLY, DROP, CUT_SHORT], id="one that throttles and loses replies"),
    ],
)
def test_a_job_on_a_store_recovers_from_an_unseen_error_and_its_model_is_delivered(
    tmp_path, store, service, troubles
):
    folder, store.trouble = store.url / "run", in_turn(*troubles)
    write_file(folder / "key", b"so that samples repeat"[:16])
    (script := tmp_path / "on_a_host.py").write_text(ON_A_HOST)
    (work := tmp_path / "work").mkdir()
    job = "sh", "-c", LAUNCH, sys.executable, script.stem, folder
    env = os.environ | {"PYTHONPATH": f"{tmp_path}:{Path(__file__).parents[2]}"}
    env |= {"REPLAYAUDIT_SERVICE": service.address, "REPLAYAUDIT_SPOOL": str(tmp_path / "disks")}
    env |= {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo", "ALL_HOSTS": HOSTS + ",v0,v1,v2"}

    def ask(*words, **variables):
        done = service.command(*words, env=env | variables, cwd=work)
        assert done.returncode == 0 and " has reached " not in done.stderr, done.stderr
        return done

    options = f"--hosts={HOSTS}", "--need=3", "--settle=1s", f"--folder={folder}"
    story = ask("supervise", "r", *options, "--", *job).stderr
    assert service.named(folder) == [("h1/cpu1", NAMED)]
    [status] = json.loads(service.command("status", folder, "--json").stdout)["runs"]
    assert [each["differed"] for each in status["look_backs"]] == [[{"attempt": 1, "step": UNSEEN}]]
    assert re.findall(r"starting the job.*resume=(\S*)", story)[-1] == f"{folder}/attempt-1-step-4"

    service.repair("h1")
    before, store.requests[:] = files_of(folder), []
    ask("verify", folder, "--", *job, REPLAYAUDIT_HOSTS="v0,v1,v2")
    assert before.items() <= files_of(folder).items()
    of_python = (each for each in store.requests if "Botocore" in each.headers["user-agent"])
    written = {each.key for each in of_python if each.method not in ("GET", "HEAD", "LIST")}
    assert written and all("-verified/" in key for key in written), written
    assert ask("resume", folder).stdout.strip().endswith(f"step-{STEPS}-verified")

    ask("deliver", folder, tmp_path / "model")
    certificate = json.loads(read_file(tmp_path / "model/replayaudit-certificate.json"))
    assert (certificate["grade"], certificate["step"]) == ("clean", STEPS)
    (model := mlp()).load_state_dict(
        safetensors.torch.load_file(tmp_path / "model/model.safetensors")
    )
    delivered = {name: each.tolist() for name, each in model.state_dict().items()}
    assert delivered == on_ranks(3, fault_free, tmp_path)[0]
    ask("deliver", folder, uploaded := store.url / "delivered")
    weights = read_file(tmp_path / "model/model.safetensors")
    assert read_file(uploaded / "model.safetensors") == weights
    assert str(uploaded) in ask("exports", folder).stdout
    assert not list(work.iterdir())
    ask("status", folder)


#: A replayer takes another rank as it imports the audit, so the host is found first.
ON_A_HOST = f"""
import os, sys
os.environ["REPLAYAUDIT_HOST"] = os.environ["REPLAYAUDIT_HOSTS"].split(",")[int(os.environ["RANK"])]
from {__name__} import main
main(sys.argv[1])
"""


@pytest.mark.slow
def test_the_rehearsal_of_an_incident_takes_a_url(tmp_path, store):
    script = Path(__file__).parents[2] / "scenarios/llama.py", "loop", f"{store.url}/run", "12", "2"
    command = sys.executable, "-m", "replayaudit.standin.incident", *script
    ended = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert ended.returncode == 0, ended.stdout + ended.stderr
    assert "ERRED at step 5" in ended.stdout and "the same weights, bit for bit" in ended.stdout
    assert not list(tmp_path.iterdir())
