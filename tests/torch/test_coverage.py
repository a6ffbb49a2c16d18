"""What a job is told of its coverage comes from the calls that the audit saw."""

from functools import cache
from types import SimpleNamespace

import pytest
import torch
from torch import nn
from torch.nn import functional

from replayaudit.evidence_pb2 import Grade
from replayaudit.standin import gloo
from replayaudit.torch import Audit
from tests.support.ranks import on_ranks
from tests.torch.small_jobs import batch, mlp

MLP = 3 * 32 * 32
OTHER_PRODUCTS = "another library's matrix product"


class InNumpy(torch.autograd.Function):
    """A product in another library's kernel."""

    @staticmethod
    def forward(context, rows, weight):
        context.saved = rows, weight = [each.detach().clone().numpy() for each in (rows, weight)]
        return torch.from_numpy(rows @ weight.T)

    @staticmethod
    def backward(context, above):
        (rows, weight), above = context.saved, above.clone().numpy()
        return torch.from_numpy(above @ weight), torch.from_numpy(above.T @ rows)


class InSlices(torch.autograd.Function):
    """A product in PyTorch's kernels, 96 rows of the weight at a time, as TRL's losses make it."""

    @staticmethod
    def forward(context, rows, weight):
        context.save_for_backward(rows, weight)
        return torch.cat([rows @ part.T for part in weight.split(96)], 1)

    @staticmethod
    def backward(context, above):
        (rows, weight), total = context.saved_tensors, torch.zeros_like(context.saved_tensors[1])
        for part, columns in zip(total.split(96), above.split(96, 1), strict=True):
            part.addmm_(columns.T, rows)
        return above @ weight, total


class Layer(nn.Linear):
    def __init__(self, product, outputs):
        super().__init__(32, outputs, bias=False)
        self.product = product

    def forward(self, rows):
        return self.product.apply(rows, self.weight)


class Stacked(nn.Module):
    """Two matrices in one weight, which one product multiplies, as in TorchTitan's feed-forward."""

    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.randn(2, 32, 32))

    def forward(self, rows):
        return functional.linear(rows, self.weight.flatten(0, 1))


class Attention(nn.Module):
    def __init__(self, kind):
        super().__init__()
        self.kind = kind

    def forward(self, rows):
        heads = rows.view(1, 1, 8, 32)
        if self.kind == "PyTorch's":
            return functional.scaled_dot_product_attention(heads, heads, heads)
        return InNumpy.apply(InNumpy.apply(rows, rows).softmax(1), rows.T)


class Tied(nn.Module):
    """A head whose weight is an embedding's too."""

    def __init__(self, head):
        super().__init__()
        self.table, self.head = nn.Embedding(500, 32), head
        head.weight = self.table.weight

    def forward(self, rows):
        return self.head(rows + self.table(torch.arange(len(rows))))


LAST_LAYERS = {
    "nothing": nn.Identity,
    "another library's": lambda: Layer(InNumpy, 512),
    "another library's, of the others' size": lambda: Layer(InNumpy, 32),
    "another library's, frozen": lambda: Layer(InNumpy, 512).requires_grad_(False),
    "frozen": lambda: nn.Linear(32, 512).requires_grad_(False),
    "another library's, tied": lambda: Tied(Layer(InNumpy, 500)),
    "tied": lambda: Tied(nn.Linear(32, 500)),
    "tied, in slices": lambda: Tied(Layer(InSlices, 500)),
    "stacked": Stacked,
    "in slices": lambda: Layer(InSlices, 500),
    "in slices of another's size": lambda: nn.Sequential(
        nn.Linear(32, 96), nn.Linear(96, 32), Layer(InSlices, 500)
    ),
    "PyTorch's attention": lambda: Attention("PyTorch's"),
    "another library's attention": lambda: Attention("another"),
}


def _train_alone(_rank, coordinator, folder, name):
    """A later audit in one process would inherit the grade of an earlier one."""
    torch.use_deterministic_algorithms(True)
    torch.set_num_threads(1)
    gloo.connect(coordinator, 0, 1)
    return _train(folder, LAST_LAYERS[name]())


def _train(folder, last_layer):
    model = nn.Sequential(mlp(), last_layer)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    audit = Audit(model, optimizer, run="r", folder=folder, screen="full", embedded=False)

    @audit.gradient
    def gradient(rows):
        for _micro_batch in range(20):
            model(rows).square().mean().backward()

    for step in audit.steps(1):
        gradient(batch(step, 0))
        optimizer.step()
        optimizer.zero_grad()
    return SimpleNamespace(
        metric=audit.metrics()["audit_coverage"],
        said=audit.report.describe(),
        grade=Grade.Name(audit.lineage.grade),
    )


@pytest.fixture(scope="module")
def reports(tmp_path_factory):
    return cache(lambda name: on_ranks(1, _train_alone, tmp_path_factory.mktemp("layer"), name)[0])


@pytest.mark.parametrize(
    ("last_layer", "unseen", "grade"),
    [
        ("another library's", 32 * 512, "sampled"),
        ("another library's, of the others' size", 32 * 32, "sampled"),
        ("another library's, frozen", 32 * 512, "screened"),
        ("another library's, tied", 32 * 500, "screened"),
    ],
)
def test_another_librarys_products_count_as_unchecked(reports, last_layer, unseen, grade):
    report, share = reports(last_layer), MLP / (MLP + unseen)
    assert (report.metric, report.grade) == (pytest.approx(share), grade)
    assert f"checked {share:.0%} of" in report.said
    assert (OTHER_PRODUCTS if grade == "screened" else "most matrix products") in report.said


@pytest.mark.parametrize(
    "last_layer",
    [
        *("nothing", "frozen", "stacked", "in slices", "in slices of another's size"),
        *("tied", "tied, in slices"),
    ],
)
def test_pytorchs_own_products_count_as_checked(reports, last_layer):
    report = reports(last_layer)
    assert (report.metric, report.grade) == (1, "screened")
    assert OTHER_PRODUCTS not in report.said


def test_the_full_level_claims_only_the_attention_that_it_ran_twice(reports):
    assert "backward pass of attention, norms" in reports("another library's attention").said
    seen = "backward pass of attention (other than scaled_dot_product_attention), norms"
    assert seen in reports("PyTorch's attention").said
