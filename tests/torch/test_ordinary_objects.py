"""Objects that ordinary scripts use in the marked function should cost no reruns, and no stop."""

import sys
import threading
from types import SimpleNamespace

import pytest
import torch

from tests.torch.small_jobs import DDP, NOW, Outside, mlp, run
from tests.torch.test_no_trace import keeps_its_bits
from tests.torch.test_outside_state import NO_RERUNS, unseen_in


class Parser:
    """Like the one behind OmegaConf's `${...}`, it holds the console, and each use changes it."""

    def __init__(self):
        self.output, self.tokens = sys.stdout, []

    def parse(self, text):
        self.tokens = text.split()
        return float(self.tokens[-1])


def a_parser_made_on_first_use():
    cache = threading.local()
    return lambda: vars(cache).setdefault("parser", Parser()).parse("scale 0.5")


def a_parser_made_before():
    parser = Parser()
    return lambda: parser.parse("scale 0.5")


def pydantic_settings():
    import pydantic

    settings = pydantic.create_model("Settings", scale=(float, 0.5))()
    return lambda: settings.scale


def scales_its_loss(me, by):
    model, scale = DDP(mlp()), by()

    def gradient(rows):
        (model(rows).square().mean() * scale()).backward()

    me.train(model, gradient, count=3, replay_share=1)


@pytest.mark.parametrize(
    "by", [a_parser_made_on_first_use, a_parser_made_before, pydantic_settings]
)
def test_a_function_that_reads_its_settings_keeps_its_reruns(tmp_path, by):
    assert NO_RERUNS not in unseen_in(keeps_its_bits(tmp_path, scales_its_loss, by, ranks=2))


def a_meter_with_a_lock_made_on_first_use():
    threading.Thread(target=threading.Event().wait, daemon=True).start()
    library = Outside()

    def scale():
        library.setdefault("meter", SimpleNamespace(lock=threading.Lock(), calls=0)).calls += 1
        return 0.5

    return scale


def has_a_heartbeat(me):
    """The thread beats once, between two samples, while a step with an outlier is run again."""
    job, due, done = Outside(beats=0), threading.Semaphore(0), threading.Semaphore(0)
    model = DDP(mlp())

    def beat():
        due.acquire()
        job["beats"] += 1
        done.release()
        due.acquire()

    def gradient(rows):
        model(rows).square().mean().backward()
        if me.audit.replaying and NOW["step"] == 7 and not job["beats"]:
            due.release(), done.acquire()

    threading.Thread(target=beat, daemon=True).start()
    for rows in me.steps(model, optimizer := torch.optim.SGD(model.parameters()), 8):
        me.gradient(gradient, rows * (1e4 if (me.rank, NOW["step"]) == (1, 7) else 1))
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no picture from before has it")
@pytest.mark.parametrize(
    "job", [(scales_its_loss, a_meter_with_a_lock_made_on_first_use), (has_a_heartbeat,)]
)
def test_shared_state_that_first_changes_in_a_rerun_stops_no_job(tmp_path, job):
    assert run(tmp_path, *job, ranks=2).error == ""
