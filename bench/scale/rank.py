"""One rank of the jobs that ranks.py measures. As a program, it is a replayer of their steps."""

import argparse
import contextlib
import os
import pickle
import sys
import time
from datetime import timedelta
from pathlib import Path
from typing import Any

import torch
import torch._dynamo  # Each rank would otherwise import it, for its optimizer.
import torch.distributed as dist
from counts import count_calls
from meter import Meter
from torch.nn.parallel import DistributedDataParallel

from replayaudit.digest import digest
from replayaudit.standin.exchange import teams_of
from replayaudit.torch import Audit, StoppedError, preflight

RUN, WIDTH, ROWS = "ranks", 32, 16


def last_step(options: argparse.Namespace) -> int:
    return int(options.faulty_step) + 2


def host_of(options: argparse.Namespace, job: str, rank: int) -> str:
    number, faulty = rank // options.per_host, options.ranks // 2 // options.per_host
    return "spare" if job == "restart" and number == faulty else f"h{number}"


def run(options: argparse.Namespace, job: str, rank: int) -> dict[str, Any]:
    """Returns the costs of this rank's phases, and how the job ended."""
    counts = count_calls(options.out)
    meter = Meter(options.clock_offset_s, counts, watches_machine=rank % options.per_host == 0)
    os.environ.update(
        MASTER_ADDR=options.master[0],
        LOCAL_RANK=str(rank % options.per_host),
        REPLAYAUDIT_HOST=host_of(options, job, rank),
        TORCH_GLOO_LAZY_INIT="1",  # or the job's own group would connect every pair
    )
    size, timeout = options.ranks, timedelta(seconds=options.timeout)
    store = dist.PrefixStore(job, dist.TCPStore(*options.master, timeout=timeout))
    dist.init_process_group("gloo", store=store, rank=rank, world_size=size, timeout=timeout)
    training, events = Training(options, rank), dict[str, float]()
    meter.end("launch")
    outcome = training.plain(meter) if job == "plain" else training.audited(job, meter, events)
    if training.chip.struck_s:
        events["flip"] = training.chip.struck_s + options.clock_offset_s
    wait_for_all(store, "done", size)
    return {"rank": rank, "phases": meter.phases, "outcome": outcome, "events": events}


def replay(options: argparse.Namespace) -> None:
    """`replayaudit look-back` has made this process pose as the faulty rank."""
    dist.init_process_group("gloo")
    training = Training(options, dist.get_rank())
    audit = training.audit("spare")
    for done in audit.steps(1):
        audit.gradient(training.gradient)(training.batch(done))


def name_of_step(phase_before: str, replayed: bool) -> str:
    """A sample's update is replayed in the next step."""
    if phase_before == "start":
        return "first step"
    if phase_before in ("first step", "sampled step"):
        return "step after a sample"
    return "sampled step" if replayed else "step"


def wait_for_all(store: dist.Store, name: str, size: int) -> None:
    if store.add(name, 1) == size:
        store.set(f"all {name}", "")
    store.wait([f"all {name}"])


class Training:
    """A tiny model whose gradients DDP sums in stages, in groups of up to eight ranks."""

    def __init__(self, options: argparse.Namespace, rank: int) -> None:
        if options.mixed_processors:
            preflight._processor = str
        torch.set_num_threads(1)
        torch.use_deterministic_algorithms(True)
        self._options, self._rank, self.chip = options, rank, FaultyChip()
        self._groups = [
            dist.new_group(list(team), use_local_synchronization=True)
            for team in teams_of(rank, options.ranks)
        ]
        torch.manual_seed(0)
        first, second = (torch.nn.Linear(WIDTH, WIDTH, bias=False) for _ in range(2))
        layers = torch.nn.Sequential(first, torch.nn.GELU(), second)
        self._model = DistributedDataParallel(layers, init_sync=False)
        self._model.register_comm_hook(self._groups, sum_in_stages)
        self._model._comm_hooks.clear()  # To the audit it is plain DDP, on a library with stages.
        self._optimizer = torch.optim.AdamW(self._model.parameters(), 1e-3)
        self._wait_for_all()  # so that the job has opened its own sockets

    def plain(self, meter: Meter) -> dict[str, Any]:
        """Like the audit, it saves a file for each rank, and waits until all are synced."""
        options = self._options
        for done in range(last_step(options)):
            if done and done % options.checkpoint_every == 0:
                path = options.out / "plain" / f"{done}-{self._rank}"
                with open(path, "wb") as file:
                    torch.save([self._model.state_dict(), self._optimizer.state_dict()], file)
                    file.flush()
                    os.fsync(file.fileno())
                self._wait_for_all()
                meter.end("checkpoint")
            self.gradient(self.batch(done))
            self._update()
            meter.end("step" if done > 1 else "early step")  # DDP finds its buckets in those.
        torch.load(path)
        self._wait_for_all()
        meter.end("load")
        return {"to_step": done + 1, "weights": self._weights()}

    def audited(self, job: str, meter: Meter, events: dict[str, float]) -> dict[str, Any]:
        """Notes in `events` when this rank first saw each kind, from the faulty step on."""
        options, modes, first = self._options, set[str](), None
        audit = self.audit(
            host_of(options, job, self._rank),
            observer=lambda kind, _fields: events.setdefault(kind, meter.now_s()),
            inner_mode=lambda _step, during: contextlib.nullcontext(modes.add(during)),
        )
        gradient = audit.gradient(self.gradient)
        try:
            for done in audit.steps(last_step(options)):
                if first is None:
                    first = done
                    meter.end("start")
                elif done % options.checkpoint_every == 0:
                    meter.end("checkpoint")
                if job == "audited" and done + 1 == options.faulty_step:
                    events.clear()
                    self.chip.armed = self._rank == options.ranks // 2
                gradient(self.batch(done))
                self._update()
                meter.end(name_of_step(meter.phases[-1]["phase"], "replay" in modes))
                modes.clear()
        except StoppedError as stop:
            meter.end("fault")  # with the inquest, the rescue checkpoint and the job's end
            return {"named": stop.convicted, "steps_to_verdict": done + 1 - options.faulty_step}
        meter.end("finish")
        return {"from_step": first, "to_step": audit.lineage.step, "weights": self._weights()}

    def audit(self, host: str, **more: Any) -> Audit:
        options = self._options
        return Audit(
            self._model,
            self._optimizer,
            run=RUN,
            folder=options.out / "run",
            spool=options.scratch / "spools" / host,
            service=options.service,
            checkpoint_every=options.checkpoint_every,
            replay_share=1 / options.checkpoint_every,
            replay_log=True,
            **more,
        )

    def gradient(self, batch: torch.Tensor) -> None:
        self._model(batch).square().mean().backward()

    def batch(self, step: int) -> torch.Tensor:
        generator = torch.Generator().manual_seed(step * self._options.ranks + self._rank)
        return torch.randn(ROWS, WIDTH, generator=generator)

    def _weights(self) -> str:
        return digest(*(each.detach().numpy() for each in self._model.parameters())).hex()

    def _update(self) -> None:
        self._optimizer.step()
        self._optimizer.zero_grad()

    def _wait_for_all(self) -> None:
        for group in self._groups:
            dist.barrier(group)


def sum_in_stages(groups: list[Any], bucket: dist.GradBucket) -> torch.futures.Future[torch.Tensor]:
    """Gloo's own sum is a ring, which would take two hops for each rank of the job."""
    gradients = bucket.buffer().div_(dist.get_world_size())
    for group in groups:
        dist.all_reduce(gradients, group=group)
    (done := torch.futures.Future[torch.Tensor]()).set_result(gradients)
    return done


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


if __name__ == "__main__":
    replay(pickle.loads(Path(sys.argv[1]).read_bytes()))
