"""The workloads, or stories. Each takes a function that makes its job, and the random draws.

A number given to `train`, `settle` or `expect` is that of the promise in tests/promises.md.
"""

import ctypes
import shlex
import socket
import struct
import time
from functools import partial
from pathlib import Path

from tests.promises.cluster import BIN, HOST, until
from tests.promises.jobs import (
    FINISHED,
    PEER_LOST,
    REFUSED,
    STOPPED,
    ExactJob,
    TorchJob,
    TrainerJob,
    kill,
)

EXACT = {"micro_batches": 1, "features": ["momentum"]}
SHORT = EXACT | {"steps": 400, "checkpoint_every": 40, "max_steps_per_s": 50, "rescue": True}
LONG = EXACT | {"steps": 21000, "checkpoint_every": 1000, "max_steps_per_s": 1000, "rescue": False}
TORCH = {"steps": 24, "fsdp": False, "views": False, "perturbs": False}
MISHAPS = "kill worker", "kill worker", "pause worker", "kill agent", "pause agent"
SO_ATTACH_FILTER = 26


def mishaps(job, draws, number=2):
    last = job.spec["steps"] * 3 // 4
    return [(draws.randrange(5, last), draws.choice(MISHAPS)) for _ in range(number)]


def exact_healthy(make, draws):
    job = make(ExactJob, SHORT)
    job.train(36, FINISHED, mishaps=mishaps(job, draws, 4))
    newest = job.settle(26, ends="clean")
    job.record("file damaged", path=newest)
    with open(Path(newest) / "shard-1.bin", "r+b") as file:
        file.write(b"rot!")
    job.expect(42, "resume falls back", job.resume_point() not in (newest, None), True)


def exact_faulty(make, draws):
    """A chip is named, is refused, and is repaired in vain. A spare takes its place."""
    job, slot = make(ExactJob, SHORT), draws.randrange(4)
    host, first = job.hosts[slot], draws.randrange(50, 250)
    job.fault = {"host": host, "steps": list(range(first, 370, 30))}
    job.train(32, STOPPED, mishaps=[(first - draws.choice([1, 2, 20]), draws.choice(MISHAPS))])
    job.settle(5, named=[host])
    job.expect(21, "check of a named host", job.command("check", host)[0], 1)
    job.fault = {}
    job.train(21, STOPPED)
    job.record("repairing", host=host)
    job.command("repair", host, "--note", "reseated")
    job.expect(21, "check of a repaired host", job.command("check", host)[0], 0)
    job.fault = {"host": host, "steps": [380]}
    # While the service is away, the job cannot know of the repair, and takes no step.
    until(lambda: job.train(20, STOPPED) != STOPPED or job.step, 120, pause_s=3)
    job.settle(20, named=[host, host])
    job.hosts[slot], job.fault = job.new_hosts(1)[0], {}
    job.train(35, FINISHED)
    job.settle(35, ends="clean")


def exact_goes_on(make, draws, policy, promise):
    job, first = make(ExactJob, SHORT, on_named=policy), draws.randrange(50, 250)
    job.fault = {"host": draws.choice(job.hosts), "steps": list(range(first, 400, 30))}
    job.train(promise, FINISHED, mishaps=mishaps(job, draws))
    job.settle(promise, named=[job.fault["host"]], ends=policy == "repair" and "clean")


def one_step_in_5000(make, draws):
    job, first = make(ExactJob, LONG), draws.randrange(100, 1000)
    job.fault = {"host": draws.choice(job.hosts), "steps": list(range(first, 21000, 5000))}
    job.train(5, STOPPED)
    job.settle(5, named=[job.fault["host"]])


def damaged_messages(make, draws, spec, steps, promise):
    job = make(ExactJob, spec, on_named="repair")
    job.fault = {"host": draws.choice(job.hosts), "messages": [6 * step for step in steps]}
    job.train(33, FINISHED)  # A chip sends six messages a step.
    job.settle(promise, named=[job.fault["host"]], ends="clean")


def vanished_host(make, draws):
    """Slot 0 loses power once the others have called it, and comes back."""
    job = make(ExactJob, SHORT)
    others = job.launch(slots=range(1, 4))
    with socket.create_server((HOST, job.port)) as coordinator:
        coordinator.settimeout(120)
        lines = [coordinator.accept()[0] for _ in others]
    time.sleep(2)
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))  # BPF: return 0
    for line in lines:  # They stay open, but not even the kernel answers on them.
        program = struct.pack("HP", 1, ctypes.addressof(drop_all))
        line.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
    job.patience_s = 330  # The default `deadline_s` is 300.
    job.expect(36, "the job's exit code", job.wait([job.worker(0), *others]), FINISHED, PEER_LOST)


def torch_healthy(make, draws, want=(FINISHED,), **spec):
    job = make(TorchJob, TORCH | spec, replay_share=0.25)
    planned = [(draws.randrange(6, 18), "kill worker"), *mishaps(job, draws, 1)]
    if job.train(31, *want, mishaps=planned) == REFUSED:
        return
    job.settle(35, ends="screened")
    job.expect(47, "verify", job.verify(job.hosts[1:] + job.hosts[:1]), 0)
    job.settle(47, ends="clean")


def torch_faulty(make, draws, policy, **spec):
    job, slot = make(TorchJob, TORCH | spec, on_error=policy), draws.randrange(3)
    host, first = job.hosts[slot], draws.randrange(11, 20)
    job.fault = {"host": host, "op": "aten::addmm", "steps": list(range(first, 25, 3))}
    if policy == "stop":
        job.train(32, STOPPED, mishaps=mishaps(job, draws))
        job.settle(39, named=[host])
        job.hosts[slot] = job.new_hosts(1)[0]
    job.train(35 if policy == "stop" else 33, FINISHED)
    job.settle(39, named=[host], ends="screened")
    job.expect(47, "verify", job.verify(), 0)
    job.settle(47, ends="clean")


def followed(make, draws):
    """`verify --follow` runs beside the job, and is killed once."""
    job = make(TorchJob, TORCH | {"steps": 160, "fsdp": draws.random() < 0.5})
    processes, spares = job.launch(), ",".join(job.new_hosts(3))
    until(lambda: job.step > 4, 150)
    follow = BIN, "verify", job.folder, "--follow", "--hosts", spares, "--", *job.script()
    follower = job.spawn(*follow)
    time.sleep(draws.uniform(5, 25))
    kill([*follower.children(recursive=True), follower])
    job.record("process fault", fault="kill verifier")
    job.spawn(*follow)
    job.expect(31, "the job's exit code", job.wait(processes), FINISHED)
    proved = "resume", job.folder, "--accept", "clean"
    until(lambda: job.command(*proved)[1].get("step") == 160, 240, pause_s=1)
    job.settle(47, ends="clean")


def missed_error(make, op):
    job = make(TorchJob, TORCH, checkpoint_keep=0)
    job.fault = {"host": job.hosts[1], "op": op, "steps": [14]}
    job.record("screen is blind")
    job.wait(job.launch())
    job.settle(4)
    job.hosts[1], job.fault = job.new_hosts(1)[0], {}
    return job


def unseen_error(make, draws, op):
    """The screen misses an error. Two verifiers find it, and the job goes on from before it."""
    job = missed_error(make, op)
    job.verify()
    job.record("verify has seen it")
    job.verify()
    job.train(35, FINISHED)
    job.settle(35, ends="screened")


def restart_while_cut_off(make, draws):
    """The same, but the restart reaches only nodes that have not heard of the verifier's find."""
    job = missed_error(make, "aten::gelu_backward")

    def meanwhile(cut_off):
        job.verify()
        job.record("verify has seen it")
        job.hosts, job.service = job.new_hosts(3), ",".join(f"{HOST}:{n.api}" for n in cut_off)
        job.patience_s = 100  # It may wait for a majority, be refused, or end on the right bits.
        job.expect(8, "the job's exit code", job.wait(job.launch()), "hung", REFUSED, FINISHED)

    job.cluster.disturb("cut", draws, meanwhile)


def verifier_errs(make, draws):
    job = make(TorchJob, TORCH | {"fsdp": draws.random() < 0.5})
    job.train(31, FINISHED)
    hosts, op = job.new_hosts(3), draws.choice(["aten::addmm", "aten::gelu_backward"])
    job.fault = {"host": draws.choice(hosts), "op": op, "steps": [draws.randrange(2, 24)]}
    job.verify(hosts)
    job.verify()
    job.settle(49, ends="clean")


def verifiers_differ(make, draws, **limits):
    """Two verifiers read an edited threshold, which first matters in step 10. A third does not."""
    job = make(TorchJob, TORCH)
    job.train(31, FINISHED)
    job.edit_limits(**limits)
    job.expect(2, "verify of another job", job.verify(), 1)
    job.verify()
    job.edit_limits()
    job.verify()
    job.settle(49, ends="clean")


def wrapper_without_launcher(make, draws):
    def listing():
        return {path: path.stat().st_mtime_ns for path in job.home.glob("out/checkpoint-*/*")}

    job = make(TrainerJob, {"steps": 12})
    job.train(44, FINISHED)
    job.settle(44, ends="screened")
    before = listing()
    (job.home / "job.sh").write_text(shlex.join(map(str, job.script(launcher=()))))
    job.verify(command=["sh", "job.sh"])
    job.expect(50, "the run's files are untouched", listing() == before, True)


#: These are slow, and are told only once. The second's chip damages five messages in 25,000 steps,
#: at uneven intervals: at that rate, one chip in four has under three faults in 20,000 steps.
ONCE = {
    "vanished_host": vanished_host,
    "rarely_damaged_messages": partial(
        damaged_messages, spec=LONG, steps=(900, 9000, 21500, 23000, 24500), promise=5
    ),
    "wrapper_without_launcher": wrapper_without_launcher,
    "restart_while_cut_off": restart_while_cut_off,
}
STORIES = ONCE | {
    "followed": followed,
    "unseen_error": partial(unseen_error, op="aten::gelu_backward"),
    "small_error_in_a_sum": partial(unseen_error, op="c10d::allreduce_"),
    "verifiers_differ_in_a_layer": partial(verifiers_differ, layer=12),
    "verifiers_differ_in_the_update": partial(verifiers_differ, norm=20),
    "verifier_errs": verifier_errs,
    "ddp_healthy": torch_healthy,
    "fsdp_healthy": partial(torch_healthy, fsdp=True),
    "bucket_views": partial(torch_healthy, views=True),
    "writes_through_data": partial(torch_healthy, want=(FINISHED, REFUSED), perturbs=True),
    "ddp_faulty": partial(torch_faulty, policy="stop"),
    "fsdp_faulty": partial(torch_faulty, policy="stop", fsdp=True),
    "fsdp_repairs": partial(torch_faulty, policy="repair", fsdp=True),
    "exact_healthy": exact_healthy,
    "exact_faulty": exact_faulty,
    "exact_repairs": partial(exact_goes_on, policy="repair", promise=33),
    "exact_continues": partial(exact_goes_on, policy="continue", promise=34),
    "damaged_messages": partial(damaged_messages, spec=SHORT, steps=range(50, 400, 40), promise=38),
    "one_step_in_5000": one_step_in_5000,
}
