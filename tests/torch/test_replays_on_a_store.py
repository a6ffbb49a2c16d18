"""Replayers and verifiers work on an object store, and prove nothing that it fails to give."""

import os
import socket
import time
from collections import defaultdict

import pytest
import torch.distributed as dist

from replayaudit.record.files import delete_folder, entries_in, files_in, read_file, write_file
from replayaudit.torch.history.own_disks import ABANDONED_S, NOTES, folder_of
from replayaudit.torch.lookback import reading
from tests.support.ranks import on_ranks
from tests.support.store import LOSE_REPLY, every
from tests.torch import logged_jobs, small_jobs, test_replay_teams
from tests.torch.logged_jobs import findings, order_replays, results_in

STEPS = 4
FOUND = {1: "matches", 2: "matches", 3: "differs", 4: "matches"}


def _with(index, coordinator, variables, function, *args):
    os.environ.update(variables, AWS_SDK_UA_APP_ID=f"client-{index}")
    reading.SERVERS_S = 0  # Those that the job began are running.
    return function(index, coordinator, *args)


def for_each_client(make_trouble):
    """Or one replayer's request would pass for another's second try, which is then struck again."""
    troubles = defaultdict(make_trouble)
    return lambda request: troubles[request.headers["user-agent"].partition("app/")[2][:8]](request)


class Run:
    def __init__(self, store, root):
        self.store, self.root, self.folder = store, root, store.url / "run"
        write_file(self.folder / "key", bytes(16))

    def start(self, count, function, *args, **variables):
        variables |= self.store.variables | {"REPLAYAUDIT_SPOOL": str(self.root)}
        return on_ranks(count, _with, variables, function, *args)

    def train(self, script, *args, ranks=3, **variables):
        """Returns the error, or ""."""
        options = {"run": "r", "folder": str(self.folder), "deadline_s": 60}
        ends = self.start(ranks, small_jobs._rank, ranks, options, script, args, **variables)
        return max(error for error, *_ in ends)

    def replay(self, script, *args, ranks=3, hosts=("s0",), stretches=((1, 0, STEPS),)):
        self.board = order_replays(self.folder, 1, ranks, stretches)
        self.start(len(hosts), logged_jobs.replayer, self.board, hosts, script, args)
        return results_in(self.board)

    def files(self):
        return {each.name: each.stamp for each in entries_in(self.folder, deep=True)}


@pytest.fixture
def run(store, tmp_path):
    yield Run(store, tmp_path)
    for log in tmp_path.glob("replay-log-*"):  # That ends its servers.
        delete_folder(log)


def test_replayers_share_out_the_steps_and_clear_none_that_the_store_fails_to_give(run, store):
    store.limit_tries()
    assert not run.train(logged_jobs.job, "fsdp", STEPS, [("h1", "aten::tanh_backward", 3)])
    before, job = run.files(), (logged_jobs.job, "fsdp", STEPS)

    store.trouble = for_each_client(lambda: every(3, LOSE_REPLY))
    tasks = [(1, step, step + 1) for step in range(STEPS)]
    results = run.replay(*job, hosts=["s0", "s1"], stretches=tasks)
    assert (findings(results), len(results)) == (FOUND, STEPS)
    assert any("app/client-1" in each.headers["user-agent"] for each in store.requests)
    assert run.files() == before and not files_in(run.board / "todo")

    for unread in "/logged/", "/secret", f"/{NOTES}/":
        store.trouble = lambda request, unread=unread: 503 if unread in request.key else None
        results = run.replay(*job)
        assert results and all(each["problem"] and "got" not in each for each in results), unread

    store.come_back()
    write_file(note := run.folder / "logged/1.json", read_file(note)[:-20])
    assert all("nothing says where" in each for each in findings(run.replay(*job)).values())


def test_a_team_of_replayers_meets_without_a_shared_folder(run):
    faults = [("h1", "aten::silu_backward", 3)]
    assert not run.train(test_replay_teams.pipelines, "", faults, ranks=4)
    host, port = (listener := socket.create_server(("127.0.0.1", 0))).getsockname()
    _launchers = dist.TCPStore(host, port, None, True, master_listen_fd=listener.detach())
    run.store.variables |= {"MASTER_ADDR": host, "MASTER_PORT": str(port)}
    run.store.variables["TORCHELASTIC_USE_AGENT_STORE"] = "True"
    faults, hosts = [("nobody", "aten::silu_backward", 1)], ["s0", "s1", "left over"]
    results = run.replay(test_replay_teams.pipelines, "", faults, ranks=4, hosts=hosts)
    assert findings(results) == FOUND


def test_a_job_deletes_only_its_hosts_logs_of_runs_that_have_long_been_silent(run, tmp_path):
    ages_s = {("old", "h1"): 2 * ABANDONED_S, ("new", "h1"): 0, ("new", "h9"): 2 * ABANDONED_S}
    for (name, host), age_s in ages_s.items():
        (folder := folder_of(tmp_path / f"replay-log-{name}", host) / "rank-0").mkdir(parents=True)
        (folder / "1-a-1.log").touch()
        os.utime(folder / "1-a-1.log", (time.time() - age_s,) * 2)
        os.utime(folder.parent, (0, 0))
    assert not run.train(logged_jobs.job, "ddp", 1)
    assert not (tmp_path / "replay-log-old").exists()
    assert len(list(tmp_path.glob("replay-log-new/*/*/*.log"))) == 2


def _as_verifier(me, prefix, faults):
    os.environ["REPLAYAUDIT_HOST"] = f"{prefix}{me.rank}"
    with pytest.raises(SystemExit):
        logged_jobs.job(me, "fsdp", 8, faults)


def test_a_verifier_proves_nothing_without_the_step_logs_and_its_dissent_is_noted(run, store):
    def verify(step, faults=()):
        order = str(run.folder / f"attempt-1-step-{step}")
        return run.train(_as_verifier, "v", faults, REPLAYAUDIT_VERIFY=order)

    store.limit_tries()
    assert not run.train(logged_jobs.job, "fsdp", 8, [("h1", "aten::tanh_backward", 6)])
    store.trouble = lambda request: 503 if request.key.endswith("step-4/1.json") else None
    assert "rank 1's step log for attempt-1-step-4 cannot be read" in verify(8)
    assert not files_in(run.folder, "*-verified*") and not files_in(run.folder / "withdrawn")

    store.come_back()
    assert "step 6 differs" in verify(8)
    assert [each.name for each in files_in(run.folder / "withdrawn")] == ["1-5-1-at-1-6"]
    assert not verify(4)
    assert files_in(run.folder, "*-verified*") == [run.folder / "attempt-1-step-4-verified"]
