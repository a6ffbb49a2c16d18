"""On a GPU: is an update that runs before its tally rightly taken back, and what does that gain?

Three ranks share the GPU over gloo, as in gpu_check.py. Without one it rehearses them on the CPU.
"""

import json
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any
from unittest.mock import patch

import large_rank
import torch
from gpu_check import DEVICE, ON_GPU, FaultyChip, audit_of, llama_of, set_up
from screen import pretend
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

from replayaudit.standin import gloo, llama
from replayaudit.torch import Audit, StoppedError
from replayaudit.torch.estimate.job import Job
from replayaudit.torch.kernels.fingerprint import fingerprint, local, tensors_in
from tests.support import ranks

STEPS, ODD_STEP, ROUNDS = 7, 5, 3


def train(rank: int, root: Path | None, parallel: str, chip: FaultyChip, event: str) -> Any:
    """Returns the state after each step and at the end, the late steps, and who was named."""
    model = llama_of(256, False)
    if parallel == "fsdp":
        for module in *model.model.layers, model:
            fully_shard(module, mesh=init_device_mesh(DEVICE.type, (3,)))
    wrapped = model if parallel == "fsdp" else DistributedDataParallel(model)
    optimizer = torch.optim.AdamW(model.parameters(), 1e-3, fused=parallel == "fsdp")

    def gradient(tokens: torch.Tensor, weight: torch.Tensor) -> None:
        (wrapped(tokens).logits.float().logsumexp(-1).mean() * weight).backward()

    def state() -> list[int]:
        moments = [list(each.values()) for each in optimizer.state.values()]
        tensors = tensors_in([*model.parameters(), *moments])
        return [int(fingerprint(local(each).cpu())) for each in tensors]

    steps, states, late, named = range(STEPS), [], [], []
    options = {"checkpoint_every": STEPS, "late_tally": True}
    if audit := root and audit_of(wrapped, optimizer, root, f"h{rank}", **options):
        steps, gradient = audit.steps(STEPS), audit.gradient(gradient)
    try:
        for done in steps:
            now = event * ((rank, done + 1) == (1, ODD_STEP))
            chip.kind = now if audit else ""
            weight = torch.tensor(1000.0 if now == "spike" else 1.0, device=DEVICE)
            gradient(llama.batch(done, rank, 2, 128).to(DEVICE), weight)
            late += [done + 1] * bool(audit and audit._stepper.tallies_late)
            torch.nn.utils.clip_grad_norm_(model.parameters(), 0.01)
            optimizer.step()
            optimizer.zero_grad()
            states.append(state())
    except StoppedError as stop:
        named = stop.convicted or str(stop)
    return states, state(), late, named


def job(rank: int, coordinator: Any, parallel: str, root: Path) -> str:
    set_up()
    gloo.connect(coordinator, rank, 3)
    chip = FaultyChip()
    for event, late in ("", [4, 5, 6, 7]), ("spike", [4, 5]), ("product", [4, 5]):
        right = train(rank, None, parallel, chip, event)[0]
        right = right[: ODD_STEP - 1] if event == "product" else right
        folder = root / f"{parallel}-{event}"
        states, last, *rest = train(rank, folder, parallel, chip, event)
        assert rest == [late, ["h1"] * (event == "product")], (event, rest)
        assert (states, last) == (right, right[-1]), f"{event}: other bits than unaudited"
        assert any(folder.glob(f"run/attempt-*-step-{len(right)}")), f"{event}: no checkpoint"
    return "the same bits, also after a false alarm; a wrong product is named, undone and rescued"


def gain(*_: Any) -> dict[str, list[float]]:
    """The milliseconds of a step, by turns."""
    set_up()
    rank = Job(large_rank.LARGE if ON_GPU else large_rank.TINY, DEVICE.type)
    pretend.make_up_their_values(DEVICE)
    found: dict[str, list[float]] = {"unaudited": [], "tally first": [], "tally late": []}
    for name in [*found] * ROUNDS:
        audit = partial(Audit, late_tally=name == "tally late")
        with patch("replayaudit.torch.estimate.job.Audit", audit):
            timed = large_rank.timed(rank, "standard" * (name != "unaudited"), ON_GPU)
        found[name].append(timed["ms"])
    return found


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as pool:
        kinds = "ddp", "fsdp"
        jobs = {each: pool.submit(ranks.on_ranks, 3, job, each, Path(folder)) for each in kinds}
        for name, each in jobs.items():
            print(f"{name}: {each.exception() or each.result()[0]}", flush=True)
    print(json.dumps(ranks.on_ranks(1, gain)[0]))
    raise SystemExit(any(each.exception() for each in jobs.values()))


if __name__ == "__main__":
    main()
