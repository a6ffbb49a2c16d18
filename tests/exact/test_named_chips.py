"""What a naming means for earlier checkpoints and later starts, with real agents and service."""

import contextlib
import json
import subprocess
import sys
import time

import pytest

from replayaudit import RunFolder
from replayaudit.replay.sampling import Sampling
from replayaudit.standin.local import free_address
from replayaudit.standin.worker import FINISHED, STOPPED
from tests.support.service import BINARY, Service
from tests.support.suspects import suspected_paths

HOSTS = "h0", "h1", "h2"
FLIP = {"chips": ["h1w0"], "output": "weight_grad", "bits": [30], "steps": [6]}


class Job:
    """Three hosts of one chip. Each host is a process, and keeps its spool from run to run."""

    def __init__(self, root, service, run="r", **config):
        self.root, self.service, self.folder = root, service, root / run
        self.config = {"id": run, "folder": str(self.folder), "workers_per_host": 1}
        self.config |= {"fleet": "f", "steps": 8, "checkpoint_every": 4, **config}

    def start(self, *faults, hosts=HOSTS, resume="", prelude="", **config):
        job, plan = self.root / "job.json", self.root / "faults.json"
        job.write_text(json.dumps(self.config | config | {"hosts": len(hosts)}))
        plan.write_text(json.dumps({"corruptions": faults}))
        code = f"{prelude}\nimport runpy; runpy.run_module('replayaudit.standin', None, '__main__')"
        command = [sys.executable, "-c", code, job, "--pack", "--faults", plan]
        command += ["--coordinator", "{}:{}".format(*free_address())]
        command += ["--resume", resume] * bool(resume)
        return [
            subprocess.Popen(
                [
                    *command,
                    f"--host={host}",
                    f"--slot={slot}",
                    f"--spool={self.root}/spools/{host}",
                ],
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                text=True,
            )
            for slot, host in enumerate(hosts)
        ]

    def train(self, *faults, **options):
        """Returns the workers' exit codes, and all that they printed."""
        return ending_of(self.start(*faults, **options))

    def catch_up(self):
        self.service.catch_up(self.root / "spools")

    def ask(self, verb):
        options = ["--accept", "sampled", "--accept-doubtful"] if verb == "resume" else []
        return json.loads(self.service.command(verb, self.folder, "--json", *options).stdout)

    @contextlib.contextmanager
    def agents(self):
        command = [BINARY, "agent", "--service", self.service.address, "--spool"]
        agents = [subprocess.Popen([*command, self.root / "spools" / host]) for host in HOSTS]
        try:
            yield
        finally:
            for agent in agents:
                agent.kill()
                agent.wait()


def ending_of(workers):
    try:
        said = "".join("".join(worker.communicate(timeout=120)) for worker in workers)
    except subprocess.TimeoutExpired as error:  # It may wait for another, which has died.
        for worker in workers:
            code = worker.poll()
            worker.kill()
            error.add_note(f"exit code {code}, after: {worker.communicate()[1]}")
        raise
    finally:
        for worker in workers:
            worker.kill()
    return {worker.returncode for worker in workers}, said


def key_with(samples, share, checkpoint_every):
    """A run's key with which just these steps are sampled, up to the last of them."""
    for number in range(1 << 20):
        key = number.to_bytes(16)
        sampling = Sampling(key, 1, share, checkpoint_every)
        if [step for step in range(1, samples[-1] + 1) if sampling.at(step)] == samples:
            return key
    raise AssertionError("no key samples those steps")


@pytest.fixture
def sampled(tmp_path, service):
    """A job with no self-check. It samples steps 2, 7 and 11, and saves every fourth."""
    job = Job(tmp_path, service, audit="replay", replay_share=0.25, micro_batches=1, steps=16)
    job.folder.mkdir()
    (job.folder / "key").write_bytes(key_with([2, 7, 11], 0.25, 4))
    return job


def lasting(onset, chip="h1w0"):
    return {"chips": [chip], "output": "activation", "bits": [30], "onset": onset, "every": 1}


def test_a_sample_withdraws_what_the_chip_spoilt_and_retention_has_kept_an_earlier_one(sampled):
    with sampled.agents():  # slowly, so that retention has the newest pins
        codes, _ = sampled.train(lasting(8), checkpoint_keep=1, max_steps_per_s=2)
    sampled.catch_up()
    assert codes == {STOPPED} and sampled.service.named("r") == [("h1w0", 11)]
    offer = sampled.ask("resume")
    assert (offer["step"], offer["available"]) == (4, True) and "h1w0" in offer["doubt"]
    listed = {c["step"]: c for c in sampled.ask("checkpoints")["checkpoints"]}
    assert listed[10]["rescue"]
    assert [step for step, c in listed.items() if c["withdrawn"]] == [10, 8]
    assert not listed[0]["doubt"]

    codes, _ = sampled.train(hosts=("h0", "h3", "h2"), resume=offer["path"])
    sampled.catch_up()
    offer = sampled.ask("resume")
    assert codes == {FINISHED} and (offer["attempt"], offer["step"]) == (2, 16)
    assert "h1w0" in offer["doubt"]


DIES_BEFORE_THE_REPLAYS = """
import os, replayaudit.manager, replayaudit.replay.witnesses
def die(pool, _cases):
    try:
        pool._world.side_channel.barrier()
    finally:
        os._exit(9)
replayaudit.replay.witnesses.WitnessPool.replay_cases = die
"""
NO_RESCUE = "replayaudit.manager.Manager.rescue = lambda *_: None"


@pytest.mark.parametrize("rescue", [True, False])
def test_a_failed_sample_withdraws_though_its_inquest_is_cut_short(sampled, rescue):
    prelude = DIES_BEFORE_THE_REPLAYS + ("" if rescue else NO_RESCUE)
    assert sampled.train(lasting(8), hosts=(*HOSTS, "h3"), prelude=prelude)[0] == {9}
    sampled.catch_up()
    listed = sampled.ask("checkpoints")["checkpoints"]
    assert [c["step"] for c in listed if c["withdrawn"]] == ([10, 8] if rescue else [8])
    assert sampled.ask("resume")["step"] == 4


def test_a_failed_sample_withdraws_before_the_service_has_heard_of_it(sampled):
    assert sampled.train(lasting(8), steps=8)[0] == {FINISHED}
    sampled.catch_up()
    resume = sampled.ask("resume")["path"]
    assert resume.endswith("step-8")
    assert sampled.train(lasting(8), resume=resume, prelude=DIES_BEFORE_THE_REPLAYS)[0] == {9}
    assert sampled.ask("resume")["step"] == 4


def test_a_repair_does_not_mend_what_came_before_the_sample(sampled):
    fault = lasting(8) | {"until": 11}
    assert sampled.train(fault, on_named="repair")[0] == {FINISHED}
    sampled.catch_up()
    assert sampled.ask("resume")["step"] == 4
    assert "4 withdrawn" in sampled.service.command("status", "r").stdout  # 8, 10, 12 and 16


def test_a_mere_suspect_of_a_sample_has_its_checkpoints_withdrawn(sampled):
    assert sampled.train(lasting(8), hosts=HOSTS[:2])[0] == {STOPPED}
    sampled.catch_up()
    assert sampled.service.named("r") == [] and sampled.ask("resume")["step"] == 4


def test_a_new_chip_casts_no_doubt_on_what_was_trained_before_it_came(sampled):
    assert sampled.train(steps=8)[0] == {FINISHED}
    start = sampled.folder / "attempt-1-step-8"
    codes, _ = sampled.train(lasting(9, "h3w0"), hosts=("h0", "h3", "h2"), resume=start)
    sampled.catch_up()
    assert codes == {STOPPED} and sampled.service.named("r") == [("h3w0", 11)]
    offer = sampled.ask("resume")
    assert (offer["path"], offer["doubt"]) == (str(start), "")


def test_a_chips_last_passed_sample_may_be_in_an_earlier_launch(sampled):
    assert sampled.train(lasting(8), steps=8)[0] == {FINISHED}
    codes, _ = sampled.train(lasting(8), resume=sampled.folder / "attempt-1-step-8")
    sampled.catch_up()
    assert codes == {STOPPED} and sampled.ask("resume")["step"] == 4


def test_a_naming_casts_no_doubt_on_clean_checkpoints(tmp_path, service):
    job = named_in(tmp_path, service)
    offer = job.ask("resume")
    assert (offer["step"], offer["grade"]) == (5, "clean") and "doubtful" not in offer


def named_in(root, service):
    job = Job(root, service)
    assert job.train(FLIP)[0] == {STOPPED}
    job.catch_up()
    assert service.named("r") == [("h1w0", 6)]
    return job


def refused(ending):
    codes, said = ending
    return codes == {STOPPED} and "replayaudit repair h1w0" in said and '"loss"' not in said


@pytest.mark.parametrize("run", ["r", "another"])
def test_no_run_starts_on_a_named_chip_until_it_is_repaired(tmp_path, service, run):
    named_in(tmp_path, service)
    job = Job(tmp_path, service, run)
    assert refused(job.train())
    assert job.train(hosts=("h0", "h3", "h2"), resume="from-scratch")[0] == {FINISHED}
    service.repair("h1w0")
    assert job.train(resume="from-scratch")[0] == {FINISHED}  # though no agent has brought the news


@pytest.mark.parametrize("policy", ["repair", "replace_and_resume"])
def test_a_repaired_chip_is_a_witness_again(tmp_path, service, policy):
    """Under "repair" the checkpoint remembers its conviction, and else the hosts' old feedback."""
    job = Job(tmp_path, service, on_named=policy)
    job.train(FLIP)
    job.catch_up()
    resume = job.ask("resume")["path"]
    service.repair("h1w0")
    job.train(FLIP | {"chips": ["h2w0"], "steps": [10]}, resume=resume, steps=12)
    job.catch_up()
    assert service.named("r") == [("h1w0", 6), ("h2w0", 10)]


@pytest.mark.parametrize("service_answers", [True, False])
def test_messages_from_before_a_repair_do_not_count_against_a_chip(
    tmp_path, service, service_answers
):
    """Four faults before the repair, and one on a link of that chip after it, are not five."""
    four, sent = (*HOSTS, "h3"), {"chips": ["h1w0"], "output": "sent", "bits": [30]}
    job = Job(tmp_path, service, on_named="repair")
    job.train(sent | {"steps": [3, 4, 5, 6]}, hosts=four)
    job.catch_up()
    resume = job.ask("resume")["path"]
    burn_in = Job(tmp_path, service, "burn-in")
    assert burn_in.train(FLIP | {"steps": [7]})[0] == {STOPPED}
    burn_in.catch_up()
    service.repair("h1w0")
    job.catch_up()
    silent = "from replayaudit.group import admission; admission._ask = lambda _: {}"
    options = {"resume": resume, "steps": 12, "prelude": "" if service_answers else silent}
    codes, said = job.train(sent | {"steps": [10]}, hosts=four, **options)
    job.catch_up()
    assert codes == {FINISHED} and '"injected"' in said
    assert service.named("r") == suspected_paths(service, "r") == []
    assert not (service_answers and RunFolder(job.folder).convicted())


def test_a_case_that_was_open_before_a_repair_does_not_name_the_chip_anew(tmp_path, service):
    killed = (
        "from replayaudit import PeerLostError\n"
        "from replayaudit.exact.disputes import ExactInquest\n"
        "def die(inquest, *_):\n"
        "    inquest._world.spool.drain()\n"
        "    raise PeerLostError('as if the job had been killed')\n"
        "ExactInquest.examine_gradients = die"
    )
    job = Job(tmp_path, service)
    job.train(FLIP, prelude=killed, on_worker_loss="resume_recommended")
    job.catch_up()
    burn_in = Job(tmp_path, service, "burn-in")
    assert burn_in.train(FLIP | {"steps": [7]})[0] == {STOPPED}
    burn_in.catch_up()
    service.repair("h1w0")
    said = job.train(resume=str(job.folder / "attempt-1-step-4"))[1]
    job.catch_up()
    assert "replays went against h1w0" in said
    assert service.command("check", "h1").returncode == 0


@pytest.mark.parametrize("choice", ["continue", "repair"])
def test_an_operator_may_go_on_with_a_named_chip_and_status_says_so(tmp_path, service, choice):
    named_in(tmp_path, service)
    job = Job(tmp_path, service, "another")
    assert job.train(on_named=choice)[0] == {FINISHED}
    job.catch_up()
    status = service.command("status", "another")
    assert status.returncode == 1 and "TRAINING ON NAMED CHIPS" in status.stdout
    assert [chip["name"] for chip in job.ask("status")["runs"][0]["training_on_named"]] == ["h1w0"]
    service.repair("h1w0")
    assert service.command("status", "another").returncode == 0


def test_without_the_service_a_job_avoids_the_chip_that_it_convicted_and_no_other(tmp_path):
    job = Job(tmp_path, Service("{}:{}".format(*free_address())))
    with job.agents():
        assert job.train(FLIP)[0] == {STOPPED}
        assert refused(job.train())
        assert job.train(hosts=("h0", "h3", "h2"), resume="from-scratch")[0] == {FINISHED}


@pytest.mark.parametrize(("audit", "every"), [("full", 4), ("replay", 4), ("replay", 1)])
def test_a_job_that_could_not_ask_stops_when_it_hears_of_the_naming(
    tmp_path, service, audit, every
):
    (tmp_path / "first").mkdir()
    named_in(tmp_path / "first", service)
    job = Job(tmp_path, service, "another", audit=audit, steps=1200, max_steps_per_s=20)
    workers = job.start(checkpoint_every=every)
    while not (job.folder / "attempt-1-step-4").exists():
        assert workers[0].poll() is None
        time.sleep(0.05)
    with job.agents():
        codes, said = ending_of(workers)
    assert codes == {STOPPED} and "named and not repaired: h1w0" in said
    job.catch_up()
    assert ("h1w0" in job.ask("resume")["doubt"]) == (audit == "replay")
