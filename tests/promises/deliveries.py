"""The stories of `deliver`, and of the marks of exports. See stories.py."""

import subprocess
import time

import torch
from safetensors.torch import load_file

from tests.promises import recoveries
from tests.promises.cluster import BIN, until
from tests.promises.jobs import FINISHED, STOPPED, TorchJob, kill


def exporting_job(make, draws, spec, **options):
    spec = spec | {"steps": 22, "exports": True, "logged": True, "fsdp": draws.random() < 0.5}
    return make(TorchJob, spec, replay_log=True, replay_share=1e-6, **options)


def check(out, *flags):
    return subprocess.run([BIN, "check-model", out, *flags], capture_output=True).returncode


def deliver(job, name, *flags):
    """Returns the grade of what was delivered, or None. That must be the script's own export."""
    code, body = job.command("deliver", job.folder, out := job.home / name, *flags)
    job.expect(145, "a folder after `deliver`", out.exists(), code == 0)
    if code == 0:
        compare(job, out)
        return body["certificate"]["grade"]


def compare(job, out):
    got, want = load_file(out / "model.safetensors"), torch.load(job.home / "export.pt")
    same = got.keys() == want.keys() and all(torch.equal(got[name], want[name]) for name in want)
    job.expect(145, "the delivered weights are the last", same, True)
    job.expect(145, "`check-model`", check(out, "--accept", "screened"), 0)


def delivered(make, draws, spec):
    """The job is killed, and so are deliveries, at drawn moments after their drafts appear."""
    job, unproved = exporting_job(make, draws, spec), ("--accept", "screened")
    job.fault = {"dies in": draws.randrange(9, 23)}
    job.wait(job.launch())
    job.drain()
    job.expect(145, "a killed job's model", deliver(job, "early", *unproved), None)
    job.fault = {}
    job.train(35, FINISHED)
    job.settle(140, ends="screened")
    job.expect(145, "an unproved model", deliver(job, "unasked"), None)
    for number in range(4):
        out, draft = job.home / f"cut-{number}", job.home / f".cut-{number}.partial"
        process = job.spawn(BIN, "deliver", job.folder, out, *unproved)
        until(lambda p=process, d=draft: any(d.glob("*")) or p.poll() is not None, 120, 0.002)
        time.sleep(draws.uniform(0, 2) ** 3 / 4)
        kill([process])
        process.wait()
        job.record("process fault", fault="kill deliver")
        if out.exists():
            compare(job, out)
        else:
            if draft.exists():  # Its child may take a moment to die.
                subprocess.run(["flock", "--wait", "30", draft, "true"])
            job.expect(145, "a second try", deliver(job, out.name, *unproved), "screened")
    job.expect(47, "verify", job.verify(), 0)
    job.expect(145, "a proved model", deliver(job, "proved"), "clean")


def doubted_afterwards(make, draws, spec):
    """Another run names a chip of a finished one, which may have erred there unseen."""
    job, other = exporting_job(make, draws, spec), make(TorchJob, spec)
    host, erred = draws.choice(job.hosts), draws.random() < 0.5
    if erred:
        job.fault = {"host": host, "op": "aten::gelu_backward", "steps": [draws.randrange(13, 23)]}
        job.record("screen is blind")
    job.train(31, FINISHED)
    job.settle(140, ends="screened")
    job.expect(145, "the first model", deliver(job, "model", "--accept", "screened"), "screened")
    (job.home / "export.pt").rename(job.home / "renamed.pt")
    other.hosts, other.fault = job.hosts, {"host": host, "op": "aten::addmm", "steps": [6]}
    other.train(32, STOPPED)
    other.settle(39, named=[host])

    def expect_marks(when, marked):
        marks = job.home / "model/IN-DOUBT.txt", job.home / "renamed.pt.IN-DOUBT.txt"
        job.expect(146, f"the marks {when}", [each.exists() for each in marks], [marked] * 2)
        code = check(job.home / "model", "--accept", "screened")
        job.expect(146, f"`check-model` {when}", code, int(marked))

    job.expect(146, "`exports`", job.command("exports", job.folder)[0], 1)
    expect_marks("after the naming", True)
    job.expect(145, "a model in doubt", deliver(job, "second", "--accept", "screened"), None)
    recoveries.look_back(job, job.new_hosts(2))
    job.command("exports", job.folder)
    expect_marks("after the look back", erred)
    (job.home / "renamed.pt").rename(job.home / "export.pt")
    grade = deliver(job, "third", "--accept", "screened")
    job.expect(145, "a model after the look back", grade, None if erred else "screened")
