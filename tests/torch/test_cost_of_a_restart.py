"""What a restart asks of other ranks, the storage and the service. At full size each takes long."""

import copy
import os
import runpy
import shutil
import subprocess
import sys
import threading
import traceback
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import torch
import torch.distributed as dist

from replayaudit.group.side_channel import SideChannel
from replayaudit.record import questions
from replayaudit.torch import Audit
from replayaudit.torch.step_audit import StepAudit
from tests.support.ranks import on_ranks, start_rank

RANKS, PER_HOST = 6, 2


def loop(root, steps):
    torch.manual_seed(0)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(8, 8))
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    audit = Audit(model, optimizer, folder=root / "out/replayaudit", checkpoint_every=2)
    gradient = audit.gradient(lambda rows: model(rows).square().mean().backward())
    for done in audit.steps(steps):
        gradient(torch.full((2, 8), done + dist.get_rank() / 8))
        optimizer.step()
        optimizer.zero_grad()


def framework(root, steps):
    dist.init_process_group, dist.destroy_process_group = Mock(), Mock()
    sys.argv = ["", str(root / "out"), str(steps)]
    runpy.run_path(str(Path(__file__).with_name("own_framework.py")))


def is_the_jobs_thread():
    return threading.current_thread() is threading.main_thread()


def count(rank, coordinator, root, address, job, steps):
    """Runs a job, and returns what this rank did before its first step."""
    start_rank(rank, coordinator, root, RANKS, f"h{rank // PER_HOST}")
    os.environ |= {"REPLAYAUDIT_RUN": root.name, "REPLAYAUDIT_SERVICE": address}
    seen, folder = SimpleNamespace(rounds=[], files=[], waits=[]), f"{root}/out/replayaudit"
    result, take_round, run, begin = (
        [],
        SideChannel.take_round,
        subprocess.run,
        StepAudit.begin_step,
    )

    def taking(*arguments):
        callers = [f.f_code.co_name for f, _ in traceback.walk_stack(None)]
        seen.rounds += [" < ".join(callers[2:7])] * is_the_jobs_thread()
        return take_round(*arguments)

    def running(command, **options):
        seen.waits += command[1:2] * command[0].endswith("replayaudit")
        return run(command, **options)

    def beginning(audit):
        begin(audit)
        result.append(SimpleNamespace(**copy.deepcopy(vars(seen)), step=audit.lineage.step))

    def hear(event, arguments):
        if event in ("open", "os.listdir", "os.scandir") and str(arguments[0]).startswith(folder):
            seen.files += [os.path.relpath(arguments[0], folder)] * is_the_jobs_thread()

    SideChannel.take_round, subprocess.run, StepAudit.begin_step = taking, running, beginning
    sys.addaudithook(hear)
    questions.MAX_AGE_S = float("inf")  # A busy machine must not change the counts.
    job(root, steps)
    return result[0]


def restart(root, service, job, steps):
    ranks = on_ranks(RANKS, count, root, service.address, job, steps)
    service.catch_up(root / "spools")
    return ranks


@pytest.mark.parametrize(("job", "most_rounds"), [(loop, 12), (framework, 15)])
def test_a_restart_takes_few_rounds_and_waits_for_no_command_in_turn(
    tmp_path, service, job, most_rounds
):
    restart(tmp_path, service, job, 4)
    ranks = restart(tmp_path, service, job, 6)
    assert {each.step for each in ranks} == {4}
    assert len(ranks[-1].rounds) <= most_rounds, "\n".join(ranks[-1].rounds)
    assert [each.waits for each in ranks] == [["doctor"], []] * (RANKS // PER_HOST)
    for rank, each in list(enumerate(ranks))[1:]:
        shared = [name for name in each.files if not name.startswith(("attempt-", "trails/"))]
        own = ["secret", "secret", *"." * (rank % PER_HOST == 0), "suspects"]
        assert [name.partition("/")[0] for name in shared] == own


def test_a_run_with_a_long_history_opens_no_more_files(tmp_path, service):
    restart(tmp_path, service, loop, 2)
    restart(tmp_path, service, loop, 4)
    early = restart(tmp_path, service, loop, 6)
    for kind in "attempts", "launches":
        for note in list((tmp_path / "out/replayaudit" / kind).glob("3*")):
            for attempt in range(4, 3000):
                shutil.copy(note, note.with_name(f"{attempt}{note.name[1:]}"))
    late = restart(tmp_path, service, loop, 8)
    assert [each.step for each in (early[0], late[0])] == [4, 6]
    assert [len(each.files) for each in late] == [len(each.files) for each in early]
    assert not any("attempts" in each.files for each in late[1:])
