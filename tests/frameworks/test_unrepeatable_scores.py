"""A monitored metric that does not repeat withdraws nothing. A wrong one still does."""

import pytest

from tests.generated.options import CHOICES
from tests.generated.run import Run

#: A line of each script, and what makes its monitored metric depend on a variable.
SHIFTS = {
    "trainer": (
        "trainer.train(",
        "trainer.compute_metrics = lambda _: {'time': float(os.environ['SHIFT'])}\n"
        "arguments.metric_for_best_model = 'time'\n",
    ),
    "lightning": (
        "trainer.fit(",
        "log = lightning.LightningModule.log\n"
        "lightning.LightningModule.log = lambda self, name, value, **how: "
        "log(self, name, value + float(os.environ['SHIFT']), **how)\n",
    ),
}


@pytest.mark.parametrize(("kind", "save"), [("trainer", "epoch"), ("lightning", "ranked")])
def test_a_score_withdraws_only_if_the_verifier_repeats_its_own(tmp_path, service, kind, save):
    options = {name: each[0] for name, each in CHOICES[kind].items()}
    options |= {"kind": kind, "save": save, "evaluate": "epoch", "callback": "early stopping"}
    line, shift = SHIFTS[kind]
    run = Run(tmp_path, service, options, {line: f"import os\n{shift}{line}"})
    assert not run.launch(SHIFT="0").error
    first = run.saves()[4]

    *_, refusal = run.verify(first, [{"SHIFT": "1"}, {"SHIFT": "2"}])
    assert "does not repeat" in refusal and not run.withdrawn() and not run.suspects()
    *_, dissent = run.verify(first, [{"SHIFT": "1"}] * 2)
    assert "are withdrawn" in dissent and 4 in run.withdrawn()
