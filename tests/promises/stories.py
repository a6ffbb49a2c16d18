"""The workloads, or stories. Each takes a function that makes its job, and the random draws.

A number given to `train`, `settle` or `expect` is that of the promise in tests/promises.md.
"""

import ctypes
import shlex
import shutil
import signal
import socket
import struct
import subprocess
import time
from functools import partial
from pathlib import Path

from tests.promises import deliveries, other_ranks, recoveries, saves, storage
from tests.promises.cluster import BIN, HOST, Cluster, OwnService, filled, send, small_disk, until
from tests.promises.jobs import (
    FINISHED,
    PEER_LOST,
    REFUSED,
    STOPPED,
    ExactJob,
    TorchJob,
    TrainerJob,
    TwoHostJob,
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


def every_disk_goes_back(make, draws):
    """After a naming all disks are empty, and then old. None may serve until a newer is back."""
    job = make(ExactJob, SHORT, Cluster, on_named="repair")
    job.fault, cluster = {"host": draws.choice(job.hosts), "steps": [100]}, job.cluster
    workers = job.launch()
    job.expect(5, "the chip is named", cluster.new_verdict.wait(150), True)
    kept = draws.choice(cluster.nodes)
    send(signal.SIGTERM, cluster.nodes)  # A killed node's high-water mark may be 100 ms old.
    for node in cluster.nodes:
        node.process.wait(60)
    newest = shutil.copytree(kept.disk, job.home / "newest")
    for how, reason in ("empty", "every disk is empty"), ("old", "older than the ledger"):
        for node in cluster.nodes:
            node.spoil_disk(how, draws)
            cluster.start(node)
        job.expect(117, f"with {how} disks all wait", cluster.await_reason(reason), True)
        code = job.ask_once("check", job.fault["host"])[0]
        job.expect(117, f"check of the named host with {how} disks", code, 3)
        send(signal.SIGKILL, cluster.nodes)
    shutil.rmtree(kept.disk)
    newest.rename(kept.disk)
    for node in cluster.nodes:
        cluster.start(node)
    job.expect(117, "all serve once the newer disk is back", cluster.await_ready(), True)
    job.expect(26, "the job's exit code", job.wait(workers), FINISHED)
    job.settle(117, named=[job.fault["host"]], ends="clean")


def restored_ledger(make, draws):
    """A whole backup replaces the ledger. The run goes on only once an operator accepts that."""
    job = make(ExactJob, SHORT, Cluster)
    cluster, backup = job.cluster, job.home / "backup.jsonl"
    job.train(35, FINISHED)
    last = job.settle(35, ends="clean")
    kill(job.descendants("agent"))
    subprocess.check_output([BIN, "ledger", "backup", backup, "--service", cluster.service])
    send(signal.SIGKILL, cluster.nodes)
    for node in cluster.nodes:
        node.spoil_disk("empty", draws)
    subprocess.check_output([BIN, "ledger", "restore", backup, "--data", cluster.nodes[0].disk])
    for node in cluster.nodes:
        cluster.start(node)
    job.expect(17, "all serve after a restore", cluster.await_ready(), True)
    for node in cluster.nodes:
        node.keep_copy_while_running()
    with cluster.random_faults(draws, at_once=True):
        job.expect(118, "what `resume` offers after a restore", job.resume_point(), None)
        for note in job.folder.glob("attempts/*.ledger-*"):
            note.unlink()
        job.expect(118, "what it offers once that is accepted", job.resume_point(), last)


def chip_changes_hosts(make, draws):
    """A named chip may be in any spare. One passes `check` only if it shows other chips."""
    job = make(ExactJob, SHORT)
    job.fault = {"host": draws.choice(job.hosts), "steps": [draws.randrange(20, 100)]}
    job.train(32, STOPPED)
    job.settle(5, named=[job.fault["host"]])
    serial = job.command("verdicts", job.folder)[1]["verdicts"][0]["serial"]
    (spare,) = job.new_hosts(1)
    job.expect(
        119, "a spare with that chip", job.command("check", spare, "--serials", serial)[0], 1
    )
    other = serial.replace(job.fault["host"], spare)
    job.expect(119, "a spare with another", job.command("check", spare, "--serials", other)[0], 0)
    job.expect(119, "a spare whose chips are not given", job.command("check", spare)[0], 5)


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
    "every_disk_goes_back": every_disk_goes_back,
    "restored_ledger": restored_ledger,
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
    "chip_changes_hosts": chip_changes_hosts,
    "looked_back_by_hand": partial(recoveries.by_hand, spec=TORCH, erred_before=False),
    "earlier_error_found_by_hand": partial(recoveries.by_hand, spec=TORCH, erred_before=True),
    "recovers_with_no_step_redone": partial(recoveries.with_no_step_redone, spec=TORCH),
    "recovers_from_an_earlier_error": partial(recoveries.from_an_earlier_error, spec=TORCH),
    "recovers_without_a_log": partial(recoveries.without_a_log, spec=TORCH),
    "killed_in_saves": partial(saves.killed_in_saves, spec=TORCH),
    "passing_errors_in_saves": partial(saves.passing_errors, spec=TORCH),
    "full_disk_in_a_save": partial(saves.full_disk, spec=TORCH),
    "alarm_in_a_slow_save": partial(saves.alarm_in_a_slow_save, spec=TORCH),
    "killed_while_resharding": partial(other_ranks.killed_while_resharding, spec=TORCH),
    "shrinks_after_a_naming": partial(other_ranks.shrinks, spec=TORCH, erred_before=False),
    "shrinks_after_an_earlier_error": partial(other_ranks.shrinks, spec=TORCH, erred_before=True),
    "erred_on_other_ranks": partial(other_ranks.erred_on_other_ranks, spec=TORCH),
    "delivered": partial(deliveries.delivered, spec=TORCH),
    "doubted_after_delivery": partial(deliveries.doubted_afterwards, spec=TORCH),
    "checkpoint_hangs": partial(storage.hangs, spec=TORCH, whole=False),
    "folder_hangs": partial(storage.hangs, spec=TORCH, whole=True),
    "old_logs": partial(storage.old_logs, spec=TORCH),
    "idle_spares_fail": partial(recoveries.idle_spares_fail, spec=TORCH),
}
