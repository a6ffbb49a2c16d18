"""PyTorch jobs that no drill can describe, judged by a real service. They are in cases/."""

import pytest
import torch

from replayaudit.torch import internals
from tests.adversarial.pytorch.cases import CASES
from tests.adversarial.pytorch.isolation import isolated
from tests.adversarial.pytorch.runs import Run, serving

MAX_DRAWS = 12


def play(name, folder, seed):
    """Returns the promises that broke, and a record of what happened."""
    torch.optim.SGD([torch.zeros(1)])  # its imports are slow, so do them before the forks
    internals.replaced_kernels()  # and so is this
    for draw in range(MAX_DRAWS):
        job, root = CASES[name](), folder / f"draw-{draw}"
        # A service of its own, as a chip that is named in one run is no witness in another.
        with serving(folder) as service:
            run = Run(name, job, service, root, seed)
            broken = list(job.check(run))
            run.note(f"named {run.named()}; {run.grades()}")
        record = (root / "record.txt").read_text()
        if broken or not run.missed_its_aim:
            return broken, record
    return ["no draw reached what the case tests"], record


@pytest.mark.seeds(short="0", long="0")
@pytest.mark.parametrize("name", sorted(CASES))
def test_each_case_keeps_its_promises(request, tmp_path, name, seed):
    broken, record = isolated(play, name, tmp_path, seed)
    assert not broken, f"{broken}\n{record}"
