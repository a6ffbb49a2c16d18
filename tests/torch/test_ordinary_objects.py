"""Objects that ordinary scripts use in the marked function cost a job no reruns, and no stop."""

import sys
import threading

import pytest

from tests.torch.small_jobs import DDP, mlp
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
