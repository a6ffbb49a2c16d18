from dataclasses import replace

import pytest

from replayaudit import Chip, RunFolder, Settings
from replayaudit.exact import Audit
from replayaudit.standin.config import Config
from replayaudit.standin.model import Model
from tests.library.test_exchange import on_all


def join(folder, size, odd_one):
    """Every rank is a host. Rank 2 has the serial, seed or window of `odd_one`."""

    def work(group):
        mine = {"serial": f"s{group.rank}", "seed": 0, "every": 200}
        mine |= odd_one if group.rank == 2 else {}
        chip = Chip(host=f"h{group.rank}", name=f"c{group.rank}", serial=mine["serial"])
        model = Model(Config(hosts=size, model_seed=mine["seed"]), key)
        audit = Audit(model, chip, replace(settings, checkpoint_every=mine["every"]))
        try:
            audit.join(group)
            audit.finish()
        finally:
            audit.leave()

    key = RunFolder(folder).key()
    settings = Settings(run="run", folder=folder, spool=folder / "spool")
    on_all(size, work)


@pytest.mark.parametrize(
    ("odd_one", "complaint"),
    [
        ({"serial": "s0"}, "the same serial"),
        ({"seed": 1}, "c2 and c0 differ"),
        ({"every": 7}, "c2 and c0 differ"),
    ],
)
def test_workers_that_do_not_belong_together_are_refused(tmp_path, odd_one, complaint):
    with pytest.raises(ValueError, match=complaint):
        join(tmp_path, 4, odd_one)
