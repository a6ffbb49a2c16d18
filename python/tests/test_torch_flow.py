"""Work that could rightly give other outputs has another course, and other work has the same."""

import numpy as np
import pytest
import torch

from replayaudit.torch.watch import Watch


def course(work, first_time):
    a, b = torch.ones(4, 4), torch.ones(4, 4)
    watch = Watch(None, None)
    watch.flow.given([a, b])
    torch.manual_seed(0)
    with watch:
        result = work(a, b, first_time)
    watch.probe([result])
    return watch.record().course


def through_numpy(a, b, first_time):
    product = a * b
    product.numpy()[0] = first_time
    return product + 1


def with_other_kernels(a, b, first_time):
    with torch.backends.mkldnn.flags(enabled=first_time):
        return a @ b


def written_in_part(a, b, first_time):
    kept = TABLES[first_time]
    kept[:, ::2].copy_(a[:, ::2])
    return kept.sum()


def logs(a, b, first_time):
    if first_time:
        (TABLES[1] + a).sum().item()
    return a - b


TABLES = [torch.zeros(4, 4), torch.ones(4, 4)]
DIFFERENT = {
    "operands": lambda a, b, first: a - b if first else b - a,
    "results": lambda a, b, first: torch.aminmax(a)[first] + 1,
    "constant": lambda a, b, first: a * (1 + first),
    "view": lambda a, b, first: a[int(first)] + 1,
    "transposed output": lambda a, b, first: (a + b).T if first else a + b,
    "place written": lambda a, b, first: (a[int(first)].zero_(), a)[1],
    "outside tensor": lambda a, b, first: a * TABLES[first],
    "order of outside tensors": lambda a, b, first: TABLES[first] - TABLES[not first],
    "literal": lambda a, b, first: a * torch.tensor(float(first)),
    "array": lambda a, b, first: a * torch.from_numpy(np.full(4, first, np.float32)),
    "generator": lambda a, b, first: torch.rand(4, generator=torch.Generator().manual_seed(+first)),
    "conjugate": lambda a, b, first: ((a * 1j).conj() if first else a * 1j) + 1,
    "numpy": through_numpy,
    "switches": with_other_kernels,
    "written in part": written_in_part,
}


@pytest.mark.parametrize("work", DIFFERENT.values(), ids=DIFFERENT)
def test_it_differs(work):
    course(work, True)
    assert course(work, True) == course(work, True) != course(work, False)


def test_what_reaches_no_output_is_left_out():
    assert course(logs, True) == course(logs, False)
