"""How the cost of a PyTorch job's audit grows with the job. Prints a JSON object for each job:

    tree      only forms the audit's tree, and tallies
    plain     trains a tiny model unaudited, and then loses a rank
    healthy   trains it with samples and checkpoints
    killed    goes on from there, until it loses the same rank
    fault     goes on from there too, until one chip flips a bit and is named
    restart   goes on again, with a spare in place of that chip's host

Each phase's costs are given as [the median rank's, the busiest rank's], for the phase's median
occurrence. Bytes, sends and the most sockets at once are the audit's own. Times grow with the ranks
that share a core. The ranks are forked and pose as hosts; the service and the agents are real.

On one machine:

    python bench/scale/ranks.py --ranks 16 64 256

On several, which all see the new folder SHARED, run this on each, with I from 0:

    python bench/scale/ranks.py --ranks 4096 --machines 16 --machine I --out SHARED \\
        --master FIRST_MACHINE:29500 --service FIRST_MACHINE:7400 --serve-flags=--insecure
"""

import argparse
import contextlib
import gc
import json
import multiprocessing
import os
import resource
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from multiprocessing.connection import wait
from pathlib import Path
from typing import Any

import rank as one_rank
import torch.distributed as dist
from meter import Costs

from replayaudit.record.spool import find_command
from replayaudit.standin.local import free_address
from replayaudit.torch import preflight

JOBS = "tree", "plain", "healthy", "killed", "fault", "restart"
FORK = multiprocessing.get_context("fork")


def run_job(options: argparse.Namespace, job: str, store: dist.Store) -> dict[str, Any]:
    """Forks this machine's ranks. On machine 0, returns what every machine's ranks measured."""
    (folder := options.logs / job).mkdir()

    def work(rank: int) -> None:
        log = os.open(folder / f"{rank}.log", os.O_WRONLY | os.O_CREAT)
        os.dup2(log, 1)
        os.dup2(log, 2)
        (folder / f"{rank}.json").write_text(json.dumps(one_rank.run(options, job, rank)))

    gc.freeze()  # Or each rank's collector would copy all of PyTorch's pages.
    with contextlib.ExitStack() as stack:
        workers = {rank: stack.enter_context(forked(work, rank)) for rank in own_ranks(options)}
        if one_rank.loses_a_rank(job):
            workers.pop(one_rank.VICTIM, None)
        if job == "fault" and options.machine == 0:
            pool, ended = stack.enter_context(ThreadPoolExecutor(1)), threading.Event()
            stack.callback(ended.set)
            named_s = pool.submit(time_of_verdict, options.service, ended)
        if failure := first_failure(workers, folder, store, options.timeout):
            store.set("failure", failure)
            sys.exit(f"{job}: {failure}")
        mine = [json.loads((folder / f"{rank}.json").read_text()) for rank in workers]
        store.set(f"{job}/{options.machine}", json.dumps(mine))
        keys = [f"{job}/{machine}" for machine in range(options.machines)]
        if options.machine:
            return {}
        wait_until(lambda: store.check(keys), "the other machines", options.timeout)
        results = [each for key in keys for each in json.loads(store.get(key))]
        if job != "fault":
            return summarize(results)
        struck_s = results[one_rank.faulty_rank(options.size)]["struck_s"]
        waited_s = named_s.result(options.timeout) - struck_s
        return {"seconds_to_verdict": round(waited_s, 2)} | summarize(results)


def first_failure(workers: dict[int, Any], logs: Path, store: dist.Store, timeout_s: float) -> str:
    """Waits until the ranks have ended, or one on any machine has failed."""
    running = {each.sentinel: rank for rank, each in workers.items()}
    deadline = time.monotonic() + timeout_s
    while running:
        if store.check(["failure"]):
            return store.get("failure").decode()
        if time.monotonic() > deadline:
            return "out of time"
        for ended in wait(running, 1):
            workers[rank := running.pop(ended)].join()
            if workers[rank].exitcode:
                return f"rank {rank} failed\n{(logs / f'{rank}.log').read_text()}"
    return ""


def time_of_verdict(service: str, ended: threading.Event) -> float:
    """The time of day at which the service first tells a client of a named machine."""
    while not ended.wait(0.05):
        if any(each["state"] == "named" for each in (machines(service) or {}).get("machines", [])):
            break
    return time.time()


def machines(service: str) -> Any:
    """The service's answer, or None."""
    ask = [find_command(), "machines", "--json", "--service", service]
    return json.loads(subprocess.run(ask, capture_output=True).stdout or "null")


def own_ranks(options: argparse.Namespace) -> range:
    share = options.size // options.machines
    return range(options.machine * share, (options.machine + 1) * share)


def summarize(results: list[dict[str, Any]]) -> dict[str, Any]:
    def combined(costs: list[Costs], *ways: Callable[[list[float]], float]) -> dict[str, Any]:
        columns = {name: [c.get(name, 0) for c in costs] for name in sorted(set().union(*costs))}
        return {name: [round(way(each), 1) for way in ways] for name, each in columns.items()}

    phases = {}
    for phase in dict(results[0]["phases"]):
        own = ([costs for name, costs in each["phases"] if name == phase] for each in results)
        usual = [{n: v for n, [v] in combined(each, statistics.median).items()} for each in own]
        phases[phase] = combined(usual, statistics.median, max)
    if any(each["outcome"] != results[0]["outcome"] for each in results):
        sys.exit("the ranks differ in how the job ended")
    return results[0]["outcome"] | {"phases": phases}


def stored(folder: Path) -> dict[str, list[int]]:
    """The files and the bytes in the parts of the run's folder that outlast its checkpoints."""
    files = {p: [*filter(Path.is_file, (folder / p).rglob("*"))] for p in ("trails", "batches")}
    return {part: [len(each), sum(f.stat().st_size for f in each)] for part, each in files.items()}


@contextlib.contextmanager
def forked(function: Callable[..., None], *args: Any) -> Iterator[Any]:
    (process := FORK.Process(target=function, args=args)).start()
    try:
        yield process
    finally:
        process.kill()
        process.join()


@contextlib.contextmanager
def command(log: Path, *arguments: Any) -> Iterator[None]:
    with log.open("a") as file:
        process = subprocess.Popen([find_command(), *arguments], stdout=file, stderr=file)
    try:
        yield
    finally:
        process.kill()
        process.wait()


def serve_store(address: tuple[str, int]) -> None:
    listener = socket.create_server(address, backlog=socket.SOMAXCONN).detach()
    _store = dist.TCPStore(*address, is_master=True, master_listen_fd=listener)
    wait([multiprocessing.parent_process().sentinel])


def wait_until(condition: Callable[[], bool], what: str, timeout_s: float) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"gave up waiting for {what}")
        time.sleep(0.2)


def measure(options: argparse.Namespace, scratch: Path) -> None:
    options.home.mkdir(parents=True, exist_ok=True)
    options.logs.mkdir(parents=True)
    log = options.logs / "commands.log"
    with contextlib.ExitStack() as stack:
        if options.machine == 0:
            stack.enter_context(forked(serve_store, options.master))
            serve = "serve", "--data", scratch / "ledger", "--listen", options.service
            stack.enter_context(command(log, *serve, *options.serve_flags))
        wait_until(lambda: machines(options.service), "the service", options.timeout)
        connection = dist.TCPStore(*options.master, timeout=timedelta(seconds=options.timeout))
        store = dist.PrefixStore("machines", connection)
        trained = set(options.jobs) - {"tree", "plain"}
        for host in {one_rank.host_of(options, j, r) for j in trained for r in own_ranks(options)}:
            (spool := options.spools / host).mkdir(parents=True)
            stack.enter_context(
                command(log, "agent", "--spool", spool, "--service", options.service)
            )
        for job in (each for each in JOBS if each in options.jobs):
            result = {"ranks": options.size, "machines": options.machines, "job": job}
            result |= run_job(options, job, store)
            if options.machine == 0:
                print(json.dumps(result | {"stored": stored(options.home / "run")}), flush=True)


def address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--ranks", type=int, nargs="+", default=[32, 64])
    add("--per-host", type=int, default=8, help="the ranks that pose as one host")
    add("--jobs", nargs="+", choices=JOBS, default=JOBS)
    add("--machines", type=int, default=1)
    add("--machine", type=int, default=0, help="this machine's number, from 0")
    add("--master", type=address, help="HOST:PORT for the job's store, on machine 0")
    add("--service", help="HOST:PORT for the service, on machine 0")
    add("--serve-flags", type=str.split, default=[], help="further flags of `replayaudit serve`")
    add("--timeout", type=float, default=900, help="seconds for each job")
    add("--out", type=Path, help="a new folder that keeps the runs")
    add("--scratch", type=Path, help="a new local folder that keeps the logs, spools and ledger")
    add(
        "--mixed-processors",
        action="store_true",
        help="hide their models from the audit, which would refuse the job. Its known answers must "
        "still agree, so set ATEN_CPU_CAPABILITY=avx2 ONEDNN_MAX_CPU_ISA=AVX2 MKL_CBWR=COMPATIBLE",
    )
    options = parser.parse_args()
    if options.mixed_processors:
        preflight._processor = str
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]  # The store serves every rank.
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    hosts = [size / options.per_host for size in options.ranks]
    if any(each < 4 or each % options.machines for each in hosts):
        parser.error("give four hosts or more, and a whole number of them for each machine")
    if options.machines > 1 and not (options.out and options.master and options.service):
        parser.error("several machines need --out, --master and --service")
    if options.machines > 1 and len(hosts) > 1:
        parser.error("several machines take one size at a time")
    if options.machines == 1:
        os.environ.setdefault("GLOO_SOCKET_IFNAME", "lo")
    options.master = options.master or free_address()
    options.service = options.service or "{}:{}".format(*free_address())
    for size in options.ranks:
        with tempfile.TemporaryDirectory() as temporary:
            scratch = (options.scratch or Path(temporary)).absolute() / str(size)
            options.size, options.spools, options.logs = size, scratch / "spools", scratch / "logs"
            options.home = options.out.absolute() / str(size) if options.out else scratch
            measure(options, scratch)


if __name__ == "__main__":
    main()
