"""The stories of saves that run beside training, on a disk that fails. See stories.py."""

from pathlib import Path

from tests.promises.cluster import small_disk
from tests.promises.jobs import FINISHED, STOPPED, TorchJob

#: About as many calls as a rank makes on one checkpoint's files. Rank 0 makes more.
CALLS = 12


def saving_job(make, draws, spec, **options):
    spec = spec | {"steps": 40, "fsdp": draws.random() < 0.5}
    return make(TorchJob, spec, **{"checkpoint_keep": draws.choice([0, 1])} | options)


def trouble(job, does, **more):
    """For `BadDisk`. It strikes at one moment of each save from `step` on, which may drift."""
    rank = job.draws.randrange(job.size)
    moment = job.draws.randrange(CALLS * (1 if rank else 2))
    return {"disk": {"host": job.hosts[rank], "does": does, "moment": moment, "step": 1} | more}


def certified_steps(job):
    """Reads every certified checkpoint that is left, and what `resume` offers."""
    job.drain()
    listed = job.command("checkpoints", job.folder)[1].get("checkpoints", ())
    certified = [each for each in listed if each.get("grade") in ("screened", "clean")]
    for each in (each for each in certified if job.is_there(each["path"])):
        step, state = each.get("step", 0), job.files(each)["state"]
        job.expect(137, f"the certified files of step {step}", state, job.states[step])
    steps = sorted({each.get("step", 0) for each in certified})
    if steps[1:]:
        offered = Path(job.resume_point() or "-0").name.rpartition("-")[2]
        job.expect(137, "the step on offer", int(offered), steps[-1])
    return steps


def killed_in_saves(make, draws, spec):
    job = saving_job(make, draws, spec)
    for step in 8, 16, 24, 32:
        job.fault = trouble(job, "kills", step=step)
        job.wait(job.launch())
        certified_steps(job)
    job.expect(137, "a rank was killed in a save", job.disk_faults > 0, True)
    job.fault = {}
    job.train(137, FINISHED)
    certified_steps(job)
    job.settle(137, ends="screened")


def passing_errors(make, draws, spec):
    job = saving_job(make, draws, spec)
    job.fault = trouble(job, "fails", moment=draws.randrange(CALLS), drifts=True)
    job.train(139, FINISHED)
    job.expect(139, "the disk failed", job.disk_faults > 0, True)
    job.expect(139, "the certified steps", certified_steps(job), list(range(0, 41, 4)))
    job.settle(139, ends="screened")


def full_disk(make, draws, spec):
    """The disk fills at some moment of a save, and has room again two or three saves later."""
    job, step = saving_job(make, draws, spec), 4 * draws.randrange(2, 6)
    # A verifier may not write in a folder that has a mount beneath it, as its home would then have.
    small_disk(disk := job.home.with_name(f"{job.name}-disk"), 64)
    job.folder = disk / "run"
    job.fault = trouble(job, "fills", step=step, until=step + draws.randrange(6, 12))
    job.fault["disk"]["moment"] %= CALLS // 2
    job.train(137, FINISHED)
    job.expect(137, "the disk filled", job.disk_faults > 0, True)
    job.expect(137, "the save before it", step - 4 in certified_steps(job), True)
    job.settle(137, ends="screened")
    job.expect(47, "verify", job.verify(), 0)


def alarm_in_a_slow_save(make, draws, spec):
    job, wrong = saving_job(make, draws, spec), 4 * draws.randrange(2, 6) + draws.randrange(1, 4)
    job.accepts_doubtful, slot = True, draws.randrange(job.size)
    job.fault = trouble(job, "crawls", step=wrong - 3)
    job.fault |= {"host": (host := job.hosts[slot]), "op": "aten::addmm", "steps": [wrong]}
    job.train(138, STOPPED)
    job.expect(138, "the rescue", certified_steps(job)[-1], wrong - 1)
    job.settle(138, named=[host])
    job.hosts[slot], job.fault = job.new_hosts(1)[0], {}
    job.train(35, FINISHED)
    job.settle(35, ends="screened")
