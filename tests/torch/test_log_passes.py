"""What the replay log reads of a step's sums, and for how long it keeps their buffers."""

from unittest.mock import patch

import torch
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.multiprocessing.reductions import StorageWeakRef

from replayaudit.torch.capture.transcript import Transcript
from tests.torch.small_jobs import NOW, mlp, run


def sharded_job(me, after_step):
    model, mesh = mlp(), init_device_mesh("cpu", (me.size,))
    for each in *model[::2], model:
        fully_shard(each, mesh=mesh)
    optimizer = torch.optim.SGD(model.parameters())
    for rows in me.steps(model, optimizer, 3):
        me.gradient(lambda rows: model(rows).sum().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        after_step()


def watching_buffers(me):
    launch, buffers = Transcript.launch, []

    def noting(self, call, *rest):
        if call.pattern == "scatter" and NOW["step"] == 3:
            buffers.extend(StorageWeakRef(t.untyped_storage()) for t in call.sent + call.received)
        return launch(self, call, *rest)

    def after_step():
        assert [each.expired() for each in buffers] == [True] * 6 * (NOW["step"] == 3)

    with patch.object(Transcript, "launch", noting):
        sharded_job(me, after_step)


def test_the_log_keeps_no_buffer_of_a_sum_that_has_arrived(tmp_path):
    assert run(tmp_path, watching_buffers, ranks=2, replay_log=True).error == ""
