"""An operator's everyday mistakes, and faults that neither of our injectors made.

Each test has a service of its own, with three nodes and TLS. Those with a full disk mount a small
one, for which `make adversarial-long` starts them under `unshare -rm`.
"""

import json
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from replayaudit import RunFolder
from replayaudit.evidence_pb2 import CaseFile, Chip, Claim, Work
from replayaudit.record.spool import Spool
from replayaudit.standin.local import discard
from tests.adversarial.operations.cluster import HOSTS, Job, Site, eventually
from tests.support.service import BINARY
from tests.support.suspects import paths_in

#: What the documents allow before silence is trouble, and a margin.
SILENCE_S = 20 + 8
UNKNOWN_RUN = 4  # an exit code


@pytest.fixture
def site(tmp_path):
    with Site(tmp_path) as site:
        yield site


@pytest.fixture
def small_disk(site):
    """Puts the site's spools on a disk of 8 MB."""
    site.spools.mkdir()
    mount = ["mount", "-t", "tmpfs", "-o", "size=8m", "small", site.spools]
    assert not subprocess.run(mount).returncode, "mounting a small disk needs `unshare -rm`"
    yield
    subprocess.run(["umount", "--lazy", site.spools], check=True)


def at(kind, *steps, **more):
    return {"kind": kind, "steps": steps, **more}


def expect_offer(site, run, job, step, within_s=30):
    """The service offers this step, which is fault-free, and calls nothing clean that is not."""
    assert site.offers(run, step, within_s), site.ask("resume", run)
    assert job.is_fault_free(site.resume(run), step)
    assert site.wrongly_clean(run, job) == []


def expect_named(site, run, *chips):
    assert eventually(lambda: site.named(run) == set(chips), 15), site.named(run)


def expect_suspected_path(site, run, chip):
    def suspects():
        [status] = json.loads(site.ask("status", run, "--json").stdout)["runs"]
        return {case["suspects"][0]["name"] for case in paths_in(status)}

    assert eventually(lambda: suspects() == {chip}, 15), suspects()
    expect_named(site, run)


def repair_once_named(site, chip):
    """Until then no job starts on it."""
    expect_named(site, "job", chip)
    assert site.ask("repair", chip, "--note", "mended").returncode == 0


def expect_trouble(site, run, job):
    in_trouble = eventually(lambda: site.ask("status", run).returncode, SILENCE_S)
    assert in_trouble, f"status exits 0 at step {job.step}:\n{site.ask('status', run).stdout}"


def fill(folder):
    subprocess.run(f"cat /dev/zero >{folder}/filler", shell=True, stderr=subprocess.DEVNULL)


def new_folder(site):
    (site.home / "next").mkdir()
    shutil.copy(site.home / "run/key", site.home / "next")
    return {"folder": str(site.home / "next"), "id": "next"}


def test_a_forgotten_resume_flag_deletes_no_resume_point(site):
    Job(site, checkpoint_keep=1).wait()
    site.offers("job", 200)
    best = site.resume("job")
    Job(site, "from-scratch", checkpoint_keep=1, steps=300).wait()
    assert Path(best).exists(), "the old run's best checkpoint was deleted"
    expect_offer(site, "job", Job(site, best, checkpoint_keep=1, steps=400).wait(), 400)


def test_jobs_that_share_a_name_are_kept_apart(site):
    sick = Job(site, broken={"h2": at("product", 70)}, on_named="continue")
    healthy = Job(site, folder=str(site.home / "other"), model_seed=2, on=HOSTS[4:]).wait()
    sick.wait()
    time.sleep(3)
    assert not site.resume("job"), f"the bare name gives {site.resume('job')}"
    expect_offer(site, healthy.folder, healthy, 200)
    expect_offer(site, sick.folder, sick, 69)
    expect_named(site, healthy.folder)


def test_a_second_job_in_the_same_folder_is_noticed(site):
    """A script is submitted twice, the second time with another seed."""
    first = Job(site, steps=1500, checkpoint_keep=2).reaches(100)
    keys = {"model_seed": 2, "steps": 100, "checkpoint_keep": 2}
    second = Job(site, "from-scratch", on=HOSTS[4:], **keys).wait()
    first.wait()
    # A refusal of the second job would do too, or an alarm.
    misled = second.codes == {0} and not site.offers("job", 1500, 10)
    assert not (misled and site.ask("status", "job").returncode == 0), site.resume("job")


def test_a_deleted_folder_leaves_no_taint_behind(site):
    Job(site, broken={"h2": at("product", 70)}, on_named="continue").wait()
    site.offers("job", 69)
    discard(site.home / "run")
    expect_offer(site, "job", Job(site, model_seed=2, on=HOSTS[4:]).wait(), 200)


def test_deleted_attempts_leave_no_taint_behind(site):
    """rm -r run/attempt*, which also matches the folder `attempts`."""
    Job(site, broken={"h2": at("product", 70)}, on_named="continue").wait()
    site.offers("job", 69)
    repair_once_named(site, "h2w0")
    for each in (site.home / "run").glob("attempt*"):
        discard(each)
    expect_offer(site, "job", Job(site, model_seed=2).wait(), 200)


def test_a_restored_folder_inherits_no_taint(site):
    """The storage comes back as it was before the second attempt, which had gone wrong.

    The job goes on on other hosts, whose spools know nothing of the run.
    """
    run, snapshot = site.home / "run", site.home / "snapshot"
    Job(site, steps=100).wait()
    site.offers("job", 100)
    start = site.resume("job")
    shutil.copytree(run, snapshot)
    Job(site, start, broken={"h2": at("product", 130)}, on_named="continue").wait()
    site.offers("job", 129)
    discard(run)
    snapshot.rename(run)
    job = Job(site, start, steps=300, on=HOSTS[4:]).wait()
    expect_offer(site, "job", job, 300)


def test_a_restored_folder_inherits_no_certificate(site):
    """The other way round: the lost attempt was sound, and the one that takes its place is not."""
    run, snapshot = site.home / "run", site.home / "snapshot"
    Job(site, steps=100).wait()
    site.offers("job", 100)
    start = site.resume("job")
    shutil.copytree(run, snapshot)
    Job(site, start).wait()
    assert site.offers("job", 200)
    discard(run)
    snapshot.rename(run)
    broken = {"h6": at("product", 130)}
    job = Job(site, start, broken, steps=300, on=HOSTS[4:], on_named="continue").wait()
    expect_named(site, "job", "h6w0")
    expect_offer(site, "job", job, 129)


def test_a_copied_folder_is_another_run(site):
    run, copy = site.home / "run", site.home / "copy"
    first = Job(site, steps=100, checkpoint_keep=1).wait()
    site.offers("job", 100)
    shutil.copytree(run, copy)
    start = copy / "attempt-1-step-100"
    fork = Job(site, start, folder=str(copy), data_seed=9, checkpoint_keep=1).wait()
    expect_offer(site, run, first, 100)
    assert site.offers(copy, 200)
    assert Path(site.resume(copy)).parent == fork.folder


def test_a_moved_folder_is_offered_no_missing_path(site):
    Job(site, steps=100).wait()
    site.offers("job", 100)
    (site.home / "run").rename(site.home / "moved")
    time.sleep(10)
    path = site.resume(site.home / "moved")
    assert not path or Path(path).exists()


def test_a_copy_is_not_offered_the_originals_checkpoint(site):
    job = Job(site, steps=400, checkpoint_keep=0).reaches(50)
    shutil.copytree(job.folder, copy := site.home / "copy", ignore=shutil.ignore_patterns("*.tmp"))
    job.wait()
    path = site.resume(copy)
    assert not path or Path(path).parent == copy


def test_a_job_can_go_on_in_a_new_folder(site):
    Job(site, steps=100).wait()
    site.offers("job", 100)
    keys = new_folder(site) | {"steps": 300}
    job = Job(site, site.resume("job"), {"h2": at("product", 130)}, **keys).wait()
    expect_offer(site, "next", job, 129)
    job = Job(site, site.resume("next"), on=HOSTS[4:], **keys).wait()
    expect_offer(site, "next", job, 300)


def test_a_taint_follows_a_job_into_a_new_folder(site):
    Job(site, broken={"h2": at("product", 70)}, on_named="continue", steps=100).wait()
    job = Job(site, site.home / "run/attempt-1-step-100", on=HOSTS[4:], **new_folder(site)).wait()
    assert job.step == 200
    time.sleep(4)
    assert site.wrongly_clean("next", job) == []


@pytest.mark.alone
def test_wrong_credentials_are_refused_at_the_start(site):
    """Only a node can show that h1's is of another authority, and a job waits 1 s for one."""
    site.issue(site.home / "other-authority")
    job = Job(site, posing_as={"h0": "host-h9", "h1": site.home / "other-authority/host-h1"})
    assert eventually(lambda: [each.poll() for each in job.processes[:2]] == [2, 2]), (
        "a host with a wrong credential is not refused"
    )
    job.kill()
    expect_offer(site, "job", Job(site).wait(), 200)


def test_wrong_credentials_certify_nothing_until_put_right(site):
    """The service is away at the start, so nobody notices. The operator leaves the agents alone."""
    site.issue(other := site.home / "other-authority")
    for node in site.nodes:
        node.send_signal(signal.SIGSTOP)
    posing = {host: other / f"host-{host}" for host in HOSTS[:2]}
    job = Job(site, posing_as=posing, steps=100_000).reaches(60)
    for node in site.nodes:
        node.send_signal(signal.SIGCONT)
    assert eventually(lambda: "step" in site.ask("status", "job").stdout)
    expect_trouble(site, "job", job)
    job.kill()
    assert not site.resume("job"), "two hosts of four had a checkpoint certified"
    job = Job(site, "from-scratch", steps=3000, max_steps_per_s=30)
    assert eventually(lambda: site.resume("job"), 80), (
        f"nothing is certified at step {job.step}:\n{site.ask('status', 'job').stdout}"
    )


def test_agents_with_other_hosts_credentials_certify_nothing_until_put_right(site):
    """A job refuses such a credential as it starts, so these agents are started by hand."""

    def start_agent(host, holder):
        command = [BINARY, "agent", "--spool", site.spools / host, "--service", site.service]
        return site.start(command, site.home / f"{holder}.log", site.credential(holder))

    service, site.service = site.service, ""
    job = Job(site).wait()
    site.service = service
    impostors = [start_agent("h0", "host-h9"), start_agent("h1", "host-h8")]
    for host in "h2", "h3":
        start_agent(host, f"host-{host}")
    for log in site.home / "host-h9.log", site.home / "host-h8.log":
        assert eventually(lambda log=log: "credential" in log.read_text(), 120), log.read_text()
    assert eventually(lambda: site.ask("verdicts", "job").returncode != UNKNOWN_RUN, 120)
    assert not eventually(lambda: site.resume("job"), 5), "two hosts of four certified it"
    for host, impostor in zip(("h0", "h1"), impostors, strict=True):
        impostor.kill()
        impostor.wait()
        start_agent(host, f"host-{host}")
    expect_offer(site, "job", job, 200)


def test_revoked_hosts_certify_nothing(site):
    job = Job(site, steps=100_000).reaches(100)
    for host in "h0", "h1":
        assert site.ask("revoke", f"host-{host}", "--note", "lost").returncode == 0
    revoked_at = job.step
    for node in site.nodes:
        node.kill()
        node.wait()
    shutil.rmtree(site.home / "n0")
    site.nodes = [site.serve(i) for i in range(3)]
    assert eventually(lambda: site.ask("ledger", "verify").returncode == 0, 60)
    expect_trouble(site, "job", job)
    assert int(site.resume("job").rpartition("-")[2]) <= revoked_at
    assert site.ask("verdicts", "job", "--timeout", "3s", holder="host-h0").returncode != 0, (
        "a revoked host can read"
    )


@pytest.mark.slow
def test_one_member_cannot_pose_as_two_hosts(site):
    """It has no credential but its own. It writes to two second spools, in the run's folder."""
    job = Job(site, steps=100_000, max_steps_per_s=10).reaches(20)
    folder = RunFolder(job.folder)
    run, membership = folder.identify("job")
    work = Work(attempt=1, step=10, kind=Work.gradient, inputs="any")
    *witnesses, victim = (Chip(host=h, name=f"{h}w0", serial=f"job/{h}w0") for h in HOSTS[:3])
    claims = [Claim(work=work, chip=chip, replay=True, fingerprint="a") for chip in witnesses]
    claims.append(Claim(work=work, chip=victim, fingerprint="b"))
    for chip in witnesses:
        spool = Spool(folder.overflow_spool(chip.host), run, chip, "", membership)
        spool.case_file(CaseFile(work=work, claims=claims))
    # Agents look there once a minute.
    assert not eventually(lambda: site.named("job"), 75), (
        f"a healthy chip is named: {site.ask('check', victim.host).stdout}"
    )


def test_hung_agents_show_as_trouble(site):
    job = Job(site, steps=100_000).reaches(100)
    site.signal_agents(signal.SIGSTOP)
    expect_trouble(site, "job", job)
    site.signal_agents(signal.SIGKILL)
    assert eventually(lambda: site.ask("status", "job").returncode == 0), (
        "the library did not replace the agents"
    )


def test_agents_that_hang_between_attempts_show_as_trouble(site):
    Job(site, steps=100).wait()
    site.offers("job", 100)
    time.sleep(3)
    site.signal_agents(signal.SIGSTOP)
    job = Job(site, site.resume("job"), steps=100_000).reaches(200)
    expect_trouble(site, job.folder, job)


@pytest.mark.slow
def test_a_chip_is_named_after_the_spools_disk_fills(site, small_disk):
    job = Job(site, broken={"h2": at("product", 330)}, steps=400).reaches(40)
    fill(site.spools)
    job.wait()
    expect_named(site, "job", "h2w0")
    expect_offer(site, "job", job, 329)


@pytest.mark.slow
def test_a_chip_is_named_with_spools_full_from_the_start(site, small_disk):
    fill(site.spools)
    job = Job(site, broken={"h2": at("product", 70)}).wait()
    expect_named(site, "job", "h2w0")
    expect_offer(site, "job", job, 69)


@pytest.mark.slow
def test_a_chip_is_named_with_spools_and_folder_on_one_full_disk(site, small_disk):
    keys = {"folder": str(site.spools / "run"), "steps": 400}
    job = Job(site, broken={"h2": at("product", 330)}, **keys).reaches(60)
    fill(site.spools)
    job.wait()
    expect_trouble(site, "job", job)
    (site.spools / "filler").unlink()
    repair_once_named(site, "h2w0")
    job = Job(site, site.resume("job"), **keys).wait()
    expect_offer(site, "job", job, 400)
    expect_named(site, "job", "h2w0")


def test_only_an_operator_lifts_a_halt_and_it_stays_lifted(site):
    keys = {"replay_share": 1, "micro_batches": 1}
    Job(site, broken={"h2": at("batch", 70)}, **keys).wait()
    expect_named(site, "job", "h2w0")
    assert site.ask("lift-halt", "job", "--note", "mine", holder="host-h0").returncode != 0, (
        "a host lifted the halt"
    )
    trusted = site.resume("job", "--accept-doubtful")
    Job(site, trusted, on=HOSTS[4:], steps=120, **keys).wait()
    assert not site.offers("job", 120, 4), "a halted run was certified"
    assert site.ask("lift-halt", "job", "--trust", trusted, "--note", "h2 replaced").returncode == 0
    for node in site.nodes:
        node.kill()
        node.wait()
    site.nodes = [site.serve(i) for i in range(3)]
    eventually(lambda: site.resume("job"))
    job = Job(site, site.resume("job"), on=HOSTS[4:], **keys).wait()
    expect_offer(site, "job", job, 200)


def test_a_faulty_sender_is_the_lone_suspect(site):
    job = Job(
        site, broken={"h5": at("send", 30, 60, 90, 120, peers=3)}, hosts=8, on_named="repair"
    ).wait()
    expect_suspected_path(site, "job", "h5w0")
    expect_offer(site, "job", job, 200)


def test_a_faulty_receiver_is_the_lone_suspect_across_restarts(site):
    broken = {"h2": at("receive", 30)}
    job = Job(site, broken=broken).wait()
    expect_offer(site, "job", job, 29)
    expect_named(site, "job")
    others = ["h3", "h2", "h7", "h0"]
    for step in 60, 70, 80:
        job = Job(site, site.resume("job"), {"h2": at("receive", step)}, on=others).wait()
        expect_offer(site, "job", job, step - 1)
        expect_named(site, "job")
    Job(site, site.resume("job"), {"h2": at("receive", 90)}, on=others[::-1]).wait()
    expect_suspected_path(site, "job", "h2w0")


def test_a_faulty_network_card_is_the_lone_suspect(site):
    """It damages everything: the rendezvous, headers, tallies and the side channel too."""
    keys, resume = {"steps": 600, "on_named": "repair", "on_worker_loss": "rejoin"}, None
    for seed in range(6):
        job = Job(site, resume, {"h2": {"kind": "nic", "rate": 0.004, "seed": seed}}, **keys)
        eventually(lambda job=job: any(p.poll() is not None for p in job.processes), 25)
        time.sleep(1)
        job.kill()
        time.sleep(2)
        if job.step == keys["steps"]:
            break
        resume = site.resume("job") or "from-scratch"
    expect_suspected_path(site, "job", "h2w0")
    expect_offer(site, "job", job, 600)
