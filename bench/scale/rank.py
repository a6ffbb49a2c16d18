"""One rank of the jobs that ranks.py measures."""

import argparse
import contextlib
import math
import os
import signal
import time
from datetime import timedelta
from typing import Any

import torch
import torch._dynamo  # Each rank would otherwise import it, for its optimizer.
import torch.distributed as dist
from meter import Meter

from replayaudit.digest import digest
from replayaudit.group.tally import Tally
from replayaudit.group.tree import TreeGroup
from replayaudit.job import PeerLostError
from replayaudit.standin.exchange import teams_of
from replayaudit.torch import Audit, StoppedError
from replayaudit.torch.group import Meeting

STEPS, CHECKPOINT_EVERY, REPLAY_SHARE = 12, 6, 0.2
FAULTY_STEP = STEPS + 3
WIDTH, ROWS, TALLIES = 32, 16, 20
#: It leads an eighth of the audit's tree.
VICTIM = 1


def faulty_rank(size: int) -> int:
    return size // 2


def host_of(options: argparse.Namespace, job: str, rank: int) -> str:
    number, faulty = rank // options.per_host, faulty_rank(options.size) // options.per_host
    return "spare" if job == "restart" and number == faulty else f"h{number}"


def run(options: argparse.Namespace, job: str, rank: int) -> dict[str, Any]:
    """Returns the costs of this rank's phases, and how the job ended."""
    os.environ.update(
        MASTER_ADDR=options.master[0],
        LOCAL_RANK=str(rank % options.per_host),
        REPLAYAUDIT_HOST=host_of(options, job, rank),
        TORCH_GLOO_LAZY_INIT="1",  # or the job's own group would connect every pair
    )
    torch.set_num_threads(1)
    torch.use_deterministic_algorithms(True)
    timeout = timedelta(seconds=options.timeout)
    store = dist.PrefixStore(
        f"{options.size}/{job}", dist.TCPStore(*options.master, timeout=timeout)
    )
    dist.init_process_group(
        "gloo", store=store, rank=rank, world_size=options.size, timeout=timeout
    )
    training = None if job == "tree" else Training(options, rank, store)
    wait_for_all(store, "built", options.size)
    meter = Meter(options.home / "run")
    if not training:
        outcome = only_tally(meter, options.timeout)
    else:
        outcome = training.plain(meter) if job == "plain" else training.audited(job, meter)
    if not loses_a_rank(job):
        wait_for_all(store, "done", options.size)
    return {"phases": meter.phases, "outcome": outcome, "struck_s": training and training.struck_s}


def loses_a_rank(job: str) -> bool:
    return job in ("plain", "killed")


def wait_for_all(store: dist.Store, name: str, size: int) -> None:
    if store.add(name, 1) == size:
        store.set(f"all {name}", "")
    store.wait([f"all {name}"])


def only_tally(meter: Meter, timeout_s: float) -> dict[str, Any]:
    """Needs a fraction of a training rank's memory, so that thousands fit on a machine."""
    meeting = Meeting(timeout_s)
    channel = meeting.connect(meeting.address, b"benchmark", "")
    tally = Tally(TreeGroup(channel), channel, b"key")
    meter.end("meeting")
    for _ in range(TALLIES):
        counted = tally.take(chips=1)["chips"]
        meter.end("tally")
    return {"counted": counted}


class Training:
    """A tiny model whose gradients are summed in stages, in groups of up to eight ranks."""

    def __init__(self, options: argparse.Namespace, rank: int, store: dist.Store) -> None:
        self._options, self._rank, self._store, self._chip = options, rank, store, FaultyChip()
        self._groups = [
            dist.new_group(list(team), use_local_synchronization=True)
            for team in teams_of(rank, options.size)
        ]
        torch.manual_seed(0)
        first, second = (torch.nn.Linear(WIDTH, WIDTH, bias=False) for _ in range(2))
        self._model = torch.nn.Sequential(first, torch.nn.GELU(), second)
        self._optimizer = torch.optim.AdamW(self._model.parameters(), 1e-3)
        self._gradient(self._batch(0))  # so that the job has opened its own sockets
        self._optimizer.zero_grad()

    @property
    def struck_s(self) -> float | None:
        return self._chip.struck_s

    def plain(self, meter: Meter) -> dict[str, Any]:
        for done in range(FAULTY_STEP + 1):
            self._gradient(self._batch(done))
            self._optimizer.step()
            self._optimizer.zero_grad()
            meter.end("step")
        outcome = {"to_step": done + 1, "weights": self._weights()}
        wait_for_all(self._store, "trained", self._options.size)
        meter.end("finish")
        self._die_if_victim()
        with contextlib.suppress(RuntimeError):
            self._gradient(self._batch(0))
        meter.end("loss")
        return outcome

    def audited(self, job: str, meter: Meter) -> dict[str, Any]:
        options, events, first, done = self._options, set[str](), math.inf, 0
        audit = Audit(
            self._model,
            self._optimizer,
            run="ranks",
            folder=options.home / "run",
            spool=options.spools / host_of(options, job, self._rank),
            service=options.service,
            checkpoint_every=CHECKPOINT_EVERY,
            replay_share=REPLAY_SHARE,
            accept_doubtful=True,
            observer=lambda kind, _fields: events.add(kind),
            inner_mode=lambda _step, during: contextlib.nullcontext(events.add(during)),
        )
        gradient = audit.gradient(self._gradient)
        try:
            for done in audit.steps(STEPS + 1 if job == "healthy" else FAULTY_STEP + 1):
                first = min(first, done)
                if done == first:
                    meter.end("start")
                if (job, done + 1, self._rank) == ("fault", FAULTY_STEP, faulty_rank(options.size)):
                    self._chip.armed = True
                if (job, done + 1) == ("killed", FAULTY_STEP):
                    wait_for_all(self._store, "trained", options.size)
                    meter.end("finish")
                    self._die_if_victim()
                gradient(self._batch(done))
                self._optimizer.step()
                self._optimizer.zero_grad()
                meter.end(phase_of(done, done - first, events))
                events.clear()
        except StoppedError as stop:
            meter.end("inquest")  # with the rescue checkpoint and the job's end
            return {"named": stop.convicted, "steps_to_verdict": done + 1 - FAULTY_STEP}
        except (PeerLostError, RuntimeError):  # The latter is from the job's own collectives.
            if (job, done + 1) != ("killed", FAULTY_STEP):
                raise
            meter.end("loss")
            return {"lost_in_step": done + 1}
        meter.end("finish")
        return {"from_step": first, "to_step": audit.lineage.step, "weights": self._weights()}

    def _die_if_victim(self) -> None:
        if self._rank == VICTIM:
            os.kill(os.getpid(), signal.SIGKILL)

    def _weights(self) -> str:
        return digest(*(each.detach().numpy() for each in self._model.parameters())).hex()

    def _gradient(self, batch: torch.Tensor) -> None:
        self._model(batch).square().mean().backward()
        for weight in self._model.parameters():
            for group in self._groups:
                dist.all_reduce(weight.grad, group=group)

    def _batch(self, step: int) -> torch.Tensor:
        generator = torch.Generator().manual_seed(step * self._options.size + self._rank)
        return torch.randn(ROWS, WIDTH, generator=generator)


def phase_of(done: int, since_start: float, events: set[str]) -> str:
    """A checkpoint is begun as the loop asks for the next step, and may end in a later one."""
    if since_start < 2:
        return ("first step", "second step")[int(since_start)]
    saves = done % CHECKPOINT_EVERY == 0 or "checkpoint" in events
    return "checkpoint" if saves else "sample" if "replay" in events else "step"


class FaultyChip:
    """Once it is `armed`, it flips one bit in the next product, beneath the audit."""

    def __init__(self) -> None:
        self.armed, self._library = False, torch.library.Library("aten", "IMPL")
        #: The time of day of that flip.
        self.struck_s: float | None = None
        kernel = torch.library.get_kernel("aten::mm", "CPU")

        def mm(keys: Any, left: torch.Tensor, right: torch.Tensor) -> torch.Tensor:
            result = kernel.call_boxed(keys, left, right)
            if self.armed and left.stride(0) == 1:  # a weight's gradient
                self.armed, self.struck_s = False, time.time()
                result.view(torch.int32).view(-1)[result.abs().argmax()] ^= 1 << 22
            return result

        self._library.impl("mm", mm, "CPU", with_keyset=True, allow_override=True)
