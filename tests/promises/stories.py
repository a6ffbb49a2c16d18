"""The workloads, or stories. Each takes a function that makes its job, and the random draws.

A number given to `train`, `settle` or `expect` is that of the promise in tests/promises.md.
"""

import ctypes
import json
import shlex
import shutil
import signal
import socket
import struct
import time
from functools import partial
from pathlib import Path

from replayaudit.torch.history.own_disks import folder_of
from tests.promises.cluster import BIN, HOST, Cluster, OwnService, filled, send, small_disk, until
from tests.promises.jobs import (
    FINISHED,
    PEER_LOST,
    REFERENCES,
    REFUSED,
    STOPPED,
    ExactJob,
    TorchJob,
    TrainerJob,
    TwoHostJob,
    kill,
)
from tests.promises.store import StoreJob

EXACT = {"micro_batches": 1, "features": ["momentum"]}
SHORT = EXACT | {"steps": 400, "checkpoint_every": 40, "max_steps_per_s": 50, "rescue": True}
LONG = EXACT | {"steps": 21000, "checkpoint_every": 1000, "max_steps_per_s": 1000, "rescue": False}
TORCH = {"steps": 24, "fsdp": False, "views": False, "perturbs": False}
MISHAPS = "kill worker", "kill worker", "pause worker", "kill agent", "pause agent"
SO_ATTACH_FILTER = 26
#: One batch of torch_job.py is 30 times the others, so its step is always sampled.
OUTLIER_STEP = 10


def mishaps(job, draws, number=2):
    last = job.spec["steps"] * 3 // 4
    return [(draws.randrange(5, last), draws.choice(MISHAPS)) for _ in range(number)]


def unsampled_step(draws):
    """No sample is drawn in a job's first 25 steps."""
    step = draws.randrange(9, 16)
    return step + (step == OUTLIER_STEP)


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
    job.settle(promise, suspected_path=job.fault["host"], ends="clean")
    suspect_is_repaired(job, job.fault["host"])


def suspect_is_repaired(job, host):
    """`check` fails for a lone suspect and for no other host, until its repair is recorded."""
    for each in job.hosts:
        job.expect(82, f"check of {each}", job.command("check", each)[0], int(each == host))
    hooked = job.cluster.home / "hooked"  # After the repair, hooks need not hear of it.
    until(lambda: f"suspect:{host}" in hooked.read_text().split(), 120, pause_s=1)
    job.expect(82, "repair of a lone suspect", job.command("repair", host, "--note", "cable")[0], 0)
    job.cluster.disturb("kill all", job.draws)
    job.expect(96, "check of a repaired suspect", job.command("check", host)[0], 0)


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
    job.accepts_doubtful = True
    if policy == "stop":
        job.train(32, STOPPED, mishaps=mishaps(job, draws))
        job.settle(39, named=[host])
        job.hosts[slot] = job.new_hosts(1)[0]
    job.train(35 if policy == "stop" else 33, FINISHED)
    if policy == "stop":
        said = "going on, unproved" in (job.home / "log").read_text()
        job.expect(102, "the restart says that it is unproved", said, True)
    job.settle(39, named=[host], ends="screened")
    job.accepts_doubtful = False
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
    job.accepts_doubtful = True  # The two agree against one host, which makes it the lone suspect.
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
    for host in job.hosts:
        job.expect(49, f"check of {host} after the proof", job.command("check", host)[0], 0)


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


def earlier_error(make, draws):
    """A chip is named. What it spoilt before, unseen, must not be offered."""
    job = make(TorchJob, TORCH, checkpoint_keep=0)
    job.fault = {"host": draws.choice(job.hosts), "op": "aten::addmm", "steps": [6, 19]}
    job.fault["other ops"] = {6: "aten::gelu_backward"}
    job.record("screen is blind")
    job.train(32, STOPPED)
    job.settle(51, named=[job.fault["host"]])


def named_in_another_run(make, draws):
    """Two runs share hosts, and the second names one. Nothing goes on from either until a proof."""
    first, second = make(TorchJob, TORCH), make(TorchJob, TORCH)
    first.train(31, FINISHED)
    last, host = first.settle(31, ends="screened"), draws.choice(first.hosts)
    second.hosts, second.fault = first.hosts, {"host": host, "op": "aten::addmm", "steps": [14]}
    second.train(32, STOPPED)
    second.settle(39, named=[host])
    for promise, job in (51, second), (70, first):
        job.hosts, job.fault = job.new_hosts(3), {}
        job.expect(promise, "what `resume` offers", job.resume_point(), None)
        job.expect(promise, "the exit code of a restart", job.wait(job.launch()), REFUSED)
    third = make(TorchJob, TORCH, resume=last)
    third.expect(71, "the exit code of a new run from there", third.wait(third.launch()), REFUSED)
    second.accepts_doubtful = True
    second.train(72, FINISHED)
    second.settle(72, ends="screened")
    second.accepts_doubtful = False
    second.expect(72, "what `resume` offers afterwards", second.resume_point(), None)
    for job in first, second:
        job.expect(47, "verify", job.verify(), 0)
        job.settle(47, ends="clean")


def two_hosts(make, draws):
    job, step = make(TwoHostJob, TORCH | {"hosts": 2}), draws.randrange(6, 24)
    job.fault = {"host": draws.choice(job.hosts), "op": "aten::addmm", "steps": [step]}
    job.train(40, STOPPED)
    job.settle(40)
    job.expect(40, "verdicts", job.command("verdicts", job.folder)[0], 0)


def restart_with_other_data(make, draws):
    job = make(TorchJob, TORCH, checkpoint_keep=0)
    job.train(31, FINISHED)
    job.settle(31, ends="screened")
    job.options["resume"] = str(next(job.folder.glob("attempt-*-step-12")))
    job.edit_limits(data=1)
    job.expect(43, "the exit code of a restart with other data", job.wait(job.launch()), REFUSED)


def silent_and_copied(make, draws):
    """All workers die unheard, and the job is started again. Then its folder is copied."""
    job = make(ExactJob, SHORT, partial(Cluster, size=3))

    def state():
        return job.command("status", job.folder)[1]["runs"][0]["activity"]["state"]

    workers = job.launch()
    until(lambda: job.step > 100, 150)
    kill(workers)
    time.sleep(25)
    job.expect(25, "a run that was killed 25 s ago", state(), "silent")
    job.train(35, FINISHED)
    job.settle(35, ends="clean")
    job.expect(25, "a run that has finished", state(), "ended")
    copy = shutil.copytree(job.folder, job.home / "copy", symlinks=True)
    job.expect(
        24, "a copy gets the original's checkpoint", job.command("resume", copy)[0] == 0, False
    )


def supervised(make, draws):
    """A chip errs while there is no spare. With spares, a worker and the supervisor are killed."""
    job, first = make(ExactJob, SHORT), draws.randrange(50, 120)
    job.fault = {"host": draws.choice(job.hosts), "steps": list(range(first, 400))}
    job.expect(46, "supervise with no spare", job.wait([job.supervise([])]), 1)
    job.settle(46, named=[job.fault["host"]])
    supervisor = job.supervise(spares := job.new_hosts(2))
    until(lambda: job.step >= 200 or supervisor.poll() is not None, 300)
    job.kill_supervised_worker()
    until(lambda: job.step >= 300 or supervisor.poll() is not None, 300)
    job.expect(46, "the supervisor goes on after a worker's death", supervisor.poll(), None)
    kill([supervisor, *job.descendants("--slot")])
    job.record("process fault", fault="kill supervisor")
    job.expect(46, "supervise's exit code", job.wait([job.supervise(spares)]), 0)
    job.settle(46, ends="clean")


def supervised_and_proved(make, draws):
    job = make(TorchJob, TORCH)
    supervisor = job.supervise(job.new_hosts(3), "--verify")
    until(lambda: job.step >= 14 or supervisor.poll() is not None, 300)
    job.kill_supervised_worker()
    job.patience_s = 240
    job.expect(46, "supervise's exit code", job.wait([supervisor]), 0)
    job.settle(46, ends="clean")


def supervised_before_the_evidence(make, draws):
    """A job has checkpoints of which the service has not heard. It must not begin again."""
    job = make(TorchJob, TORCH, Cluster)
    send(signal.SIGKILL, job.cluster.nodes)
    job.train(26, FINISHED)
    kill(job.descendants("agent"))
    for node in job.cluster.nodes:
        job.cluster.start(node)
    job.expect(15, "all serve after a power cut", job.cluster.await_ready(), True)
    with job.cluster.random_faults(draws, at_once=True):
        job.expect(46, "supervise's exit code", job.wait([job.supervise([])]), 0, 1)
        began = [each.get("first_step") for each in job.launches]
        job.expect(46, "it begins at step 0 despite its checkpoints", 1 in began, False)
        job.settle(26, ends="screened")


def supervise_while_replayers_die(job):
    supervisor = job.supervise(job.new_hosts(3))
    until(lambda: job.kill_replayers() or supervisor.poll() is not None, 600, pause_s=0.2)
    job.disturb("kill agent")
    job.expect(118, "supervise's exit code", job.wait([supervisor]), 0)


def supervised_outlier(make, draws):
    """A sample sees a one-off error. Its host is only a suspect, and no step is redone."""
    job = make(TorchJob, TORCH | {"steps": 40}, replay_log=True)
    host, job.patience_s = draws.choice(job.hosts), 300
    job.fault = {"host": host, "op": "aten::gelu_backward", "steps": [OUTLIER_STEP]}
    supervise_while_replayers_die(job)
    job.settle(118, ends="screened")
    job.expect(103, "verdicts", job.command("verdicts", job.folder)[0], 0)
    job.expect(82, "check of the lone suspect", job.command("check", host)[0], 1)
    job.expect(103, "the job ends on that host", host in job.launches[-1]["hosts"], False)
    began = [each["first_step"] for each in job.launches[1:] if "first_step" in each]
    job.expect(118, "the first step after the sample", min(began, default=0), OUTLIER_STEP)


def supervised_look_back(make, draws, erred_before):
    """A chip is named, and spares replay its steps. They are killed once, and so is an agent."""
    job, unseen = make(TorchJob, TORCH | {"steps": 40}, replay_log=True), unsampled_step(draws)
    host, steps = draws.choice(job.hosts), [unseen, 19] if erred_before else [19]
    job.fault = {"host": host, "op": "aten::addmm", "steps": steps}
    job.fault["other ops"], job.patience_s = {unseen: "aten::gelu_backward"}, 300
    if erred_before:
        job.record("screen is blind")
    supervise_while_replayers_die(job)
    job.record("verify has seen it")
    job.settle(118, named=[host], ends="screened")
    if not erred_before:
        began = [each["first_step"] for each in job.launches[1:] if "first_step" in each]
        job.expect(118, "the first step after the naming", min(began, default=0), 19)


def restart_without_the_service(make, draws):
    """A job crashes while all nodes are down, and goes on. Then a chip errs, and it must not."""
    job = make(TorchJob, TORCH | {"steps": 40}, Cluster)
    job.fault = {"host": (host := draws.choice(job.hosts)), "op": "aten::addmm", "steps": [38]}
    job.processes = job.launch()
    until(lambda: job.step >= 6, 150)
    send(signal.SIGKILL, job.cluster.nodes)
    until(lambda: job.step >= 14, 150)
    for mishap in "kill agent", "kill worker":
        job.disturb(mishap)
    job.wait(job.processes)
    saved = list(job.folder.glob("attempt-*/manifest.json"))
    job.expect(123, "the exit code of a restart", job.wait(job.launch()), STOPPED)
    job.expect(124, "it has deleted nothing", all(map(Path.exists, saved)), True)
    job.hosts, job.fault = job.new_hosts(3), {}
    job.expect(123, "that of one after a conviction", job.wait(job.launch()), REFUSED)
    for node in job.cluster.nodes:
        job.cluster.start(node)
    job.expect(15, "all serve after a power cut", job.cluster.await_ready(), True)
    with job.cluster.random_faults(draws, at_once=True):
        job.expect(125, "what `resume` offers", job.settle(26, named=[host]), None)
        job.accepts_doubtful = True
        job.train(35, FINISHED)
        job.settle(35, ends="screened")


def members_change(make, draws):
    """While a job trains, one node grows to four, and shrinks to three. Disks are lost between."""
    spec = SHORT | {"max_steps_per_s": 5}
    job = make(ExactJob, spec, partial(Cluster, size=1, spares=3), on_named="repair")
    job.fault, cluster = {"host": draws.choice(job.hosts), "steps": [10]}, job.cluster
    workers, (first,) = job.launch(), cluster.nodes
    cluster.new_verdict.wait(60)
    for node in cluster.spares[:2]:
        cluster.change("add", node)
    send(signal.SIGKILL, [first])
    first.spoil_disk("empty", draws)
    cluster.start(first)
    job.expect(18, "all serve after the first node's disk is replaced", cluster.await_ready(), True)
    time.sleep(3)  # for its client, in case it has founded a ledger of its own
    cluster.disturb(draws.choice(["old", "kill all"]), draws)
    cluster.change("move", draws.choice(cluster.nodes))
    cluster.change("add", cluster.spares[2])
    cluster.change("remove", cluster.leader())
    cluster.disturb("kill all", draws)
    job.expect(18, "the job's exit code", job.wait(workers), FINISHED)
    job.settle(18, named=[job.fault["host"]], ends="clean")


def full_node_disk(make, draws):
    """The leader's disk fills, a chip errs, and the power fails. The two others must serve."""
    job = make(ExactJob, SHORT, partial(Cluster, size=3, disk_mebibytes=400), on_named="repair")
    job.fault, cluster = {"host": draws.choice(job.hosts), "steps": [200]}, job.cluster
    workers, full = job.launch(), cluster.leader()
    others = [node for node in cluster.nodes if node is not full]
    until(lambda: job.step > 50, 150)
    with filled([full.disk.parent], draws.choice([0, 100])):
        job.expect(16, "the job's exit code", job.wait(workers), FINISHED)
        job.settle(16, named=[job.fault["host"]], ends="clean")
        send(signal.SIGKILL, cluster.nodes)
        for node in cluster.nodes:
            cluster.start(node)
        job.expect(15, "the nodes with room serve", cluster.await_ready(others), True)
    job.expect(16, "all serve once there is room", cluster.await_ready(), True)


def full_ledger(make, draws):
    """No node may append while a chip errs. That must show, and nothing may be lost."""
    job = make(ExactJob, SHORT, partial(Cluster, size=3))
    cluster = job.cluster

    def restart_with(*flags):
        for node in cluster.nodes:
            node.flags = flags
            cluster.restart(node)
            job.expect(16, "all serve after a change of the quota", cluster.await_ready(), True)

    job.fault = {"host": draws.choice(job.hosts), "steps": [300]}
    workers = job.launch()
    until(lambda: job.step > 100, 150)
    workers[0].suspend()  # The others wait for it.
    restart_with("--quota-gib", "0.00001")
    workers[0].resume()
    job.expect(26, "the job's exit code", job.wait(workers), STOPPED)
    time.sleep(5)
    job.expect(16, "status while a verdict cannot be stored", job.command("status")[0], 1)
    restart_with()
    job.settle(26, named=[job.fault["host"]])


def full_spools(make, draws, folder_too):
    """A chip errs after the spools' disk has filled."""
    job = make(ExactJob, SHORT)
    small_disk(disk := job.home / "spools", 256 if folder_too else 8)
    job.folder = disk / "run" if folder_too else job.folder
    job.fault = {"host": draws.choice(job.hosts), "steps": [draws.randrange(250, 390)]}
    workers = job.launch()
    until(lambda: job.step > 50, 150)
    with filled([disk]):
        job.expect(27, "the job's exit code", job.wait(workers), STOPPED)
        if not folder_too:
            job.settle(27, named=[job.fault["host"]])
    job.settle(27, named=[job.fault["host"]])


def own_service(make, draws):
    """A job that was given no service loses its own, and a worker. Then a chip errs."""
    job = make(TorchJob, TORCH | {"steps": 60}, OwnService)
    job.fault = {"host": draws.choice(job.hosts), "op": "aten::addmm", "steps": [50]}
    job.train(45, STOPPED, mishaps=[(draws.randrange(5, 20), "kill service"), (30, "kill worker")])
    job.settle(45, named=[job.fault["host"]])


def own_service_repairs(make, draws):
    job = make(TorchJob, TORCH, OwnService, on_error="repair")
    job.fault = {"host": draws.choice(job.hosts), "op": "aten::addmm", "steps": [14]}
    job.train(45, FINISHED)
    job.settle(45, named=[job.fault["host"]])
    job.expect(47, "verify", job.verify(), 0)
    job.settle(45, ends="clean")


def on_a_store(make, draws):
    """The store fails for a while, a worker is killed, and a chip errs. Other hosts go on."""
    job = make(StoreJob, TORCH | {"steps": 40, "fsdp": draws.random() < 0.5})
    job.fault = {"host": (host := draws.choice(job.hosts)), "op": "aten::addmm", "steps": [35]}
    (hold := job.home / "hold-after-30").touch()  # A late kill would cut the rescue short.
    [process] = job.processes = job.launch()

    def reach(step):
        until(lambda: job.step >= step or process.poll() is not None, 300)

    reach(first := draws.randrange(6, 12))
    with job.failing_store(draws.choice([0.1, 1])):
        reach(first + 8)
    reach(draws.randrange(22, 30))
    job.expect(139, "the job's exit code after the store's failure", process.poll(), None)
    job.disturb("kill worker")
    hold.unlink()
    job.wait(job.processes)
    job.train(136, STOPPED)
    job.expect(51, "what `resume` offers", job.settle(136, named=[host]), None)
    job.hosts, job.fault = job.new_hosts(3), {}
    job.expect(136, "verify", job.verify(), 0)
    job.expect(136, "the step to go on from", job.command("resume", job.folder)[1].get("step"), 34)
    job.train(136, FINISHED)
    job.settle(136, ends="screened")
    unproved = partial(job.read_offer, "offered", "--accept", "screened")
    job.expect(136, "`resume` gives a checkpoint", bool(newest := unproved()), True)
    if not newest:
        return
    with job.failing_store(1):
        code, offer = job.ask_once("resume", job.folder, "--accept", "screened")
    is_given = code in (0, 6) and offer["grade"] != "clean"
    job.expect(140, "`resume` gives an unproved checkpoint without its folder", is_given, False)
    job.record("file damaged", path=newest)
    client, shard = job.store.client, f"{newest}/__1_0.distcp"
    client.pipe_file(shard, client.cat_file(shard)[::-1])
    job.expect(42, "resume falls back", unproved() not in (newest, None), True)


def unread_save(make, draws):
    """A `Trainer` dies as soon as a save is complete. Other hosts must have that certified."""
    job, step = make(TrainerJob, {"steps": 12}), draws.choice([6, 9])
    job.patience_s, [process] = 300, job.launch()

    def await_file(*patterns):
        def is_there():
            return any(any(job.home.glob(f"out/{each}")) for each in patterns)

        until(lambda: is_there() or process.poll() is not None, 300, pause_s=0.001)

    await_file("checkpoint-*")
    workers, manifest = process.children(), f"checkpoint-{step}/manifest.json"
    await_file(f"replayaudit/unread/attempt-1-step-{step}-save-*/files", manifest)
    kill(workers)
    job.wait([process])
    was_late = (job.home / "out" / manifest).exists()
    job.record("process fault", fault=f"kill workers {'after' if was_late else 'in'} a read-back")
    job.train(141, FINISHED)
    job.settle(141, ends="screened")
    listed = job.command("checkpoints", job.folder)[1].get("checkpoints", ())
    found = [[each["attempt"], each["grade"]] for each in listed if each.get("step") == step]
    job.expect(141, f"the attempts that saved step {step}", found, [[1, "screened"]])
    right = REFERENCES[json.dumps(job.spec)][12]
    job.expect(35, "the last weights", job.digest(job.home / "out" / "checkpoint-12"), right)


def pruned_logs(make, draws):
    """A job saves every step, and is killed. `verify` must find an error whose log is pruned."""
    spec = TORCH | {"steps": 40, "fsdp": draws.random() < 0.5}
    job, wrong = make(TorchJob, spec, checkpoint_every=1, checkpoint_keep=0), draws.randrange(5, 9)
    job.fault = {"host": job.hosts[1], "op": "aten::gelu_backward", "steps": [wrong]}
    job.record("screen is blind")
    job.train(36, FINISHED, mishaps=[(draws.randrange(14, 28), "kill worker")])
    job.settle(26, ends="screened")
    is_whole = (job.folder / "trails" / f"attempt-1-step-{wrong}").exists()
    job.expect(142, "the old step's log is still whole", is_whole, False)
    job.hosts[1], job.fault = job.new_hosts(1)[0], {}
    job.expect(142, "verify of a corrupt run", job.verify(), 1)
    job.record("verify has seen it")
    job.accepts_doubtful = True
    job.train(35, FINISHED)
    job.accepts_doubtful = False
    job.expect(142, "verify", job.verify(), 0)
    job.settle(142, ends="clean")


def wrong_update(make, draws, fsdp):
    """The update's rescue must hold that very step, with the fault-free bits."""
    op, slot, step = "aten::addcdiv_", draws.randrange(3), draws.randrange(11, 22)
    job = make(TorchJob, TORCH | {"fsdp": fsdp, "update ops": [op]})
    job.fault, job.accepts_doubtful = {"host": job.hosts[slot], "op": op, "steps": [step]}, True
    job.train(143, STOPPED, mishaps=[(draws.randrange(5, 9), draws.choice(MISHAPS))])
    rescue = job.settle(143, named=[job.hosts[slot]]) or ""
    job.expect(143, "the step to go on from", rescue.rpartition("-")[2], str(step))
    job.hosts[slot] = job.new_hosts(1)[0]
    job.train(35, FINISHED)
    job.accepts_doubtful = False
    job.expect(47, "verify", job.verify(), 0)
    job.settle(47, ends="clean")


def not_deterministic(make, draws):
    """The job does not ask for determinism. Its kernels repeat anyway, so it has a reference."""
    job = make(TorchJob, TORCH | {"fsdp": draws.random() < 0.5, "deterministic": False})
    host, job.accepts_doubtful = draws.choice(job.hosts), True
    job.fault = {"host": host, "op": "aten::addmm", "steps": [draws.randrange(12, 20), 22]}
    job.train(137, STOPPED, mishaps=[(draws.randrange(5, 9), draws.choice(MISHAPS))])
    job.settle(137, named=[host])
    job.hosts, job.fault = job.new_hosts(3), {}
    job.train(137, FINISHED)
    job.expect(137, "it is proved", job.verify() == 0, False)
    job.settle(137, ends="screened")


def log_on_own_disks(make, draws):
    """A chip errs unseen, is named, and loses its disk. Spares are tested, and look back."""
    job, unseen = make(TorchJob, TORCH, replay_log=True), unsampled_step(draws)
    job.options["replay_log_disk"] = str(job.home / "disks")
    host, job.patience_s = draws.choice(job.hosts), 300
    job.fault = {"host": host, "op": "aten::addmm", "steps": [unseen, 19]}
    job.fault["other ops"] = {unseen: "aten::gelu_backward"}
    job.record("screen is blind")
    job.train(32, STOPPED)
    job.settle(39, named=[host])
    disk = folder_of(next(job.home.glob("disks/*")), host)
    kill(job.descendants("serve-log", str(disk)))
    shutil.rmtree(disk)
    job.record("process fault", fault="lose a host's log")
    job.hosts, job.fault = job.new_hosts(3), {}
    spare = job.hosts[:1]
    job.expect(145, "a spare's test", job.replay("test-host", *spare, "--for=1s", hosts=spare), 0)
    job.expect(144, "look-back", job.replay("look-back"), 6)
    job.record("verify has seen it")
    job.train(144, FINISHED)
    job.settle(144, named=[host], ends="screened")


#: These are slow, and are told only once. The second's chip damages five messages in 25,000 steps,
#: at uneven intervals: at that rate, one chip in four has under three faults in 20,000 steps.
ONCE = {
    "vanished_host": vanished_host,
    "rarely_damaged_messages": partial(
        damaged_messages, spec=LONG, steps=(900, 9000, 21500, 23000, 24500), promise=5
    ),
    "wrapper_without_launcher": wrapper_without_launcher,
    "restart_while_cut_off": restart_while_cut_off,
    "members_change": members_change,
    "full_node_disk": full_node_disk,
    "full_ledger": full_ledger,
    "supervised_look_back": partial(supervised_look_back, erred_before=False),
    "supervised_way_back": partial(supervised_look_back, erred_before=True),
    "restart_without_the_service": restart_without_the_service,
    "supervised_outlier": supervised_outlier,
    "on_a_store": on_a_store,
    "unread_save": unread_save,
    "pruned_logs": pruned_logs,
    "log_on_own_disks": log_on_own_disks,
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
    "earlier_error": earlier_error,
    "two_hosts": two_hosts,
    "restart_with_other_data": restart_with_other_data,
    "silent_and_copied": silent_and_copied,
    "supervised": supervised,
    "supervised_and_proved": supervised_and_proved,
    "supervised_before_the_evidence": supervised_before_the_evidence,
    "full_spools": partial(full_spools, folder_too=False),
    "full_spools_and_folder": partial(full_spools, folder_too=True),
    "own_service": own_service,
    "own_service_repairs": own_service_repairs,
    "named_in_another_run": named_in_another_run,
    "ddp_wrong_update": partial(wrong_update, fsdp=False),
    "fsdp_wrong_update": partial(wrong_update, fsdp=True),
    "not_deterministic": not_deterministic,
}
