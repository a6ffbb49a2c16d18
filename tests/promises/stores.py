"""The stories of runs on an object store, whose hosts share no folder. See stories.py."""

import contextlib
import os
import shutil
import threading
import time
from itertools import count, cycle

import psutil

from replayaudit.storage import Url
from tests.promises import recoveries, saves
from tests.promises.cluster import QUERIES, Cluster, Node, background, call_by_command, until
from tests.promises.jobs import FINISHED, HERE, REFUSED, TorchJob
from tests.support import seaweed
from tests.support.store import CUT_SHORT, DROP, LOSE_REPLY, Proxy, every

BUCKET = seaweed.BUCKETS[0]
HICCUPS = 429, 500, 503, DROP, LOSE_REPLY, LOSE_REPLY, CUT_SHORT
#: In the last of these, the store still does what it is asked.
OUTAGES = 503, DROP, LOSE_REPLY


class StoreCluster(Cluster):
    """It has a store, which spoils one request in seven. A further client asks by commands."""

    flags = "--buckets", BUCKET

    def __init__(self, home, record, draws, tries=None):
        """With few `tries`, a short outage costs what a long one otherwise does."""
        (data := home / "store").mkdir(parents=True)
        self._server, self.draws = contextlib.ExitStack(), draws
        address = self._server.enter_context(seaweed.running_seaweed(data))
        self.store, self.direct = Proxy(address, None), seaweed.client_of(address)
        self.environment = {k: v for k, v in os.environ.items() if not k.startswith("AWS_")}
        self.environment |= self.store.variables | ({"AWS_MAX_ATTEMPTS": tries} if tries else {})
        self.outage, self.on_request = None, lambda request: None
        is_due, kinds = every(7, True), cycle(draws.sample(HICCUPS, len(HICCUPS)))
        self.store.trouble = lambda request: (
            self.on_request(request) or self.outage or (is_due(request) and next(kinds))
        )
        background(self.store.serve_forever)
        super().__init__(home, record, 3)
        self.commands = Node("commands", home)
        self.record("node started", node=self.commands.name)
        self.add_client(self.commands)

    def call(self, node, job, call, request):
        if node in self._all:
            return super().call(node, job, call, request)
        time.sleep(0.3)
        return call_by_command(job, call, request)

    def follow(self, job, node):
        if node in self._all:
            super().follow(job, node)

    @contextlib.contextmanager
    def store_away(self):
        began, self.outage = time.time(), self.draws.choice(OUTAGES)
        try:
            yield
        finally:
            self.record("store fault", fault=self.outage, began=began)
            self.outage = None

    def shut_down(self):
        with self._server:
            return super().shut_down()


class StoreJob(TorchJob):
    """The check reads its files with botocore alone, and goes round the proxy."""

    def __init__(self, cluster, *args, **options):
        super().__init__(cluster, *args, **options)
        self.folder = Url(BUCKET, f"{os.urandom(4).hex()}/{self.name}")  # `supervise` locks it.

    def script(self):
        return "sh", HERE / "replayers.sh", *super().script()

    def keys_in(self, path):
        start = str(path).removeprefix(f"s3://{BUCKET}/") + "/"
        listed = self.cluster.direct.list_objects_v2(Bucket=BUCKET, Prefix=start)
        return [each["Key"] for each in listed.get("Contents", ()) if each["Key"][-1] != "/"]

    def is_there(self, path):
        return bool(self.keys_in(path))

    def fetch(self, path):
        shutil.rmtree(copy := self.home / "fetched", ignore_errors=True)
        copy.mkdir()
        for key in self.keys_in(path):
            with contextlib.suppress(self.cluster.direct.exceptions.NoSuchKey):
                body = self.cluster.direct.get_object(Bucket=BUCKET, Key=key)["Body"].read()
                (copy / key.rpartition("/")[2]).write_bytes(body)
        return copy

    def ranks(self, replaying=False):
        found = []
        for each in self.descendants("job.json"):
            with contextlib.suppress(psutil.Error):
                is_rank = each.parent().cmdline() == each.cmdline()
                if is_rank and ("REPLAYAUDIT_LOOK_BACK" in each.environ()) == replaying:
                    found.append(each)
        return found

    def workers(self):
        return self.ranks()


def on_a_store(make, draws, tries):
    """Takes the place of `make`."""

    def service(home, record):
        return StoreCluster(home, record, draws, tries)

    return lambda _, spec, **options: make(StoreJob, spec, service, **options)


def ask_all(job):
    """Gives the URL to each command that reads, all at once."""
    commands = ["status"], ["verdicts"], ["checkpoints"], ["resume"], ["resume", "--accept", "best"]
    for each in [background(job.ask_once, name, job.folder, *rest) for name, *rest in commands]:
        each.join()


def recovers(make, draws, spec):
    """A chip errs unseen, and is named later. Processes of each kind fail, as does the store."""
    make = on_a_store(make, draws, tries=draws.choice([None, "4"]))
    job = recoveries.faulty_job(make, draws, spec, erred_before=True)
    cluster, (unseen, named), spares = job.cluster, job.fault["steps"], job.new_hosts(3)
    job.fault["replayers"] = {spares[-1]: draws.choice(["errs", "dies"])}

    def away():
        with cluster.store_away():
            background(ask_all, job)
            time.sleep(draws.uniform(3, 12))

    def has_gone_back():
        return any(each.get("first_step", named) <= unseen for each in job.launches[1:])

    def meanwhile(supervisor):
        def wait_for(condition):
            until(lambda: condition() or supervisor.poll() is not None, 400, pause_s=0.1)

        wait_for(lambda: job.step >= 2)
        job.disturb(draws.choice(["pause worker", "pause agent", "kill agent"]))
        early = draws.choice([1, 2, 5])
        wait_for(lambda: job.step >= named - early)
        away()
        job.disturb("kill agent")
        wait_for(lambda: job.ranks(replaying=True) or job.step == spec["steps"])
        with contextlib.suppress(psutil.NoSuchProcess, IndexError):
            (replayer := draws.choice(job.ranks(replaying=True))).suspend()
            time.sleep(draws.uniform(1, 4))
            replayer.kill() if draws.random() < 0.5 else replayer.resume()
            job.record("process fault", fault="pause or kill replayer")
        time.sleep(draws.uniform(0, 10))
        away()
        wait_for(lambda: job.step >= 14 and has_gone_back())
        job.disturb("kill worker")
        return supervisor

    with cluster.random_faults(draws):
        recoveries.supervised(job, spares, meanwhile=meanwhile)
    recoveries.repaired(job)
    job.expect(47, "verify", job.verify(), 0)
    job.settle(150, ends="clean")


def fails_in_saves(make, draws, spec):
    """At a drawn request of a save a rank dies, or the store goes away. Then a checkpoint rots."""
    job = saves.saving_job(on_a_store(make, draws, tries="4"), draws, spec)
    cluster = job.cluster

    def strike(step, moment, reached):
        def hear(request):
            is_of_save = request.method == "PUT" and f"-step-{step}/" in request.key
            if is_of_save and next(moments) == moment:
                reached.set()
                time.sleep(0.5)

        moments, cluster.on_request = count(), hear

    with cluster.random_faults(draws):
        for step, is_killed in (8, True), (20, False), (32, True):
            strike(step, draws.randrange(5), reached := threading.Event())
            job.fault = {"leaves after": step + 8}
            (process,) = job.processes = job.launch()
            until(lambda r=reached, p=process: r.is_set() or p.poll() is not None, 300)
            if is_killed:
                job.disturb("kill worker")
            else:
                with cluster.store_away():
                    until(lambda s=step, p=process: job.step > s + 5 or p.poll() is not None, 100)
                job.expect(152, "training goes on in an outage", job.step > step + 5, True)
            job.wait([process])
            saves.certified_steps(job)
        job.step, job.fault = 0, {}
        with cluster.store_away():
            job.expect(153, "the exit code of a start", job.wait(job.launch()), 1, REFUSED)
            job.expect(153, "its last step", job.step, 0)
            ask_all(job)
        job.train(137, FINISHED)
        saves.certified_steps(job)
        newest = job.settle(137, ends="screened")
    rots_unseen(job, newest)


def rots_unseen(job, newest):
    def offers():
        answers = (cluster.ask(node, job, *QUERIES[3]) for node in cluster.nodes)
        return {
            (e.get("path") == newest, bool(e.get("stale"))) for e in answers if "error" not in e
        }

    cluster, key = job.cluster, max(job.keys_in(newest), key=lambda key: key.endswith(".distcp"))
    job.record("file damaged", path=newest)
    body = cluster.direct.get_object(Bucket=BUCKET, Key=key)["Body"].read()
    with cluster.store_away():
        cluster.direct.put_object(Bucket=BUCKET, Key=key, Body=b"rot!" + body[4:])
        time.sleep(3)  # A node may go by a look that it has just had.
        seen = offers() | offers()
        job.expect(147, "nodes answer while the store is away", bool(seen), True)
        job.expect(147, "a fresh offer of the rotten checkpoint", (True, False) in seen, False)
    recovered = until(lambda: offers() == {(False, False)}, 90, pause_s=0.5)
    job.expect(147, "all offer an older one once the store is back", recovered, True)
    job.expect(42, "resume falls back", job.resume_point() not in (newest, None), True)
