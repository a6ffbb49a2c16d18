"""A real service, agents and stand-in workers, each in a process of its own, on loopback."""

import hashlib
import json
import math
import os
import random
import runpy
import select
import signal
import subprocess
import sys
import time
import traceback
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NoReturn

import numpy as np

import replayaudit.standin.worker  # noqa: F401 - imported once, so that a forked worker starts at once

BINARY = Path(sys.executable).with_name("replayaudit")
MAX_HOSTS = 5

Json = dict[str, Any]


def _free_address() -> str:
    octets = random.SystemRandom().sample(range(1, 255), 3)
    return "127.{}.{}.{}:7400".format(*octets)


class Service:
    """One node, and an agent for each of a job's slots."""

    def __init__(self, folder: Path) -> None:
        self.address = _free_address()
        self.spools = [folder / f"spool-{slot}" for slot in range(MAX_HOSTS)]
        commands = [
            ["serve", "--data", str(folder / "node"), "--listen", self.address],
            *(["agent", "--spool", str(each), "--service", self.address] for each in self.spools),
        ]
        with open(folder / "service.log", "w") as log:
            init = [str(BINARY), "ledger", "init", "--data", str(folder / "node")]
            subprocess.run(init, stdout=log, check=True)
            self._processes = [subprocess.Popen([BINARY, *each], stderr=log) for each in commands]
        ready = [str(BINARY), "status", "--timeout", "60s", "--service", self.address]
        subprocess.run(ready, capture_output=True)

    def ask(self, call: str, **request: Any) -> Json:
        """The API's answer, which is empty while the service does not know the run."""
        url = f"http://{self.address}/replayaudit.api.Audit/{call}"
        headers = {"Content-Type": "application/json"}
        question = urllib.request.Request(url, json.dumps(request).encode(), headers)
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(question) as got:
                return dict(json.load(got))
        except urllib.error.HTTPError as error:
            if error.code not in (404, 503):
                raise
            return {}

    def close(self) -> None:
        for process in self._processes:
            process.kill()
            process.wait()


class Job:
    """One launch of the stand-in for each chip, as forked children of this process."""

    def __init__(
        self,
        keys: Json,
        hosts: list[str],
        service: Service | None,
        resume: str = "",
        faults: Path | None = None,
    ) -> None:
        folder = Path(keys["folder"])
        file = folder.with_suffix(".json")
        file.write_text(json.dumps(keys))
        self._output, write_end = os.pipe()
        self._unread = b""
        self.pids: dict[str, int] = {}
        shared = [str(file), "--coordinator", _free_address(), *["--resume", resume] * bool(resume)]
        shared += ["--faults", str(faults)] if faults else []
        for slot, host in enumerate(hosts):
            flags = [*shared, "--host", host, "--slot", str(slot)]
            if service:
                flags += ["--spool", str(service.spools[slot]), "--service", service.address]
            for chip in range(keys["workers_per_host"]):
                if not (pid := os.fork()):
                    _be_worker([*flags, "--chip", str(chip)], write_end, folder.with_suffix(".log"))
                self.pids[f"{host}w{chip}"] = pid
        os.close(write_end)

    def lines(self, patience_s: float) -> Iterator[Json]:
        """What the workers print, until all have exited or none has printed for `patience_s`."""
        while True:
            while b"\n" in self._unread:
                line, _, self._unread = self._unread.partition(b"\n")
                yield json.loads(line)
            if not select.select([self._output], [], [], patience_s)[0]:
                return
            if not (more := os.read(self._output, 1 << 16)):
                return
            self._unread += more

    def close(self) -> dict[str, int]:
        """Kills the workers that still run. Returns each chip's exit code, or minus its signal."""
        for pid in self.pids.values():
            os.kill(pid, signal.SIGKILL)
        os.close(self._output)
        return {
            chip: os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
            for chip, pid in self.pids.items()
        }


def _be_worker(arguments: list[str], output: int, log: Path) -> NoReturn:
    code = 1
    try:
        os.dup2(output, 1)
        os.dup2(os.open(log, os.O_WRONLY | os.O_CREAT | os.O_APPEND), 2)
        sys.argv = ["standin", *arguments]
        runpy.run_module("replayaudit.standin", run_name="__main__")
    except SystemExit as exit_:
        code = int(exit_.code or 0)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(code)


def wait_for(question: Any, patience_s: float) -> Any:
    """The first answer that is true, or None once patience has run out."""
    deadline = time.monotonic() + patience_s
    while not (answer := question()):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.05)
    return answer


def state_digest(checkpoint: str | Path) -> str:
    """Of the arrays in a checkpoint's files, however many shards they were written in."""
    try:
        manifest = json.loads(Path(checkpoint, "manifest.json").read_bytes())
        count = manifest["shards"]
        shards = [Path(checkpoint, f"shard-{n}.bin").read_bytes() for n in range(count)]
        state = hashlib.sha256()
        for _, dtype, shape in manifest["arrays"]:
            for n, shard in enumerate(shards):
                items = math.prod(shape) * (n + 1) // count - math.prod(shape) * n // count
                size = items * np.dtype(dtype).itemsize
                state.update(shard[:size])
                shards[n] = shard[size:]
    except (OSError, ValueError, KeyError, TypeError):
        return "unreadable"
    return state.hexdigest()


def workers_grade(checkpoint: str) -> str:
    """The best grade that the workers think it can get. It says only when to stop flipping."""
    return str(json.loads(Path(checkpoint, "manifest.json").read_bytes())["lineage"].get("grade"))
