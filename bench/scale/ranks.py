"""Runs a PyTorch job of many ranks, and records where its time goes. table.py reads the record.

    plain     trains a tiny model unaudited, with checkpoints
    audited   trains it with samples, checkpoints and a log, until a chip flips a bit and is named
    look back has a spare replay that chip's steps, which ends the doubt about the checkpoints
    restart   goes on from the newest, with the spare in place of that chip's host

The ranks are forked from a process that has imported PyTorch. The service and the agents are real.
On one machine, which poses as several hosts and starts a service of its own:

    python bench/scale/ranks.py --ranks 64 --out NEW_FOLDER
    python bench/scale/table.py NEW_FOLDER/record

On several, which all see SHARED, start a service, and run this on each, with I from 0:

    python bench/scale/ranks.py --ranks 4096 --machines 512 --machine I --out SHARED/NEW_FOLDER \\
        --scratch NEW_LOCAL_FOLDER --master FIRST_MACHINE:7500 --service A:7400,B:7400,C:7400
"""

import argparse
import contextlib
import gc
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
from watch import Address, Watch, ask, ask_time, tell_time

from replayaudit.record.spool import find_command
from replayaudit.standin.local import free_address

JOBS = "plain", "audited", "restart"
FORK = multiprocessing.get_context("fork")
POLL_S, SETTLE_S = 0.02, 10


def run_job(options: argparse.Namespace, job: str, store: dist.Store) -> dict[str, Any]:
    """Forks this machine's ranks, and returns what they and the machine have measured."""
    (logs := options.scratch / job).mkdir()

    def work(rank: int) -> None:
        log = os.open(logs / f"{rank}.log", os.O_WRONLY | os.O_CREAT)
        os.dup2(log, 1)
        os.dup2(log, 2)
        (logs / f"{rank}.json").write_text(json.dumps(one_rank.run(options, job, rank)))

    one_rank.wait_for_all(store, job, options.machines)
    machine = ask_time(options.master)
    options.clock_offset_s = machine["clock_offset_s"]
    machine |= probe_machine(options.out / "probes" / f"{job}-{options.machine}")
    asks = options.machine == 0 and job != "plain"
    watch = Watch(options.scratch / "spools", options.service if asks else "", one_rank.RUN)
    gc.freeze()  # Or each rank's collector would copy all of PyTorch's pages.
    one_rank.wait_for_all(store, f"{job} probed", options.machines)
    with contextlib.ExitStack() as stack:
        workers = {rank: stack.enter_context(forked(work, rank)) for rank in own_ranks(options)}
        if failure := first_failure(workers, logs, store, watch, options.timeout):
            store.set("failure", failure)
            sys.exit(f"{job}: {failure}")
    deadline_s = time.monotonic() + SETTLE_S
    while watch.unsettled and time.monotonic() < deadline_s:
        time.sleep(POLL_S)
        watch.poll()
    watch.poll()
    return machine | {
        "cores": os.cpu_count(),
        "ranks": [json.loads((logs / f"{rank}.json").read_text()) for rank in workers],
        "records": watch.records,
        "unsettled": watch.unsettled,
        "told": watch.told,
    }


def look_back(options: argparse.Namespace) -> dict[str, Any]:
    """Raises SystemExit unless the doubt has ended."""
    (given := options.scratch / "options").write_bytes(pickle.dumps(options))
    replayer = sys.executable, one_rank.__file__, given
    line = "look-back", one_rank.RUN, "--service", options.service, "--", *replayer
    steps = ask(options.service, "status", one_rank.RUN)["runs"][0]["doubtful"]["to_replay"][0]
    began_s = time.monotonic()
    done = subprocess.run(
        [find_command(), *line],
        env=os.environ | {"REPLAYAUDIT_HOST": "spare"},
        stderr=subprocess.STDOUT,
        stdout=subprocess.PIPE,
        text=True,
    )
    if done.returncode:
        sys.exit(f"look back: exit code {done.returncode}\n{done.stdout}")
    count = sum(each["through"] - each.get("after", 0) for each in steps["steps"])
    return {"job": "look back", "steps": count, "seconds": round(time.monotonic() - began_s, 2)}


def first_failure(
    workers: dict[int, Any], logs: Path, store: dist.Store, watch: Watch, timeout_s: float
) -> str:
    """Waits until the ranks have ended, or one on any machine has failed."""
    running = {each.sentinel: rank for rank, each in workers.items()}
    began_s = checked_s = time.monotonic()
    while running:
        watch.poll()
        if time.monotonic() > checked_s + 5:
            checked_s = time.monotonic()
            if store.check(["failure"]):
                return store.get("failure").decode()
            if checked_s > began_s + timeout_s:
                return "out of time"
        for ended in wait(running, POLL_S):
            workers[rank := running.pop(ended)].join()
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
def command(log: Path, *arguments: Any) -> Iterator[None]:
    with log.open("a") as file:
        process = subprocess.Popen([find_command(), *arguments], stdout=file, stderr=file)
    try:
        yield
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
    for host in {one_rank.host_of(options, job, r) for job in JOBS for r in own_ranks(options)}:
        (spool := options.scratch / "spools" / host).mkdir()
        stack.enter_context(command(log, "agent", "--spool", spool, "--service", options.service))
    for job in JOBS:
        mine = {"job": job, "per_host": options.per_host} | run_job(options, job, store)
        store.set(f"{job}/{options.machine}", packed(mine))
        if options.machine == 0:
            with open(options.out / "record", "ab") as record:
                record.writelines(store.get(f"{job}/{each}") for each in range(options.machines))
                print(job, mine["ranks"][0]["outcome"], flush=True)
                if job == "audited":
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
    add("--checkpoint-every", type=int, default=10, help="also the steps to a sample")
    add("--faulty-step", type=int, help="by default the third after the second checkpoint")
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
    if min(options.per_host, options.machines, options.checkpoint_every - 2) < 1:
        parser.error("give at least one rank a host, one machine, and three steps a checkpoint")
    options.faulty_step = options.faulty_step or 2 * options.checkpoint_every + 3
    if options.faulty_step <= options.checkpoint_every:
        parser.error("the faulty step must come after a checkpoint")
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
