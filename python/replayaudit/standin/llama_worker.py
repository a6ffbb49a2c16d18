"""Runs one chip of the Llama workload. It prints the same lines as the exact workload's worker."""

import contextlib
import hashlib
import os
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist

from replayaudit import Lineage, PeerLostError, RunFolder, StoppedError
from replayaudit.standin import gloo
from replayaudit.standin.config import Config
from replayaudit.standin.llama_job import LlamaJob
from replayaudit.standin.plan import read_plan
from replayaudit.standin.torch_buffers import MESSAGES, FaultyMessages, audit_tables, faulty_audit
from replayaudit.standin.torch_injector import TorchInjector
from replayaudit.standin.torch_memory import bits, tensors_in
from replayaudit.standin.worker import FINISHED, PEER_LOST, STOPPED, BaseWorker, Host, Line
from replayaudit.torch import Audit
from replayaudit.torch.state.training import State


class LlamaWorker(BaseWorker):
    def __init__(
        self, config: Config, host: Host, index: int, output: Callable[[Line], None]
    ) -> None:
        super().__init__(config, host, index, output)
        corruptions = read_plan(host.faults)[1] if host.faults else []
        self._outputs = {each.output for each in corruptions}
        self._injector = TorchInjector(host.faults, self.chip.name, host.name, self.injected)
        torch.set_num_threads(1)  # a chip is one core
        os.environ.setdefault("TORCHINDUCTOR_COMPILE_THREADS", "1")
        torch.use_deterministic_algorithms(True)

    def run(self) -> int:
        try:
            gloo.connect(self.host.coordinator, self.rank, self.config.chips)
            with faulty_audit(self._injector, self._outputs):
                self._train(LlamaJob(self.config))
        except StoppedError as refusal:  # It did not start.
            self.stopped(0, refusal)
            return STOPPED
        except (PeerLostError, RuntimeError) as error:
            # Gloo raises plain RuntimeErrors, which name its source files.
            if not isinstance(error, PeerLostError | dist.DistError) and "gloo" not in str(error):
                raise
            print(f"{self.chip.name}: {error}", file=sys.stderr)
            return PEER_LOST
        except _Stopped:
            return STOPPED
        dist.destroy_process_group()
        return FINISHED

    def _train(self, job: LlamaJob) -> None:
        config, state = self.config, State([job.model], [job.optimizer], {})
        self._injector.optimizer = job.optimizer
        trainer: Audit | _Unaudited
        if config.audit == "off":
            trainer = _Unaudited(self, state, self._inner_mode)
        else:
            options = {**vars(self.settings()), "resume": self.host.resume}
            options |= {"check_data": False}  # A drill may roll back to other data on purpose.
            options |= {"accept_doubtful": True}  # So does the drill that has chosen the path.
            options |= {"screen": config.level} if config.level else {}
            options |= {"screen": None} if config.audit == "replay" else {}
            trainer = Audit(
                job.model,
                job.optimizer,
                chip=self.chip,
                observer=self.tell,
                inner_mode=self._inner_mode,
                **options,
            )
        gradient = trainer.gradient(job.gradient)
        try:
            for done in trainer.steps(config.steps):
                self.keep_pace()
                loss = gradient(*job.batches(done + 1))
                if gradients := tensors_in(state.gradients()):
                    self._injector.strike("reduced_grad", gradients[done % len(gradients)])
                job.update()
                if self.rank == (config.chips - 1 if config.parallel == "pp" else 0):
                    self.tell("step", {"step": done + 1, "loss": loss})
        except StoppedError as stop:
            self.stopped(trainer.lineage.step + 1, stop)  # type: ignore[union-attr]
            raise _Stopped from None
        self.finished(lambda: _sha256(state))

    @contextlib.contextmanager
    def _inner_mode(self, step: int, during: str) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            stack.enter_context(self._injector.working(step, during))
            if during == "train" and self._outputs & MESSAGES:
                stack.enter_context(FaultyMessages(self._injector))
            for table in audit_tables() if "checker" in self._outputs else ():
                self._injector.strike("checker", table)
            yield


def _sha256(state: State) -> str:
    mine = hashlib.sha256()
    for tensor in tensors_in(list(state.tensors().values())):
        mine.update(bits(tensor).tobytes())
    everyone = torch.empty(dist.get_world_size(), mine.digest_size, dtype=torch.uint8)
    dist.all_gather(list(everyone), torch.tensor(list(mine.digest()), dtype=torch.uint8))
    return hashlib.sha256(everyone.numpy().tobytes()).hexdigest()


class _Stopped(Exception):
    """The audit stopped the job, and the worker has printed why."""


class _Unaudited:
    """Training with `audit = "off"`. Each rank checkpoints its own tensors."""

    def __init__(
        self, worker: BaseWorker, state: State, inner_mode: Callable[[int, str], Any]
    ) -> None:
        self._worker, self._state, self._inner_mode = worker, state, inner_mode
        self._folder, self._done = RunFolder(Path(worker.config.folder)), 0

    def gradient(self, function: Callable[..., float]) -> Callable[..., float]:
        def run(*args: Any) -> float:
            with self._inner_mode(self._done + 1, "train"):
                return function(*args)

        return run

    def steps(self, count: int) -> Iterator[int]:
        worker, state, before = self._worker, self._state, None
        if worker.host.resume:
            saved = torch.load(worker.host.resume / f"{worker.rank}.pt", weights_only=True)
            before, self._done, rest, layout, tensors = saved
            state.set_layout(layout)
            state.set_small_state(rest)
            for tensor, value in zip(self._tensors(), tensors, strict=True):
                tensor.copy_(value)
        drawn = torch.tensor([self._folder.new_attempt(confirmed=True) if worker.rank == 0 else 0])
        dist.broadcast(drawn, 0)
        number = drawn.tolist()
        start = {"from_attempt": before, "from_step": self._done}
        worker.tell("attempt", {"attempt": number[0], "step": self._done + 1, **start})
        if not before:
            self._checkpoint(number[0])
        while self._done < count:
            with self._inner_mode(self._done + 1, "update"):
                yield self._done
            self._done += 1
            if self._done % worker.config.checkpoint_every == 0:
                self._checkpoint(number[0])

    def _tensors(self) -> list[torch.Tensor]:
        return [each.detach() for each in tensors_in(list(self._state.tensors().values()))]

    def _checkpoint(self, attempt: int) -> None:
        worker, state = self._worker, self._state
        path = self._folder.checkpoint_path(attempt, self._done)
        path.mkdir(exist_ok=True)
        rest = state.small_state()
        saved = attempt, self._done, dict(rest), state.layout(rest), self._tensors()
        torch.save(saved, path / f"{worker.rank}.pt")
        dist.barrier()
        worker.tell("checkpoint", {"step": self._done, "path": str(path), "rescue": False})
        if worker.rank == 0 and worker.config.checkpoint_keep:
            self._folder.prune(worker.config.checkpoint_keep, None, Lineage(attempt=attempt))
