"""The PyTorch injector does what its plan says."""

import json

import pytest
import torch

from standin import llama
from standin.damage import OPS
from standin.torch_injector import TorchInjector


@pytest.fixture
def chip(tmp_path):
    model, lines = llama.model(64, 1, torch.bfloat16), []

    def start(**keys):
        plan = tmp_path / "plan.json"
        plan.write_text(json.dumps({"seed": 1, "corruptions": [{"chips": ["h0w0"], **keys}]}))
        return TorchInjector(plan, "h0w0", "h0", lambda **fields: lines.append(fields))

    def gradient(injector, step, during="train"):
        tokens = llama.batch(step, 0, 2, 16)
        with injector.working(step, during):
            parts = torch.autograd.grad(model(tokens, labels=tokens).loss, [*model.parameters()])
        return torch.cat([part.flatten() for part in parts]).view(torch.int16).numpy().tobytes()

    return start, gradient, lines


HEALTHY = TorchInjector(None, "h1w0")


@pytest.mark.parametrize(
    ("output", "op"),
    [(output, "flip") for output in ("input", "activation", "nonlinearity", "bias_grad")]
    + [("weight_grad", op) for op in OPS],
)
def test_hits_only_the_planned_step(chip, output, op):
    start, gradient, lines = chip
    injector = start(output=output, op=op, steps=[2], bits=[12], elements=8)
    changed = [gradient(injector, step) != gradient(HEALTHY, step) for step in (1, 2, 3)]
    assert changed == [False, True, False]
    assert [(line["step"], line["output"]) for line in lines] == [(2, output)]


@pytest.mark.parametrize("on_recompute", ["correct", "identical", "different"])
def test_the_same_work_again(chip, on_recompute):
    start, gradient, _ = chip
    injector = start(output="weight_grad", steps=[1], on_recompute=on_recompute)
    first, again = gradient(injector, 1), gradient(injector, 1)
    assert (again == first) == (on_recompute == "identical")
    assert (again == gradient(HEALTHY, 1)) == (on_recompute == "correct")


def test_a_fault_in_replays_spares_training(chip):
    start, gradient, _ = chip
    injector = start(output="weight_grad", onset=1, replay_rate=1, during="replay")
    assert gradient(injector, 1) == gradient(HEALTHY, 1) != gradient(injector, 1, "replay")


def test_strikes_one_bit_of_an_offered_buffer(chip):
    start, gradient, _ = chip
    injector = start(output="reduction_sum", steps=[1], bits=[0])
    gradient(injector, 1)
    total = torch.zeros(100, dtype=torch.bfloat16)
    for output in ("weights", "reduction_sum", "reduction_sum"):
        injector.strike(output, total)
    assert total.view(torch.int16).sum() == 1
