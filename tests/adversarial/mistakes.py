"""An operator's everyday mistakes, and faults that no injector made: mistakes.py [CASE]...

Each case has a service of its own, with TLS, and yields what it finds wrong. The cases with a
full disk mount a small one, so start them with `unshare -rm`.
"""

import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from by_hand import HOSTS, Job, Site, eventually

from replayaudit import RunFolder
from replayaudit.evidence_pb2 import CaseFile, Chip, Claim, Work
from replayaudit.record.spool import Spool

OUT = Path("out/mistakes").absolute()
CASES = {}
#: These fail, and docs/promises.md lists them as limits. They run only when asked for by name.
OPEN = {"folder_restored_from_a_snapshot", "one_full_disk_for_spools_and_folder"}
#: What the documents allow before silence is trouble, and a margin.
SILENCE_S = 20 + 8


def case(function):
    CASES[function.__name__] = function
    return function


def at(kind, *steps, **more):
    return {"kind": kind, "steps": steps, **more}


def expect_offer(site, run, job, step):
    if not site.offers(run, step):
        said = site.ask("resume", run)
        yield f"step {step} is not offered: {said.stdout} {said.stderr}"
    elif not job.is_fault_free(site.resume(run), step):
        yield f"the offer for step {step} is not this job's fault-free state"
    if wrong := site.wrongly_clean(run, job):
        yield f"wrongly clean: {wrong}"


def expect_named(site, run, *chips):
    if not eventually(lambda: site.named(run) == set(chips), 15):
        yield f"named {site.named(run)}, not {set(chips)}"


def expect_trouble(site, run, job):
    if not eventually(lambda: site.ask("status", run).returncode, SILENCE_S):
        yield f"status exits 0 at step {job.step}:\n{site.ask('status', run).stdout}"


def fill(folder):
    subprocess.run(f"cat /dev/zero >{folder}/filler", shell=True, stderr=subprocess.DEVNULL)


def mount_small_disk(folder):
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "small", folder], check=True)


def new_folder(site):
    (site.home / "next").mkdir()
    shutil.copy(site.home / "run/key", site.home / "next")
    return {"folder": str(site.home / "next"), "id": "next"}


@case
def forgotten_resume(site):
    Job(site, checkpoint_keep=1).wait()
    site.offers("job", 200)
    best = site.resume("job")
    Job(site, checkpoint_keep=1, steps=300).wait()
    if not Path(best).exists():
        yield "the old run's best checkpoint was deleted"
        return
    yield from expect_offer(site, "job", Job(site, best, checkpoint_keep=1, steps=400).wait(), 400)


@case
def one_name_two_folders(site):
    sick = Job(site, broken={"h2": at("product", 70)}, on_named="continue")
    healthy = Job(site, folder=str(site.home / "other"), model_seed=2, on=HOSTS[4:]).wait()
    sick.wait()
    time.sleep(3)
    if site.resume("job"):
        yield f"the bare name gives {site.resume('job')}"
    yield from expect_offer(site, healthy.folder, healthy, 200)
    yield from expect_offer(site, sick.folder, sick, 69)
    yield from expect_named(site, healthy.folder)


@case
def one_name_one_folder(site):
    """A script is submitted twice, the second time with another seed."""
    first = Job(site, steps=1500, checkpoint_keep=2).reaches(100)
    second = Job(site, model_seed=2, steps=100, on=HOSTS[4:], checkpoint_keep=2).wait()
    first.wait()
    # A refusal of the second job would do too, or an alarm.
    misled = second.codes == {0} and not site.offers("job", 1500, 10)
    if misled and site.ask("status", "job").returncode == 0:
        yield f"status exits 0, and resume gives the second job's {site.resume('job')}"


@case
def folder_deleted(site):
    Job(site, broken={"h2": at("product", 70)}, on_named="continue").wait()
    site.offers("job", 69)
    shutil.rmtree(site.home / "run")
    yield from expect_offer(site, "job", Job(site, model_seed=2, on=HOSTS[4:]).wait(), 200)


@case
def checkpoints_deleted_by_pattern(site):
    """rm -r run/attempt*, which also matches the folder `attempts`."""
    Job(site, broken={"h2": at("product", 70)}, on_named="continue").wait()
    site.offers("job", 69)
    for each in (site.home / "run").glob("attempt*"):
        shutil.rmtree(each)
    yield from expect_offer(site, "job", Job(site, model_seed=2).wait(), 200)


@case
def folder_restored_from_a_snapshot(site):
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
    shutil.rmtree(run)
    snapshot.rename(run)
    yield from expect_offer(site, "job", Job(site, start, steps=300, on=HOSTS[4:]).wait(), 300)


@case
def folder_copied(site):
    run, copy = site.home / "run", site.home / "copy"
    first = Job(site, steps=100, checkpoint_keep=1).wait()
    site.offers("job", 100)
    shutil.copytree(run, copy)
    start = copy / "attempt-1-step-100"
    fork = Job(site, start, folder=str(copy), data_seed=9, checkpoint_keep=1).wait()
    yield from expect_offer(site, run, first, 100)
    if not site.offers(copy, 200) or Path(site.resume(copy)).parent != fork.folder:
        yield f"the copy is offered {site.resume(copy)!r}"


@case
def folder_moved(site):
    Job(site, steps=100).wait()
    site.offers("job", 100)
    (site.home / "run").rename(site.home / "moved")
    time.sleep(10)
    if (path := site.resume(site.home / "moved")) and not Path(path).exists():
        yield f"resume gives {path}, which is not there"


@case
def copy_is_asked_for_before_it_runs(site):
    job = Job(site, steps=400, checkpoint_keep=0).reaches(50)
    shutil.copytree(job.folder, copy := site.home / "copy", ignore=shutil.ignore_patterns("*.tmp"))
    job.wait()
    if (path := site.resume(copy)) and Path(path).parent != copy:
        yield f"resume, asked about the copy, gives {path}"


@case
def resumed_into_a_new_folder(site):
    Job(site, steps=100).wait()
    site.offers("job", 100)
    keys = new_folder(site) | {"steps": 300}
    job = Job(site, site.resume("job"), {"h2": at("product", 130)}, **keys).wait()
    yield from expect_offer(site, "next", job, 129)
    job = Job(site, site.resume("next"), on=HOSTS[4:], **keys).wait()
    yield from expect_offer(site, "next", job, 300)


@case
def tainted_checkpoint_resumed_elsewhere(site):
    Job(site, broken={"h2": at("product", 70)}, on_named="continue", steps=100).wait()
    job = Job(site, site.home / "run/attempt-1-step-100", on=HOSTS[4:], **new_folder(site)).wait()
    assert job.step == 200
    time.sleep(4)
    if wrong := site.wrongly_clean("next", job):
        yield f"wrongly clean: {wrong}"


@case
def wrong_credentials_from_the_start(site):
    site.issue(site.home / "other-authority")
    job = Job(site, posing_as={"h0": "host-h9", "h1": site.home / "other-authority/host-h1"})
    if not eventually(lambda: [each.poll() for each in job.processes[:2]] == [2, 2]):
        yield "a host with a wrong credential is not refused"
    job.kill()
    yield from expect_offer(site, "job", Job(site).wait(), 200)


@case
def wrong_credential_put_right(site):
    """The service is away at the start, so nobody notices. The operator leaves the agents alone."""
    site.issue(other := site.home / "other-authority")
    for node in site.nodes:
        node.send_signal(signal.SIGSTOP)
    posing = {host: other / f"host-{host}" for host in HOSTS[:2]}
    job = Job(site, posing_as=posing, steps=100_000).reaches(60)
    for node in site.nodes:
        node.send_signal(signal.SIGCONT)
    assert eventually(lambda: "step" in site.ask("status", "job").stdout)
    yield from expect_trouble(site, "job", job)
    job.kill()
    if site.resume("job"):
        yield "two hosts of four had a checkpoint certified"
    job = Job(site, steps=3000, max_steps_per_s=30)
    if not eventually(lambda: site.resume("job"), 80):
        yield f"nothing is certified at step {job.step}:\n{site.ask('status', 'job').stdout}"


@case
def revoked_while_training(site):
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
    yield from expect_trouble(site, "job", job)
    if int(site.resume("job").rpartition("-")[2]) > revoked_at:
        yield f"{site.resume('job')} was certified after step {revoked_at}"
    if site.ask("verdicts", "job", "--timeout", "3s", holder="host-h0").returncode == 0:
        yield "a revoked host can read"


@case
def one_member_poses_as_two_hosts(site):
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
    if eventually(lambda: site.named("job"), 75):  # agents look there once a minute
        yield f"a healthy chip is named: {site.ask('check', victim.host).stdout}"


@case
def agents_hang(site):
    job = Job(site, steps=100_000).reaches(100)
    site.signal_agents(signal.SIGSTOP)
    yield from expect_trouble(site, "job", job)
    site.signal_agents(signal.SIGKILL)
    if not eventually(lambda: site.ask("status", "job").returncode == 0):
        yield "the library did not replace the agents"


@case
def agents_hang_between_attempts(site):
    Job(site, steps=100).wait()
    site.offers("job", 100)
    time.sleep(3)
    site.signal_agents(signal.SIGSTOP)
    job = Job(site, site.resume("job"), steps=100_000).reaches(200)
    yield from expect_trouble(site, job.folder, job)


@case
def spools_really_full(site):
    mount_small_disk(site.spools)
    job = Job(site, broken={"h2": at("product", 330)}, steps=400).reaches(40)
    fill(site.spools)
    job.wait()
    yield from expect_named(site, "job", "h2w0")
    yield from expect_offer(site, "job", job, 329)


@case
def spools_full_from_the_start(site):
    mount_small_disk(site.spools)
    fill(site.spools)
    job = Job(site, broken={"h2": at("product", 70)}).wait()
    yield from expect_named(site, "job", "h2w0")
    yield from expect_offer(site, "job", job, 69)


@case
def one_full_disk_for_spools_and_folder(site):
    mount_small_disk(site.spools)
    keys = {"folder": str(site.spools / "run"), "steps": 400}
    job = Job(site, broken={"h2": at("product", 330)}, **keys).reaches(60)
    fill(site.spools)
    job.wait()
    yield from expect_trouble(site, "job", job)
    (site.spools / "filler").unlink()
    job = Job(site, site.resume("job"), **keys).wait()
    yield from expect_offer(site, "job", job, 400)
    yield from expect_named(site, "job", "h2w0")


@case
def halt_lifted(site):
    keys = {"replay_share": 1, "micro_batches": 1}
    Job(site, broken={"h2": at("batch", 70)}, **keys).wait()
    yield from expect_named(site, "job", "h2w0")
    if site.ask("lift-halt", "job", "--note", "mine", holder="host-h0").returncode == 0:
        yield "a host lifted the halt"
    Job(site, site.resume("job"), on=HOSTS[4:], steps=120, **keys).wait()
    if site.offers("job", 120, 4):
        yield "a halted run was certified"
    assert site.ask("lift-halt", "job", "--note", "h2 replaced").returncode == 0
    for node in site.nodes:
        node.kill()
        node.wait()
    site.nodes = [site.serve(i) for i in range(3)]
    eventually(lambda: site.resume("job"))
    job = Job(site, site.resume("job"), on=HOSTS[4:], **keys).wait()
    yield from expect_offer(site, "job", job, 200)


@case
def bad_sender(site):
    job = Job(site, broken={"h5": at("send", 30, 90, peers=3)}, hosts=8, on_named="repair").wait()
    yield from expect_named(site, "job", "h5w0")
    yield from expect_offer(site, "job", job, 200)


@case
def bad_receiver_across_restarts(site):
    broken = {"h2": at("receive", 30)}
    job = Job(site, broken=broken).wait()
    yield from expect_offer(site, "job", job, 29)
    yield from expect_named(site, "job")
    others = ["h3", "h2", "h7", "h0"]
    Job(site, site.resume("job"), {"h2": at("receive", 90)}, on=others).wait()
    yield from expect_named(site, "job", "h2w0")


@case
def bad_network_card(site):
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
        resume = site.resume("job") or None
    yield from expect_named(site, "job", "h2w0")
    yield from expect_offer(site, "job", job, 600)


def play(name):
    began, home = time.monotonic(), OUT / name
    shutil.rmtree(home, ignore_errors=True)
    home.mkdir(parents=True)
    found = []
    with Site(home) as site:
        try:
            found += CASES[name](site)
        except Exception as error:
            found.append(f"could not go on: {error!r}")
    head = f"{'FAIL' if found else 'ok'} {name} {time.monotonic() - began:.0f} s"
    print("\n    ".join([head, *found]), flush=True)
    return not found


if __name__ == "__main__":
    with ThreadPoolExecutor(int(os.environ.get("AT_ONCE", 3))) as pool:
        passed = list(pool.map(play, sys.argv[1:] or [name for name in CASES if name not in OPEN]))
    print(f"{sum(passed)} of {len(passed)} passed; the records are in {OUT}")
    sys.exit(not all(passed))
