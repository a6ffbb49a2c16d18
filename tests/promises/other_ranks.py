"""The stories of runs that go on with fewer or more ranks. See stories.py.

Their references go from one number of ranks to the next without the audit.
"""

from tests.promises import recoveries, saves
from tests.promises.jobs import FINISHED, STOPPED, ElasticJob

KILLED = 1


def elastic_job(make, draws, spec, *stretches, **options):
    spec = spec | {"steps": stretches[-1][1], "stretches": stretches, "fsdp": draws.random() < 0.5}
    return make(ElasticJob, spec, **options)


def prove(job):
    hosts = job.new_hosts(5)
    job.expect(142, "verify", job.verify(flags=("--hosts", ",".join(hosts))), 0)
    job.settle(142, ends="clean")


def killed_while_resharding(make, draws, spec):
    """Before each stretch, jobs of other sizes die as they load, or before their first save."""
    first, second, sizes = 4 * draws.randrange(1, 4) + 1, 21, draws.sample([3, 4, 5], 3)
    job = elastic_job(make, draws, spec, *zip(sizes, (first, second, 30), strict=True))
    hosts, done = job.new_hosts(5), 0
    for ranks, last in job.spec["stretches"]:
        for moment in draws.sample(range(24), 2) if done else ():
            job.hosts = draws.sample(hosts, draws.choice([3, 4, 5]))
            disk = {"host": draws.choice(job.hosts), "does": "kills", "moment": moment, "step": 1}
            job.fault = {"disk": disk, "dies in": done + 2}
            job.train(141, KILLED)
            job.expect(141, "the newest certified step", saves.certified_steps(job)[-1], done)
        job.hosts, job.fault = draws.sample(hosts, ranks), {"leaves after": last % 30}
        job.train(141, FINISHED)
        job.expect(140, "the last checkpoint", saves.certified_steps(job)[-1], done := last)
    job.settle(141, ends="screened")
    prove(job)


def faults(job, host, named, unseen):
    job.fault = {"host": host, "op": "aten::addmm", "steps": [named]}
    job.record("checks see", steps=[named])
    if unseen:
        job.fault |= {"steps": [unseen, named], "other ops": {unseen: "aten::gelu_backward"}}
        job.record("screen is blind")


def shrinks(make, draws, spec, erred_before):
    """No spare is left. The hosts' command fails every other time, and lists the named one."""
    named, unseen = draws.randrange(15, 20), draws.choice([3, 5, 6, 7, 8, 9, 11]) * erred_before
    kept = (unseen - 1) // 4 * 4 if unseen else named - 1
    options = {"replay_log": True, "replay_share": 1e-6}
    job = elastic_job(make, draws, spec | {"logged": True}, (4, kept), (3, 30), **options)
    faults(job, draws.choice(job.hosts), named, unseen)
    ask = f"if rm asked; then echo {' '.join(job.hosts)}; else touch asked; exit 1; fi"
    recoveries.supervised(job, [], "--need-at-least", 3, "--hosts-from", ask, "--hosts-wait", "15s")
    job.fault = {}
    prove(job)


def erred_on_other_ranks(make, draws, spec):
    """A chip errs unseen as one rank of four, and is named as another rank of three."""
    options = {"replay_log": True, "replay_share": 1e-6, "checkpoint_keep": 0}
    job = elastic_job(make, draws, spec | {"logged": True}, (4, 13), (3, 24), **options)
    unseen = draws.randrange(5, 10)
    faults(job, host := job.hosts[3], 19, unseen)
    job.fault["leaves after"] = 13
    job.train(141, FINISHED)
    job.drain()
    job.hosts = draws.sample([host, *job.hosts[:2]], 3)
    job.train(32, STOPPED)
    job.settle(51, named=[host])
    code = recoveries.look_back(job, job.new_hosts(2))
    job.expect(144, "the look back", code, recoveries.ERRED)
    job.expect(144, "the step on offer", recoveries.offered_step(job), (unseen - 1) // 4 * 4)
