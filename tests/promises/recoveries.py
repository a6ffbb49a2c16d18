"""The stories of looking back, and of what `supervise` does after a naming. See stories.py."""

import contextlib
import shutil
import time

from tests.promises.cluster import BIN, background, until
from tests.promises.jobs import FINISHED, STOPPED, TorchJob, kill

CLEARED, UNSETTLED, ERRED = 0, 1, 6


def faulty_job(make, draws, spec, erred_before, logged=True):
    """One host is named in a late step. It may have erred unseen in an early one."""
    spec = spec | {"fsdp": draws.random() < 0.5, "logged": True}
    job = make(TorchJob, spec, replay_log=logged, replay_share=1e-6)
    # Samples would see an error in step 1, and in step 10, which has an outlier.
    named, unseen = draws.randrange(15, 20), draws.choice([*range(2, 10), 11])
    job.fault = {"host": draws.choice(job.hosts), "op": "aten::addmm", "steps": [named]}
    job.record("checks see", steps=[named])
    if erred_before:
        job.fault |= {"steps": [unseen, named], "other ops": {unseen: "aten::gelu_backward"}}
        job.record("screen is blind")
    return job


def look_back(job, hosts):
    """Returns the exit code of `look-back`. Then it records what the service says and offers."""
    for _ in range(10):
        args = BIN, "look-back", job.folder, "--timeout", "60s", "--", *job.script()
        if (code := job.wait([job.spawn(*args, hosts=hosts)])) not in (3, 5):
            break
    job.command("status", job.folder)
    job.resume_point()
    return code


@contextlib.contextmanager
def spoilt_log(job, how, twin):
    """Spoils the faulty host's part of the log, or all of it, and puts it back afterwards."""
    log, rank = job.folder / "replay-log", job.hosts.index(job.fault["host"])
    sound = shutil.copytree(log, job.home / "sound-log")
    (own,) = log.glob(f"rank-{rank}/*.log")
    data = bytearray(own.read_bytes())
    if how == "missing":
        own.unlink()
    elif how == "cut":
        own.write_bytes(data[: len(data) // 4])
    elif how == "damaged":
        data[len(data) // 4 :: 97] = bytes(each ^ 1 for each in data[len(data) // 4 :: 97])
        own.write_bytes(data)
    else:  # It has a healthy run's files of the same hosts, under this run's names.
        for each in log.glob("rank-*/*.log"):
            shutil.copyfile(next(twin.folder.glob(f"replay-log/{each.parent.name}/*.log")), each)
    yield
    shutil.rmtree(log)
    sound.rename(log)


def by_hand(make, draws, spec, erred_before):
    """A look back is tried with each kind of bad log and bad replayer, and then with sound ones."""
    job = faulty_job(make, draws, spec, erred_before)
    host, last = job.fault["host"], job.fault["steps"][-1] - 1
    twin = make(TorchJob, job.spec, **job.options)
    twin.hosts = job.hosts
    twin.train(31, FINISHED)
    job.train(32, STOPPED)
    job.settle(51, named=[host])
    # An error that a bad log still shows rightly ends the look back.
    is_early = erred_before and job.fault["steps"][0] <= last // 4 + 1
    for how in ("missing", "another run's") + ("cut", "damaged") * (not is_early):
        with spoilt_log(job, how, twin):
            job.expect(127, f"a log that is {how}", look_back(job, job.new_hosts(2)), UNSETTLED)
    job.fault["replayers"] = dict.fromkeys(alike := job.new_hosts(2), "errs")
    job.expect(127, "two replayers with one fault", look_back(job, alike), UNSETTLED)
    job.expect(127, "the named host as a replayer", look_back(job, [host]), UNSETTLED)
    job.record("beyond replay", host=host, step=last)
    job.expect(51, "what `resume` offers meanwhile", offered_step(job) < last, True)
    errs, dies, *sound = job.new_hosts(4)
    job.fault["replayers"] = {errs: "errs", dies: "dies"}
    look_back(job, [dies])
    code = look_back(job, [errs, *sound])
    job.expect(124 + erred_before, "sound replayers", code, ERRED if erred_before else CLEARED)
    job.expect(127, "the faulty replayers ran", set(alike) <= job.failed_replayers, True)
    if not erred_before:
        job.expect(130, "the step that `resume` offers", offered_step(job), last)
    for each in *alike, errs, dies:
        job.expect(126, f"`check` of {each}", job.command("check", each, "--serials", each)[0], 0)


def offered_step(job):
    code, body = job.command("resume", job.folder, "--accept", "screened")
    return body.get("step", 0) if code == 0 else 0


def supervised(job, spares, *flags, meanwhile=None):
    """Runs `supervise` to its end, and keeps asking for the status.

    `meanwhile` is given the supervisor, and returns the one that is to be waited for.
    """

    def keep_asking():
        while not ended:
            job.ask_once("status", job.folder)
            time.sleep(1)

    ended, job.patience_s = False, 300
    supervisor, client = job.supervise(spares, *flags), background(keep_asking)
    code = job.wait([meanwhile(supervisor) if meanwhile else supervisor])
    job.record("supervise ended", code=code)
    ended = True
    client.join()
    job.settle(129, named=[job.fault["host"]] if "host" in job.fault else [], ends="screened")


def repaired(job):
    job.record("repairing", host=job.fault["host"])
    job.command("repair", job.fault["host"], "--note", "replaced")
    with job.cluster.one_fault:  # It also exits with 1 while a node is down.
        job.expect(132, "`status` after the repair", job.command("status", job.folder)[0], 0)


def with_no_step_redone(make, draws, spec):
    job = faulty_job(make, draws, spec, erred_before=False)
    job.record("nothing to redo")
    supervised(job, job.new_hosts(draws.choice([1, 2])))
    repaired(job)


def from_an_earlier_error(make, draws, spec):
    """A spare is faulty, and the supervisor is killed while the job trains on in doubt."""
    job = faulty_job(make, draws, spec | {"steps": 60}, erred_before=True)
    spares = job.new_hosts(3)
    job.fault["replayers"] = {spares[-1]: draws.choice(["errs", "dies"])}

    def meanwhile(supervisor):
        named = job.fault["steps"][-1]
        until(lambda: job.step > named or supervisor.poll() is not None, 600)
        job.disturb("kill agent")
        kill([supervisor])
        supervisor.wait()
        job.record("process fault", fault="kill supervisor")
        return job.supervise(spares)

    supervised(job, spares, meanwhile=meanwhile)
    repaired(job)


def without_a_log(make, draws, spec):
    job = faulty_job(make, draws, spec, erred_before=True, logged=False)
    supervised(job, job.new_hosts(1))
    repaired(job)


def idle_spares_fail(make, draws, spec):
    """Two spares have the same fault, and replay a healthy job's steps."""
    job = make(TorchJob, spec | {"steps": 200, "logged": True}, replay_log=True)
    job.fault = {"replayers": dict.fromkeys(spares := job.new_hosts(2), "errs")}
    job.record("nothing to redo")
    supervised(job, spares, "--idle-replays", "1s")
    job.expect(125, "the spares replayed", bool(job.failed_replayers), True)
