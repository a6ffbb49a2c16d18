"""Runs a PyTorch job of many ranks, and records where its time goes. table.py reads the record.

The model is tiny, and each rank sleeps for a large one's share of a step. A plain run gives the
right weights, and a plain restart its times. An audited run, with samples and a log, loses a host
in a step and one in a save. Then a chip flips a bit and is named, a spare replays that chip's
steps, and the run ends.

The ranks are forked from a process that has imported PyTorch. The service and the agents are real.
On one machine, which poses as several hosts and starts a service of its own:

    python bench/scale/ranks.py --ranks 64 --out NEW_FOLDER
    python bench/scale/table.py NEW_FOLDER/record

On several, which all see SHARED, start a service, and run this on each, with I from 0:

    python bench/scale/ranks.py --ranks 4096 --step-s 6 --machines 512 --machine I \\
        --out SHARED/NEW_FOLDER --scratch NEW_LOCAL_FOLDER \\
        --master FIRST_MACHINE:7500 --service A:7400,B:7400,C:7400
"""

import argparse
import contextlib
import gc
import itertools
import json
import multiprocessing
import os
import pickle
import resource
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from datetime import timedelta
from multiprocessing.connection import wait
from pathlib import Path
from typing import Any

import rank as one_rank
import torch.distributed as dist
import zstandard
from meter import probe_machine
from story import Start, host_of, starts
from watch import Address, Watch, ask, ask_time, tell_time

from replayaudit.record.spool import find_command
from replayaudit.standin.local import free_address

FORK = multiprocessing.get_context("fork")
POLL_S, SETTLE_S = 0.02, 10


def run_job(options: argparse.Namespace, start: Start, store: dist.Store) -> dict[str, Any]:
    """Forks this machine's ranks, and returns what they and the machine have measured."""
    (logs := options.scratch / (job := start.name)).mkdir()

    def work(rank: int) -> None:
        log = os.open(logs / f"{rank}.log", os.O_WRONLY | os.O_CREAT)
        os.dup2(log, 1)
        os.dup2(log, 2)
        with open(logs / f"{rank}.json", "w") as record:
            one_rank.run(options, start, rank, record)

    one_rank.wait_for_all(store, job, options.machines)
    machine = ask_time(options.master)
    options.clock_offset_s = machine["clock_offset_s"]
    machine |= probe_machine(options.out / "probes" / f"{job}-{options.machine}")
    asks = options.machine == 0 and start.audited
    watch = Watch(options.scratch / "spools", options.service if asks else "", one_rank.RUN)
    gc.freeze()  # Or each rank's collector would copy all of PyTorch's pages.
    one_rank.wait_for_all(store, f"{job} probed", options.machines)
    with contextlib.ExitStack() as stack:
        workers = {rank: stack.enter_context(forked(work, rank)) for rank in own_ranks(options)}
        lost = dist.PrefixStore(job, store.underlying_store)
        if failure := first_failure(workers, logs, store, lost, watch, options.timeout):
            store.set("failure", failure)
            sys.exit(f"{job}: {failure}")
    deadline_s = time.monotonic() + (0 if start.loses_host else SETTLE_S)
    while watch.unsettled and time.monotonic() < deadline_s:
        time.sleep(POLL_S)
        watch.poll()
    watch.poll()
    return machine | {
        "cores": os.cpu_count(),
        "ranks": [read_rank(logs / f"{rank}.json") for rank in workers],
        "records": watch.records,
        "unsettled": watch.unsettled,
        "told": watch.told,
    }


def read_rank(path: Path) -> dict[str, Any]:
    """A rank that was killed has no outcome, and may have left half a line."""
    lines = list(map(json.loads, path.read_text().split("\n")[:-1]))
    ending = lines.pop() if "outcome" in lines[-1] else {"outcome": {}, "events": {}}
    return ending | {"phases": lines}


def look_back(options: argparse.Namespace) -> dict[str, Any]:
    """Raises SystemExit unless the doubt has ended."""
    (given := options.scratch / "options").write_bytes(pickle.dumps(options))
    replayer = sys.executable, one_rank.__file__, given
    line = "look-back", one_rank.RUN, "--service", options.service, "--", *replayer
    began_s = time.time()
    done = subprocess.run(
        [find_command(), *line],
        env=os.environ | {"REPLAYAUDIT_HOST": "replayer"},
        stderr=subprocess.STDOUT,
        stdout=subprocess.PIPE,
        text=True,
    )
    (options.scratch / "look-back.log").write_text(done.stdout)
    if done.returncode:
        sys.exit(f"look back: exit code {done.returncode}\n{done.stdout}")
    lines = (each.split() for each in done.stdout.splitlines())
    passes = [list(map(float, each[1:])) for each in lines if each[:1] == [one_rank.REPLAYED]]
    besides = (after[0] - before[0] - before[1] for before, after in itertools.pairwise(passes))
    return {
        "job": "look back",
        "passes": len(passes),
        "seconds": round(time.time() - began_s, 2),
        "to_the_first_pass_s": round(passes[0][0] - began_s, 2),
        "besides_each_pass_s": [round(each, 3) for each in besides],
    }


def first_failure(
    workers: dict[int, Any],
    logs: Path,
    store: dist.Store,
    lost: dist.Store,
    watch: Watch,
    timeout_s: float,
) -> str:
    """Waits until the ranks have ended, a host is lost as planned, or any rank has failed."""
    running = {each.sentinel: rank for rank, each in workers.items()}
    began_s = checked_s = time.monotonic()
    while running:
        watch.poll()
        if time.monotonic() > checked_s + 1:
            checked_s = time.monotonic()
            if lost.check(["lost"]):
                return ""
            if store.check(["failure"]):
                return store.get("failure").decode()
            if checked_s > began_s + timeout_s:
                return "out of time"
        for ended in wait(running, POLL_S):
            workers[rank := running.pop(ended)].join()
            if workers[rank].exitcode and lost.check(["lost"]):
                return ""
            if workers[rank].exitcode:
                return f"rank {rank} failed\n{(logs / f'{rank}.log').read_text()}"
    return ""


def own_ranks(options: argparse.Namespace) -> range:
    share = options.ranks // options.machines
    return range(options.machine * share, (options.machine + 1) * share)


@contextlib.contextmanager
def forked(function: Callable[..., None], *args: Any) -> Iterator[Any]:
    (process := FORK.Process(target=function, args=args)).start()
    try:
        yield process
    finally:
        process.kill()
        process.join()


@contextlib.contextmanager
def command(log: Path, *arguments: Any) -> Iterator[int]:
    with log.open("a") as file:
        process = subprocess.Popen([find_command(), *arguments], stdout=file, stderr=file)
    try:
        yield process.pid
    finally:
        process.kill()
        process.wait()


def serve_store(address: Address) -> None:
    listener = socket.create_server(address, backlog=socket.SOMAXCONN).detach()
    _store = dist.TCPStore(*address, is_master=True, master_listen_fd=listener)
    tell_time(address)


def measure(options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    (options.out / "plain").mkdir(parents=True, exist_ok=True)
    (options.scratch / "spools").mkdir(parents=True)
    log = options.scratch / "commands.log"
    if options.machine == 0:
        stack.enter_context(forked(serve_store, options.master))
    if not options.service:
        options.service = f"{options.master[0]}:{options.master[1] + 1}"
        data = "--data", options.scratch / "ledger"
        subprocess.run([find_command(), "ledger", "init", *data], check=True, capture_output=True)
        stack.enter_context(command(log, "serve", *data, "--listen", options.service))
    deadline_s = time.monotonic() + options.timeout
    while ask(options.service, "machines") is None:
        if time.monotonic() > deadline_s:
            sys.exit("the service does not answer")
        time.sleep(0.5)
    connection = dist.TCPStore(*options.master, timeout=timedelta(seconds=options.timeout))
    store = dist.PrefixStore("machines", connection)
    story, options.agents = starts(options), {}
    for host in {host_of(options, start, rank) for start in story for rank in own_ranks(options)}:
        (spool := options.scratch / "spools" / host).mkdir()
        agent = command(log, "agent", "--spool", spool, "--service", options.service)
        options.agents[host] = stack.enter_context(agent)
    for start in (each for each in story if not options.only or each.name in options.only):
        sizes = {"per_host": options.per_host, "step_s": options.step_s}
        mine = {"job": (job := start.name)} | sizes | run_job(options, start, store)
        store.set(f"{job}/{options.machine}", packed(mine))
        if options.machine == 0:
            with open(options.out / "record", "ab") as record:
                record.writelines(store.get(f"{job}/{each}") for each in range(options.machines))
                print(job, mine["ranks"][0]["outcome"], flush=True)
                if start.fault == "flip":
                    record.flush()
                    record.write(packed(found := look_back(options)))
                    print(found, flush=True)


def packed(line: dict[str, Any]) -> bytes:
    return zstandard.compress(f"{json.dumps(line)}\n".encode())


def address(text: str) -> Address:
    host, _, port = text.rpartition(":")
    return host, int(port)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add, absolute = parser.add_argument, lambda text: Path(text).absolute()
    add("--ranks", type=int, default=32)
    add("--per-host", type=int, default=8, help="the ranks of one host")
    add("--checkpoint-every", type=int, default=8, help="steps; the run has under three times this")
    add("--sample-share", type=float, default=0.1)
    add("--step-s", type=float, default=0, help="how long a rank sleeps in a pass")
    add("--lateness", type=float, default=0.005, help="the mean of the share that it adds to that")
    add("--only", nargs="+", help="the names in story.py of the starts to make")
    add("--machines", type=int, default=1)
    add("--machine", type=int, default=0, help="this machine's number, from 0")
    add("--master", type=address, help="HOST:PORT for the job's store, on machine 0")
    add("--service", help="HOST:PORT,... of a new service, without TLS")
    add("--timeout", type=float, default=900, help="seconds for each job")
    add("--out", type=absolute, required=True, help="a new folder for the run and the record")
    add("--scratch", type=absolute, help="a new local folder for the logs and spools")
    add(
        "--mixed-processors",
        action="store_true",
        help="hide their models from the audit, which would refuse the job. Its known answers must "
        "still agree, so set ATEN_CPU_CAPABILITY=avx2 ONEDNN_MAX_CPU_ISA=AVX2 MKL_CBWR=COMPATIBLE "
        "OPENBLAS_CORETYPE=Haswell",
    )
    options = parser.parse_args()
    if min(options.per_host, options.machines, options.checkpoint_every - 4) < 1:
        parser.error("give at least one rank a host, one machine, and five steps a checkpoint")
    if (hosts := options.ranks / options.per_host) < 4 or hosts % options.machines:
        parser.error("give four hosts or more, and a whole number of them for each machine")
    if options.machines > 1 and not (options.scratch and options.master and options.service):
        parser.error("several machines need --scratch, --master and --service")
    if (options.out / "run").exists():
        parser.error(f"{options.out} has a run already")
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]  # The store serves every rank.
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    if options.machines == 1:
        os.environ.setdefault("GLOO_SOCKET_IFNAME", "lo")
    options.master = options.master or free_address()
    options.scratch = options.scratch or options.out / "scratch"
    with contextlib.ExitStack() as stack:
        measure(options, stack)


if __name__ == "__main__":
    main()
