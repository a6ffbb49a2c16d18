"""Plays demo-llama.toml, then proves its last checkpoint on other hosts with `replayaudit verify`.

With --stay, the dashboard stays up afterwards.
"""

import contextlib
import os
import shlex
import signal
import subprocess
import sys
from pathlib import Path

OUT = Path("out/prove-llama")
RUN = OUT / "drill-disks/runs/llama"
#: The job's own launch command. Its hosts are v0 to v2, none of which trained.
JOB = f"torchrun --standalone --nproc-per-node 3 -m replayaudit.standin {RUN}/job.json"
JOB += f" --host v{{slot}} --spool {RUN}"


def show(command: str, **options) -> None:
    print(f"\n$ {command}", flush=True)
    subprocess.run(shlex.split(command), check=True, **options)


def verify(service: str) -> None:
    os.environ["REPLAYAUDIT_SERVICE"] = service
    print(
        "\nThe checkpoints are only screened. To prove the last, other hosts run the steps again."
    )
    log = OUT / "drill-logs/verify.log"
    try:
        with log.open("w") as file:
            show(f"replayaudit verify llama -- {JOB} --service {service}", stderr=file)
    except subprocess.CalledProcessError:
        sys.exit(log.read_text())
    print(log.read_text().splitlines()[-1])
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
                    verify(hint.rpartition("=")[2].strip())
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
