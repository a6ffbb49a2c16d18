"""Plays demo-llama.toml, looks back at the named chip's steps, and proves the last checkpoint.

With --stay, the dashboard stays up afterwards.
"""

import contextlib
import os
import shlex
import signal
import subprocess
import sys
from pathlib import Path

OUT = Path("out/demo-llama")
RUN = OUT / "drill-disks/runs/llama"
#: The job's own launch command. Its hosts are v0 to v2, none of which trained.
JOB = f"torchrun --standalone --nproc-per-node 3 -m replayaudit.standin {RUN}/job.json"
JOB += f" --host v{{slot}} --spool {RUN}"


def show(command: str, **options) -> None:
    print(f"\n$ {command}", flush=True)
    subprocess.run(shlex.split(command), check=True, **options)


def run_again(verb: str, service: str) -> None:
    """Runs the job under a subcommand, and shows its conclusion."""
    log = OUT / f"drill-logs/{verb}.log"
    try:
        with log.open("w") as file:
            show(f"replayaudit {verb} llama -- {JOB} --service {service}", stderr=file)
    except subprocess.CalledProcessError:
        sys.exit(log.read_text())
    for line in log.read_text().splitlines():
        if line.startswith(("Looked back", "Other machines")):
            print(line)


def end_the_doubt(service: str) -> None:
    os.environ["REPLAYAUDIT_SERVICE"] = service
    print(
        "\nThe chip may have erred before, unseen. Other hosts replay only its part of each step."
    )
    run_again("look-back", service)
    print("\nTo make the last checkpoint clean, other hosts run all of the steps again.")
    run_again("verify", service)
    show("replayaudit checkpoints llama")
    show("replayaudit resume llama")


def main() -> int:
    command = ["replayaudit", "drill", "scenarios/demo-llama.toml", "--out", str(OUT), "--stay"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as drill:
        assert drill.stdout
        try:
            for line in drill.stdout:
                if line.startswith("The dashboard stays up"):
                    hint = next(drill.stdout)
                    end_the_doubt(hint.rpartition("=")[2].strip())
                    if "--stay" in sys.argv:
                        print(f"\n{line}{hint}", end="", flush=True)
                        with contextlib.suppress(KeyboardInterrupt):
                            drill.wait()
                    break
                print(line, end="", flush=True)
        finally:
            drill.send_signal(signal.SIGINT)
    return drill.returncode


if __name__ == "__main__":
    sys.exit(main())
