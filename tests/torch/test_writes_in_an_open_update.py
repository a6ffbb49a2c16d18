"""A script may export its weights, or handle a signal, before its update has been verified."""

import signal

import pytest
import torch

from replayaudit.evidence_pb2 import Grade
from replayaudit.record.checkpoint import read_lineage
from replayaudit.torch.checkpoint.ownership import WEIGHTS_NOTE
from tests.torch.small_jobs import DDP, NOW, flip, mlp, override, run


class Exported(torch.nn.Linear):
    def save_pretrained(self, folder):
        folder.mkdir()
        torch.save(self.state_dict(), folder / "pytorch_model.bin")


def exports_each_step(me, root):
    model = DDP(Exported(32, 32))
    optimizer = torch.optim.AdamW(model.parameters(), foreach=False)
    override("aten::sqrt", after=lambda r: me.rank or NOW != {"step": 3, "strikes": 0} or flip(r))
    for rows in me.steps(model, optimizer, 3):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        if me.rank == 0:
            model.module.save_pretrained(root / f"export-{NOW['step']}")


@pytest.mark.parametrize("on_error", ["stop", "repair"])
def test_only_the_export_of_a_wrong_update_is_tainted(tmp_path, on_error):
    assert run(tmp_path, exports_each_step, tmp_path, on_error=on_error).named == {"h0"}
    noted = [read_lineage(tmp_path / f"export-{step}" / WEIGHTS_NOTE) for step in (2, 3)]
    assert [(each.step, each.grade) for each in noted] == [(2, Grade.screened), (3, Grade.tainted)]


def handles_a_signal(me, faulty):
    """In rank 1's third update the handler writes a weight, or else the chip errs."""
    model = DDP(layers := mlp())

    def handle(*_):
        layers[0].weight.data.add_(1)
        NOW["strikes"] += 1

    def after(result):
        if (me.rank, NOW["step"], NOW["strikes"]) == (1, 3, 0):
            flip(result) if faulty else signal.raise_signal(signal.SIGUSR1)

    signal.signal(signal.SIGUSR1, handle)
    override("aten::lerp_.Scalar", after=after)
    try:
        me.train(model, count=4, optimizers=[torch.optim.AdamW(model.parameters(), foreach=False)])
    finally:
        assert signal.getsignal(signal.SIGUSR1) is handle


def test_a_handler_that_writes_during_the_update_names_nobody(tmp_path):
    got = run(tmp_path, handles_a_signal, False)
    assert (got.strikes, got.named, got.listed_suspects) == (1, set(), {"h1"})
    assert "handler of signal" in got.error


def test_a_handler_that_did_not_run_excuses_no_chip(tmp_path):
    assert run(tmp_path, handles_a_signal, True).named == {"h1"}
