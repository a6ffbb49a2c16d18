"""A job loses a rank, and its look back a replayer. It must still end on the right weights.

As a program, this is that replayer.
"""

import os
import sys
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist

from replayaudit.job import PeerLostError
from replayaudit.torch import Audit, StoppedError
from replayaudit.torch.lookback.tasks import Tasks
from tests.support.keys import fix_key
from tests.torch import test_lost_ranks as lost
from tests.torch.small_jobs import DDP, NOW, batch, flip, override
from tests.torch.test_lost_ranks import INNER, RANKS, kill, launch

PHASES = "step", "checkpoint", "step log", "inquest", "rescue"
#: The steps of an error that no check sees, of the first strike at a rank, and of an alarm.
#: None follows a checkpoint, since the first step after a restart is sampled.
UNSEEN, STRUCK, ALARM, STEPS = 5, 8, 11, 12
CLEARED, ERRED = 0, 6


def fit(places, before_step=lambda _: None):
    torch.manual_seed(0)
    model = DDP(torch.nn.Linear(32, 32, bias=False))
    optimizer = torch.optim.SGD(model.parameters(), 1.0)
    options = {"checkpoint_every": 3, "deadline_s": lost.DEADLINE_S, "replay_log": True}
    audit = Audit(model, optimizer, run="r", **options, **places)
    gradient = audit.gradient(lambda rows: model(rows).tanh().sum().backward())
    for done in audit.steps(STEPS):
        before_step(done + 1)
        gradient(batch(done, dist.get_rank()))
        optimizer.step()
        optimizer.zero_grad()
    return model.module.weight.tolist()


def train(faults, pipe, rank, coordinator, root, service, timeout_s, functions, strike, _):
    """Rank 1 errs in the steps `faults`. Without any, it is on a spare."""
    lost.join(rank, coordinator, root, timeout_s)
    sys.modules["__main__"].__file__ = __file__  # A difference counts only in the same script.
    if rank == 1 and not faults:
        os.environ["REPLAYAUDIT_HOST"] += "-spare"
    faults, armed, missed = faults * (rank == 1), [], [set(functions)]
    _kernel = lost.flip_a_product(armed)
    override("aten::tanh_backward", after=lambda t: NOW["step"] == UNSEEN in faults and flip(t, 12))

    def before_step(step):
        NOW["step"] = step
        armed.extend([1 << 22] * (step == ALARM in faults))
        if step == STRUCK:
            missed[0] = lost.strike_in(functions, strike)

    spool = root / f"spool-{os.environ['REPLAYAUDIT_HOST']}"
    try:
        ending = fit({"folder": root / "run", "spool": spool, "service": service}, before_step)
    except StoppedError as stop:
        ending = stop.convicted
    except (PeerLostError, RuntimeError):
        ending = "lost"
    pipe.send(missed[0] or ending)


def replay(root, strike):
    """The first replayer of a look back is struck as it is about to report step 3."""
    report, mark = Tasks.report, Path(os.environ["REPLAYAUDIT_LOOK_BACK"], "struck")

    def reporting(tasks, result):
        if result.at.step == 3 and not mark.exists():
            mark.touch()
            print("struck", file=sys.stderr, flush=True)
            strike()
        report(tasks, result)

    Tasks.report = reporting
    os.environ["REPLAYAUDIT_HOST"] = f"spare-{os.getpid()}"  # An error takes two hosts' word.
    torch.use_deterministic_algorithms(True)
    torch.set_num_threads(1)
    dist.init_process_group("gloo")
    override("aten::tanh_backward")
    _kernel = lost.flip_a_product([])  # A replayer must have the kernels that the job had.
    fit({"folder": root / "run"})


def story(root, service, phase, victim, strike, unseen):
    """Returns how the ranks end, once a spare has taken the faulty chip's place."""
    fix_key(root / "run", 0)
    faulty = partial(train, [ALARM, *[UNSEEN] * unseen])
    named = [[f"{root.name}-h1/cpu1"]] * RANKS
    endings = launch(root, service, victim, [phase], strike, train=faulty)
    if strike is kill:
        assert endings == ["lost"] * (RANKS - 1)
        endings = launch(root, service, train=faulty)
    # A kill in a rescue or a background save may follow the conviction. No job starts then.
    assert endings == named or (phase not in ("step", "inquest") and endings == [[]] * RANKS)
    lost.wait_for_agents(root, cut_short=[1] * (strike is kill))
    assert {chip for chip, _ in service.named(root / "run")} == set(named[0])

    replayer = sys.executable, "-m", __spec__.name, root, strike.__name__
    said = service.command("look-back", root / "run", "--", *replayer, timeout=900)
    assert said.returncode == (ERRED if unseen else CLEARED), said.stderr
    assert "struck" in said.stderr
    return launch(root, service, train=partial(train, []))


@pytest.fixture(scope="module")
def faultless(tmp_path_factory):
    root = tmp_path_factory.mktemp("faultless")
    endings = launch(root, SimpleNamespace(address=""), train=partial(train, []))
    assert len(endings[0]) == 32
    return endings


def test_an_unseen_error_is_found_though_a_rank_and_a_replayer_are_killed(
    tmp_path, service, faultless
):
    assert story(tmp_path, service, "step", INNER, kill, unseen=True) == faultless


if __name__ == "__main__":
    replay(Path(sys.argv[1]), getattr(lost, sys.argv[2]))
