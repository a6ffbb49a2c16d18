"""What the audit adds to whole steps of one rank of the 70B job, by the clock. See gpu_check.py.

The rank is that of `replayaudit estimate`, compiled, with a tenth of the layers and vocabulary on
an eighth of the ranks. screen/pretend.py says what is left out.
"""

import statistics
import time
from itertools import pairwise
from typing import Any

import torch
from screen import pretend

from replayaudit.torch.estimate.job import Job, Shape

LARGE = Shape(layers=8, vocabulary=12800, ranks=512)
TINY = Shape(layers=2, width=256, vocabulary=512, tokens=128, ranks=4)
WARM_STEPS, TIMED_STEPS, ROUNDS, KERNELS_SHOWN = 3, 3, 3, 25


def timed(job: Job, level: str, on_gpu: bool) -> dict[str, Any]:
    """The median step, the peak memory, and the device's slowest kernels in one more step."""
    marks: list[Any] = []
    profiler = torch.profiler.profile(
        activities=[torch.profiler.ProfilerActivity.CUDA] * on_gpu or None
    )
    last = WARM_STEPS + TIMED_STEPS

    def mark() -> None:
        if not on_gpu:
            return marks.append(1e3 * time.perf_counter())
        # Events make the host wait for nothing, so the audit's own waits count in full.
        marks.append(torch.cuda.Event(enable_timing=True))
        marks[-1].record()
        if len(marks) == WARM_STEPS + 1:
            torch.cuda.reset_peak_memory_stats()
        if len(marks) in (last + 1, last + 2):
            torch.cuda.synchronize()
            (profiler.start if len(marks) == last + 1 else profiler.stop)()

    coverage = job.train(level, last + 1, mark)[-1]
    pairs = pairwise(marks[WARM_STEPS : last + 1])
    steps_ms = [a.elapsed_time(b) if on_gpu else b - a for a, b in pairs]
    found: dict[str, Any] = {"ms": round(statistics.median(steps_ms), 1)}
    if coverage:
        found["checked"] = coverage.checked
    if on_gpu:
        spent = [
            (round(k.self_device_time_total / 1e3, 2), k.key[:80]) for k in profiler.key_averages()
        ]
        found["peak GB"] = round(torch.cuda.max_memory_allocated() / 1e9, 1)
        found["ms in kernels"] = round(sum(ms for ms, _ in spent), 1)
        found["slowest kernels"] = [
            f"{ms} ms: {name}" for ms, name in sorted(spent)[::-1][:KERNELS_SHOWN]
        ]
    return found


def measure(device: torch.device, levels: list[str]) -> dict[str, Any]:
    """Times the job as its user has it, made deterministic, and under each level, by turns."""
    on_gpu = device.type == "cuda"
    job = Job(LARGE if on_gpu else TINY, device.type)
    pretend.make_up_their_values(device)
    job._model.set_attn_implementation("sdpa")  # PyTorch's fastest, of those that it may use
    for layer in job._model.model.layers:
        layer.forward = torch.compile(layer.forward, dynamic=False)
    torch.utils.deterministic.fill_uninitialized_memory = False
    runs: dict[str, list[dict[str, Any]]] = {}
    for name in ["unchanged", "deterministic", *levels] * ROUNDS:
        torch.use_deterministic_algorithms(name != "unchanged")
        torch.backends.cuda.matmul.allow_bf16_reduced_precision_reduction = name == "unchanged"
        runs.setdefault(name, []).append(timed(job, name if name in levels else "", on_gpu))
        print(f"{name}: {runs[name][-1]['ms']} ms", flush=True)

    def added(name: str, base: str) -> str:
        return " ".join(
            f"{a['ms'] / b['ms'] - 1:+.1%}" for a, b in zip(runs[name], runs[base], strict=True)
        )

    return {
        name: {f"over {base}": added(name, base) for base in ("unchanged", "deterministic")}
        | each[-1]
        for name, each in runs.items()
    }
