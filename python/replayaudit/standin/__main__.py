"""Starts one host of the stand-in trainer. See scenarios/README.md."""

import argparse
import faulthandler
import json
import os
import re
import resource
import signal
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from replayaudit.paths import refuse_urls
from replayaudit.standin.config import Config
from replayaudit.standin.plan import read_plan
from replayaudit.standin.worker import BAD_INPUT, FINISHED, Host, Line, Worker


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m replayaudit.standin", description=__doc__)
    add = parser.add_argument
    add("job", type=Path, help="the job, as JSON")
    add("--host", help="this machine's name")
    add("--slot", type=int, help="its place among the job's hosts, from 0")
    add("--coordinator", metavar="HOST:PORT", help="where slot 0 listens")
    add("--spool", type=Path, default=Path("spool"), help="a folder on this machine's own disk")
    add("--service", default="", metavar="A,B,C", help="the service's nodes")
    add("--resume", type=Path, help="a checkpoint to start from")
    # Gets a verdict for a case whose job died. Off, as it trains nothing. Give it on spare hosts if
    # the run will not be restarted. Gain not measured. See journal/cases-that-outlive-their-job.md.
    add("--settle", action="store_true", help="decide the run's open cases, and train nothing")
    # These two let a drill inject faults, and strike at an exact moment. Off, as they corrupt or
    # hold up the job; give them only to test the audit. Gain not measured; no journal entry.
    add("--faults", type=Path, help="the injector's plan")
    add("--pause-on", default="", metavar="KINDS", help="wait for input after such lines")
    which = parser.add_mutually_exclusive_group()
    which.add_argument("--chip", type=int, help="run only this chip")
    # Saves processes. Off, as a chip then cannot fail alone. Give it to fit many chips on one
    # machine. Gain not measured; no journal entry.
    which.add_argument("--pack", action="store_true", help="run the chips as threads")
    return parser.parse_args()


def fill_in_from_torchrun(args: argparse.Namespace, config: Config) -> None:
    """Takes the arguments from torchrun's variables. It starts one process for each chip."""
    args.slot, args.chip = divmod(int(os.environ["RANK"]), config.workers_per_host)
    args.coordinator = "{MASTER_ADDR}:{MASTER_PORT}".format(**os.environ)
    args.host = (args.host or "h{slot}").format(slot=args.slot)
    args.spool /= args.host
    if not config.uses_torch or int(os.environ["WORLD_SIZE"]) != config.chips:
        raise ValueError(f'under torchrun, give "exchange": "torch" and {config.chips} ranks')


def host_of(args: argparse.Namespace, config: Config) -> Host:
    if None in (args.host, args.slot, args.coordinator):
        raise ValueError("give --host, --slot and --coordinator, or start it with torchrun")
    if args.settle and (config.workload != "standin" or config.audit == "off"):
        raise ValueError("--settle takes an audited stand-in; a Llama has `replayaudit verify`")
    name, _, port = args.coordinator.rpartition(":")
    if not port.isdigit():
        raise ValueError(f"--coordinator {args.coordinator}: give HOST:PORT")
    if not (0 <= args.slot < config.hosts and 0 <= (args.chip or 0) < config.workers_per_host):
        raise ValueError(f"the job has {config.hosts} slots of {config.workers_per_host} chips")
    refuse_urls(spool=args.spool, resume=args.resume, faults=args.faults)
    for corruption in read_plan(args.faults)[1] if args.faults else ():
        for chip in corruption.chips:  # Any host may be a spare, so only the form is known.
            if (
                not (found := re.fullmatch(r".+w(\d+)", chip))
                or int(found[1]) >= config.workers_per_host
            ):
                raise ValueError(f"{args.faults}: no host has a chip {chip!r}; give one like h0w0")
    return Host(
        name=args.host,
        slot=args.slot,
        coordinator=(socket.gethostbyname(name), int(port)),
        spool=args.spool,
        service=args.service,
        resume=args.resume,
        faults=args.faults,
        settle=args.settle,
    )


def run(args: argparse.Namespace) -> int:
    config = Config.load(args.job)
    if "TORCHELASTIC_RUN_ID" in os.environ:
        fill_in_from_torchrun(args, config)
    if config.uses_torch and not Path(__file__).with_name("gloo.py").exists():
        raise ValueError("a Llama or the torch exchange needs a checkout, and `make torch`")
    host = host_of(args, config)
    printing = threading.Lock()

    def output(line: Line) -> None:
        with printing:
            sys.stdout.write(json.dumps(line) + "\n")
            sys.stdout.flush()
            if line["kind"] in args.pause_on.replace(",", " ").split():
                sys.stdin.readline()

    if args.chip is not None and config.workload == "llama":
        from replayaudit.standin.llama_worker import LlamaWorker  # PyTorch is optional

        return LlamaWorker(config, host, args.chip, output).run()
    if args.chip is not None:
        return Worker(config, host, args.chip, output).run()

    def chip(index: int) -> int:
        if args.pack and not config.uses_torch:  # which needs a process for each chip
            return Worker(config, host, index, output).run()
        given = (each for each in sys.argv[1:] if each != "--pack")
        return subprocess.call(
            [sys.executable, "-m", "replayaudit.standin", *given, "--chip", str(index)]
        )

    pool = ThreadPoolExecutor(config.workers_per_host)
    chips = as_completed(pool.submit(chip, index) for index in range(config.workers_per_host))
    return max((each.result() for each in chips), key=abs, default=FINISHED)


def main() -> None:
    faulthandler.register(signal.SIGQUIT)  # prints every thread's stack, as Go programs do
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    try:
        code = run(parse())
    except (ValueError, OSError) as error:
        print(f"standin: {error}", file=sys.stderr, flush=True)
        os._exit(BAD_INPUT)  # packed chips would wait for the one that failed
    sys.exit(code)


main()
