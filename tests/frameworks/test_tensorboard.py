"""A job that logs to TensorBoard in its marked function keeps its reruns and its bits."""

import pytest

from tests.torch.small_jobs import DDP, NOW, mlp
from tests.torch.test_no_trace import keeps_its_bits
from tests.torch.test_outside_state import NO_RERUNS, unseen_in

pytest.importorskip("tensorboard")


def logs_to_tensorboard(me, folder):
    from torch.utils.tensorboard import SummaryWriter

    model, writer = DDP(mlp()), SummaryWriter(folder / "events")

    def gradient(rows):
        (loss := model(rows).square().mean()).backward()
        writer.add_scalar("loss", loss.item(), NOW["step"])
        writer.add_scalars("losses", {"train": loss.item()}, NOW["step"])  # It opens another file.
        writer.flush()

    me.train(model, gradient, count=4, replay_share=1)


def test_a_job_that_logs_to_tensorboard_keeps_its_reruns(tmp_path):
    got = keeps_its_bits(tmp_path, logs_to_tensorboard, tmp_path, ranks=2)
    assert NO_RERUNS not in unseen_in(got)
