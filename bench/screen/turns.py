"""Times whole steps of jobs that take turns on the same cores. Linux only.

Each job has processes of its own, so that nothing the audit installs touches a baseline, and each
one's peak memory can be read.
"""

import multiprocessing
import os
import signal
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from unittest.mock import patch

import psutil
from rank import Step, train

TURN_S = 0.2


def take_turns(jobs, *order):
    """Runs a step of each job, and gives the seconds that each took. Their answers are left unread.

    A machine's speed drifts within a long step, so all jobs but one are frozen, in short turns.
    """
    processes = {job: [psutil.Process(rank.pid) for rank in job.ranks] for job in jobs}

    def send(job, number):
        for process in processes[job]:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    def find_agents(job):
        ranks = processes[job][: len(job.ranks)]
        processes[job] = ranks + [c for rank in ranks for c in rank.children(recursive=True)]
        send(job, signal.SIGSTOP)

    spent_s, unfinished = dict.fromkeys(jobs, 0.0), list(jobs)
    for job in jobs:
        find_agents(job)
        job.go(*order)
    while unfinished:
        job, start_s = unfinished.pop(0), time.perf_counter()
        if isinstance(job, Running):
            job.frozen_s.value = start_s - job.ran_s - spent_s[job]
        send(job, signal.SIGCONT)
        if not all(pipe.poll(start_s + TURN_S - time.perf_counter()) for pipe in job.pipes):
            unfinished.append(job)
        send(job, signal.SIGSTOP)
        spent_s[job] += time.perf_counter() - start_s
        if order == ("start",):
            find_agents(job)
    for job in jobs:
        send(job, signal.SIGCONT)
    return list(spent_s.values())


def steps_by_turns(jobs, order=""):
    steps = []
    for job, wall_s in zip(jobs, take_turns(jobs, order), strict=True):
        job.ran_s += wall_s
        steps.append(job.answer()._replace(wall_s=wall_s))
    return steps


class Running:
    def __init__(self):
        self.ranks, self.pipes, self.ran_s = [], [], 0.0
        #: How far the job's own clock is behind. That stands still between its turns.
        self.frozen_s = multiprocessing.RawValue("d")

    def go(self, order=""):
        """`rank.train` says what orders there are."""
        for pipe in self.pipes:
            pipe.send(order)

    def answer(self):
        *figures, accounts = zip(*[pipe.recv() for pipe in self.pipes], strict=True)
        parts = {name: each / len(self.pipes) for name, each in sum(accounts, Counter()).items()}
        return Step(*map(max, figures), parts)

    def step(self, order=""):
        self.go(order)
        return self.answer()


@contextmanager
def jobs(options, parallel, mode, kinds):
    """Starts one for each of `kinds`: "unchanged", "deterministic", "audited", or the path of a
    built checkout, whose audit then runs."""
    with ExitStack() as stack:
        started = [_start(stack, options, parallel, mode, kind) for kind in kinds]
        for pipe in (pipe for job in started for pipe in job.pipes):
            pipe.recv()
        yield started


def _start(stack, options, parallel, mode, kind):
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
    spawn, running, python, path = multiprocessing.get_context("spawn"), Running(), None, sys.path
    if kind not in ("unchanged", "deterministic", "audited"):
        checkout = Path(kind).resolve()  # Its service and its agents lie beside its Python.
        python, path = str(checkout / ".venv/bin/python"), [str(checkout / "python"), *sys.path]
    spawn.set_executable(python or sys.executable)
    for rank in range(1 if options.pretend else 2):
        mine, theirs = spawn.Pipe()
        args = options, parallel, mode, folder, kind, rank, theirs, running.frozen_s
        process = spawn.Process(target=train, args=args)
        with patch("sys.path", path):
            process.start()
        theirs.close()
        stack.callback(process.join)
        stack.callback(_end, process)
        running.ranks.append(process)
        running.pipes.append(mine)
    return running


def _end(process):
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.kill()
