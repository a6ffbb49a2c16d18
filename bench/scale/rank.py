"""One rank of the jobs that ranks.py measures. As a program, it is a replayer of their steps."""

import argparse
import contextlib
import json
import os
import pickle
import random
import signal
import sys
import time
from collections.abc import Callable
from datetime import timedelta
from pathlib import Path
from typing import Any, TextIO

import torch
import torch._dynamo  # Each rank would otherwise import it, for its optimizer.
import torch.distributed as dist
from counts import count_calls
from meter import Meter
from story import Start, host_of, last_step
from torch.nn.parallel import DistributedDataParallel

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Chip
from replayaudit.standin.exchange import teams_of
from replayaudit.torch import Audit, StoppedError, preflight

RUN, WIDTH, ROWS = "ranks", 32, 16
#: Begins a replayer's line with the time at which a pass began, and its length.
REPLAYED = "replayed"


def run(options: argparse.Namespace, start: Start, rank: int, record: TextIO) -> None:
    """Writes a line for each phase as it ends, and one on how the job ended."""
    counts = count_calls(options.out)
    meter = Meter(options.clock_offset_s, counts, rank % options.per_host == 0, record)
    os.environ.update(
        MASTER_ADDR=options.master[0],
        LOCAL_RANK=str(rank % options.per_host),
        REPLAYAUDIT_HOST=host_of(options, start, rank),
        TORCH_GLOO_LAZY_INIT="1",  # or the job's own group would connect every pair
    )
    size, timeout = options.ranks, timedelta(seconds=options.timeout)
    store = dist.PrefixStore(start.name, dist.TCPStore(*options.master, timeout=timeout))
    dist.init_process_group("gloo", store=store, rank=rank, world_size=size, timeout=timeout)
    training, events = Training(options, rank), dict[str, float]()
    meter.end("launch")

    def strike(done: int) -> None:
        if done + 1 == start.step:
            events.clear()
            if start.fault == "flip":
                training.chip.armed = rank == start.host * options.per_host
            elif rank // options.per_host == start.host:
                time.sleep(options.step_s / 2 if start.fault == "step" else 0)
                store.set("lost", "")
                if start.audited:
                    os.kill(options.agents[host_of(options, start, rank)], signal.SIGKILL)
                os.kill(os.getpid(), signal.SIGKILL)

    if start.audited:
        outcome = training.audited(host_of(options, start, rank), meter, strike, events)
    else:
        outcome = training.plain(meter, strike, resumes=start.name == "plain restart")
    if training.chip.struck_s:
        events["flip"] = training.chip.struck_s + options.clock_offset_s
    print(json.dumps({"outcome": outcome, "events": events}), file=record, flush=True)
    wait_for_all(store, "done", size)


def replay(options: argparse.Namespace) -> None:
    """`replayaudit look-back` has made this process pose as the faulty rank."""
    dist.init_process_group("gloo")
    training = Training(options, dist.get_rank())
    audit = training.audit("replayer")

    def timed(batch: torch.Tensor, seconds: float) -> None:
        print(REPLAYED, time.time(), seconds, flush=True)
        training.gradient(batch, seconds)

    for done in audit.steps(1):
        audit.gradient(timed)(*training.work(done))


def name_of_step(step_before: str, replayed: bool) -> str:
    """A sample's update is replayed in the next step."""
    if step_before == "start":
        return "first step"
    if step_before == "first step":
        return "second step"
    if step_before == "sampled step":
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

    def plain(self, meter: Meter, strike: Callable[[int], None], resumes: bool) -> dict[str, Any]:
        """Like the audit, it saves a file for each rank. It waits until all are synced."""
        options, parts = self._options, (self._model, self._optimizer)
        first = options.checkpoint_every if resumes else 0
        if resumes:
            saved = torch.load(options.out / "plain" / f"{first}-{self._rank}")
            for part, state in zip(parts, saved, strict=True):
                part.load_state_dict(state)
            meter.end("start")
        for done in range(first, last_step(options)):
            if done > first and done % options.checkpoint_every == 0:
                with open(options.out / "plain" / f"{done}-{self._rank}", "wb") as file:
                    torch.save([part.state_dict() for part in parts], file)
                    file.flush()
                    os.fsync(file.fileno())
                self._wait_for_all()
                meter.end("checkpoint", done)
            strike(done)
            self.gradient(*self.work(done))
            self._update()
            # DDP finds its buckets in the first two.
            meter.end(("first step", "second step", "step")[min(done - first, 2)], done + 1)
        return {"from_step": first, "to_step": done + 1, "weights": self._weights()}

    def audited(
        self, host: str, meter: Meter, strike: Callable[[int], None], events: dict[str, float]
    ) -> dict[str, Any]:
        """Notes in `events` when this rank first saw each kind, from the faulty step on."""
        options, modes, first, name = self._options, set[str](), None, "start"
        audit = self.audit(
            host,
            observer=lambda kind, _fields: events.setdefault(kind, meter.now_s()),
            inner_mode=lambda _step, during: contextlib.nullcontext(modes.add(during)),
        )
        gradient = audit.gradient(self.gradient)
        try:
            for done in audit.steps(last_step(options)):
                if first is None:
                    first = done
                    meter.end("start", done)
                elif done % options.checkpoint_every == 0:
                    meter.end("checkpoint", done)
                strike(done)
                gradient(*self.work(done))
                self._update()
                meter.end(name := name_of_step(name, "replay" in modes), done + 1)
                modes.clear()
        except StoppedError as stop:
            meter.end("fault", done + 1)  # with the inquest, the rescue checkpoint and the end
            return {"from_step": first, "named": stop.convicted, "stopped_in_step": done + 1}
        meter.end("finish", done + 1)
        return {"from_step": first, "to_step": audit.lineage.step, "weights": self._weights()}

    def audit(self, host: str, **more: Any) -> Audit:
        """Ranks pose as accelerators, since a named processor puts all of its ranks in doubt."""
        options, name = self._options, f"{host}/gpu{self._rank % self._options.per_host}"
        return Audit(
            self._model,
            self._optimizer,
            run=RUN,
            chip=Chip(host=host, name=name, serial=name),
            folder=options.out / "run",
            spool=options.scratch / "spools" / host,
            service=options.service,
            checkpoint_every=options.checkpoint_every,
            replay_share=options.sample_share,
            replay_log=True,
            **more,
        )

    def gradient(self, batch: torch.Tensor, seconds: float) -> None:
        time.sleep(seconds)  # in place of a large model
        self._model(batch).square().mean().backward()

    def work(self, step: int) -> tuple[torch.Tensor, float]:
        """A batch, and how long this rank takes over it. Both runs draw the same."""
        options, seed = self._options, step * self._options.ranks + self._rank
        batch = torch.randn(ROWS, WIDTH, generator=torch.Generator().manual_seed(seed))
        return batch, options.step_s * (1 + options.lateness * random.Random(seed).expovariate(1))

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
