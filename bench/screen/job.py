"""The job that every measurement of the screen trains, and the detectors that watch it."""

import argparse
from collections.abc import Callable

import torch

from replayaudit.torch.screen import Screen
from standin import llama

#: Runs some work under a detector, and says whether it raised an alarm.
Detector = Callable[[Callable[[], object]], bool]


def arguments(
    about: str, width: int, layers: int, rows: int, length: int
) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=about)
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--dtype", default="bfloat16", choices=["bfloat16", "float32"])
    parser.add_argument("--width", type=int, default=width)
    parser.add_argument("--layers", type=int, default=layers)
    parser.add_argument("--rows", type=int, default=rows)
    parser.add_argument("--length", type=int, default=length)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--checkpointing", action="store_true", help="activation checkpointing")
    return parser


class Job:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        torch.set_num_threads(options.threads)
        torch.backends.cuda.matmul.allow_bf16_reduced_precision_reduction = False
        deterministic(True)
        with torch.device(options.device):
            dtype = getattr(torch, options.dtype)
            self.model = llama.model(options.width, options.layers, dtype, options.seed).train()
        if options.checkpointing:
            self.model.gradient_checkpointing_enable()
        self.optimizer = torch.optim.AdamW(self.model.parameters(), lr=0.25 / options.width)
        self.load(0)
        on_gpu = options.device != "cpu"
        chip = torch.cuda.get_device_name() if on_gpu else f"{options.threads} CPU threads"
        print(
            f"Llama of width {options.width}, {options.layers} layers, {options.dtype}, "
            f"{options.rows} x {options.length} tokens, {chip}, PyTorch {torch.__version__}",
            flush=True,
        )

    def load(self, step: int) -> None:
        options = self.options
        tokens = llama.batch(step, 0, options.rows, options.length, options.seed)
        self.tokens = tokens.to(options.device)

    def gradient(self) -> None:
        self.model.zero_grad()
        self.loss = self.model(self.tokens, labels=self.tokens).loss
        self.loss.backward()

    def step(self) -> None:
        self.gradient()
        self.optimizer.step()


def deterministic(on: bool) -> None:
    torch.use_deterministic_algorithms(on)
    torch.utils.deterministic.fill_uninitialized_memory = False


def unwatched(work: Callable[[], object]) -> bool:
    work()
    return False


class Screened:
    def __init__(self, level: str) -> None:
        self.screen = Screen(level)

    def __call__(self, work: Callable[[], object]) -> bool:
        with self.screen:
            work()
        self.report = self.screen.finish()
        return bool(self.report.findings)


class Guarded:
    """sdcguard at its own defaults, on every step. Given a model, it takes its faster path."""

    def __init__(self, model: torch.nn.Module | None = None) -> None:
        from sdcguard import SDCGuard

        self.guard = SDCGuard(every=1)
        self.steps = 0
        if model is not None:
            self.guard.protect(model)

    def __call__(self, work: Callable[[], object]) -> bool:
        self.guard.log.events.clear()
        self.steps += 1
        with self.guard.on_step(self.steps):
            work()
        return bool(self.guard.log.events)
