"""The first thing to run on a GPU: are the checks right there, and what do they cost?

It needs one GPU with 60 GB, which three ranks share over gloo. Without a GPU it rehearses the jobs
on the CPU, at a tiny size. It writes one report, and exits with 1 if anything failed.
"""

import argparse
import json
import os
import sys
import tempfile
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import large_rank
import torch
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

from replayaudit import Chip
from replayaudit.standin import gloo, llama
from replayaudit.torch import Audit, StoppedError
from replayaudit.torch.capture.compiled import KERNELS
from replayaudit.torch.kernels import products
from replayaudit.torch.kernels.fingerprint import fingerprint, local
from replayaudit.torch.screen.levels import LEVELS
from tests.support import ranks

ON_GPU = torch.cuda.device_count() > 0
DEVICE = torch.device("cuda:0" if ON_GPU else "cpu")
STEPS, FAULTY_STEP = 5, 3
ranks.PATIENCE_S = 280


def set_up(deterministic: bool = True) -> None:
    os.environ["CUBLAS_WORKSPACE_CONFIG"] = ":4096:8"
    torch.set_num_threads(1)
    torch.use_deterministic_algorithms(deterministic)
    torch.backends.cuda.matmul.allow_bf16_reduced_precision_reduction = False


def audit_of(model: Any, optimizer: Any, root: Path, name: str, **options: Any) -> Audit:
    chip = Chip(host=name, name=name, serial=name)
    places: dict[str, Any] = {"folder": root / "run", "spool": root / name, "chip": chip}
    return Audit(model, optimizer, run="r", **places, **options)


def kernels(*_: Any) -> dict[str, Any]:
    """Each kernel against the CPU's answer; then, on a 70B model's shapes, what each costs."""
    from triton.testing import do_bench

    from replayaudit.standin import kernel_trials

    set_up()
    for trial in kernel_trials.ALL:
        trial(DEVICE)
    x = torch.randn(8192, 28672, device=DEVICE).bfloat16()
    found = {"fingerprints, GB/s": round(x.nbytes / do_bench(lambda: fingerprint(x)) / 1e6)}
    random = partial(torch.randn, device=DEVICE, dtype=torch.bfloat16)
    for name, (a, b) in {
        "forward": (random(8192, 8192), random(28672, 8192).T),
        "input gradient": (x, random(28672, 8192)),
        "weight gradient": (x.T, random(8192, 8192)),
        "all positive": (x.abs(), random(28672, 8192).abs()),
    }.items():
        figures = {"unchecked ms": do_bench(partial(torch.mm, a, b))}
        for how, sums in ("on its float32 sums", True), ("as rounded", False):

            def checked(a: Any = a, b: Any = b, sums: bool = sums) -> Any:
                made = products.multiply(torch.ops.aten.mm.default, (a, b), {}, sums=sums)
                assert made
                return made, made.check()[0]

            product, wrong = checked()
            assert not wrong and torch.equal(product.result, a @ b), (name, how)
            figures |= {
                f"{how}: ms": do_bench(checked),
                f"{how}: tolerance": float(product.tolerance),
            }
        found[name] = {key: float(f"{value:.3g}") for key, value in figures.items()}
    return found


class FaultyChip:
    """Adds to one element of a result, beneath the audit. All ranks have one, and it may be off.

    A "product" is wrong once. A compiled "kernel" is wrong for good, alike in every run.
    """

    def __init__(self) -> None:
        self.kind, self._library = "", torch.library.Library("aten", "IMPL")
        for func in torch.ops.aten.mm.default, torch.ops.aten.mm.out:
            kernel = torch.library.get_kernel(func, key := DEVICE.type.upper())
            with warnings.catch_warnings(action="ignore"):
                self._library.impl(func, partial(self._product, kernel), key, with_keyset=True)

    def reach_kernels(self) -> None:
        for builds in KERNELS._by_name.values():
            for operator in builds.values():
                object.__setattr__(operator, "run", partial(self._kernel, operator, operator.run))

    def _product(self, kernel: Any, *args: Any, **kwargs: Any) -> Any:
        result = kernel.call_boxed(*args, **kwargs)
        if self.kind == "product":
            self.kind = self._strike(result)
        return result

    def _kernel(self, operator: Any, run: Any, *args: Any) -> None:
        run(*args)
        if self.kind == "kernel" and operator.written:
            self._strike(args[max(operator.written)])

    def _strike(self, tensor: torch.Tensor) -> str:
        with torch._C._DisableTorchDispatch():
            tensor.data[(0,) * tensor.dim()] += tensor.is_floating_point()
        return ""


def llama_of(width: int, compiled: bool) -> Any:
    with DEVICE:
        model = llama.model(width, 2, torch.bfloat16)
    llama.wrap_layers(model.model.layers, compiled, recompute=True)
    return model


def train(rank: int, root: Path, parallel: str, mode: str, chip: FaultyChip, how: str) -> Any:
    """Returns the last weights or the named chips, and a usual step's waits for the device."""
    torch.compiler.reset()  # or it would soon reach its limit of recompilations
    model = llama_of(256, mode == "compiled")
    for layer in model.model.layers:
        layer.self_attn.attention_dropout = 0.1 * (mode == "eager")
    if parallel == "fsdp":
        for module in *model.model.layers, model:
            fully_shard(module, mesh=init_device_mesh(DEVICE.type, (3,)))
    wrapped = model if parallel == "fsdp" else DistributedDataParallel(model)
    optimizer = torch.optim.AdamW(model.parameters(), 1e-3, fused=True)

    def gradient(tokens: torch.Tensor) -> None:
        wrapped(tokens).logits.float().logsumexp(-1).mean().backward()

    waits, steps, host, options = [], range(STEPS), f"h{rank}", {"checkpoint_every": STEPS}
    if how == "verify":
        how, host = "audited", f"v{rank}"
        options["verify"] = str(root / how / "run" / f"attempt-1-step-{STEPS}")
    if how != "plain":
        audit = audit_of(wrapped, optimizer, root / how, host, **options)
        steps, gradient = audit.steps(STEPS), audit.gradient(gradient)
    try:
        for step in steps:
            tokens = llama.batch(step, rank, 2, 128).to(DEVICE)
            if (rank, step) == (1, {"product": FAULTY_STEP, "kernel": 0}.get(how)):
                chip.kind = how
            with warnings.catch_warnings(record=True, action="always") as caught:
                ON_GPU and torch.cuda.set_sync_debug_mode("warn")
                gradient(tokens)
                torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
                optimizer.step()
                optimizer.zero_grad()
                ON_GPU and torch.cuda.set_sync_debug_mode("default")
            waits.append(sum("called a synchronizing" in str(each.message) for each in caught))
    except StoppedError as stop:
        return stop.convicted or str(stop), 0
    except SystemExit:
        return "proved", 0
    return [int(fingerprint(local(each).cpu())) for each in model.parameters()], min(waits)


def job(rank: int, coordinator: Any, parallel: str, mode: str, root: Path) -> dict[str, Any]:
    set_up()
    gloo.connect(coordinator, rank, 3)
    run = partial(train, rank, root / f"{parallel}-{mode}", parallel, mode, chip := FaultyChip())
    (expected, own_waits), (weights, waits) = run("plain"), run("audited")
    assert weights == expected, f"the audit changed the job's bits, or stopped it: {weights}"
    found = {"same bits as unaudited": True, "waits added to a step": waits - own_waits}
    found["verify"] = run("verify")[0]
    assert found["verify"] == "proved", found
    chip.reach_kernels()
    for fault in ["product"] + ["kernel"] * (mode == "compiled"):
        found[f"named for a wrong {fault}"] = named = run(fault)[0]
        assert named == ["h1"], found
    return found


def overhead(*_: Any) -> dict[str, Any]:
    set_up()
    return large_rank.measure(DEVICE, list(LEVELS))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", default=["kernels", "jobs", "overhead"])
    parser.add_argument("--out", type=Path, default=Path("out/gpu-check.json"))
    options, began, failed = parser.parse_args(), time.monotonic(), []
    report: dict[str, Any] = {"torch": torch.__version__}

    def part(name: str, count: int, *call: Any) -> None:
        try:
            report[name] = ranks.on_ranks(count, *call)[0]
        except (AssertionError, EOFError) as error:
            report[name] = {"FAILED": str(error).splitlines()[-40:]}
            failed.append(name)
        print(f"{time.monotonic() - began:.0f} s, {name}:", json.dumps(report[name], indent=1))

    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(4 if ON_GPU else 1) as pool:
        root = Path(folder)
        if "jobs" in options.only:
            setups = [(p, mode) for p in ("ddp", "fsdp") for mode in ("eager", "compiled")]
            list(pool.map(lambda each: part(", ".join(each), 3, job, *each, root), setups))
        if "kernels" in options.only and ON_GPU:
            part("kernels", 1, kernels)
        if "overhead" in options.only:
            part("overhead", 1, overhead)
    report["device"] = torch.cuda.get_device_name() if ON_GPU else "none: a rehearsal on the CPU"
    options.out.parent.mkdir(parents=True, exist_ok=True)
    options.out.write_text(json.dumps(report, indent=1) + "\n")
    print(f"The report is {options.out}. Failed: {'; '.join(failed) or 'nothing'}.")
    sys.exit(bool(failed))


if __name__ == "__main__":
    main()
