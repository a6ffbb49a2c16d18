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


@pytest.mark.parametrize(
    ("kind", "save"), [("trainer", "epoch"), ("lightning", "ranked"), ("lightning", "epoch")]
)
def test_a_score_withdraws_only_if_the_verifier_repeats_its_own(tmp_path, service, kind, save):
    options = {name: each[0] for name, each in CHOICES[kind].items()}
    options |= {"kind": kind, "save": save, "evaluate": "epoch", "callback": "early stopping"}
    line, shift = SHIFTS[kind]
    edits = {line: f"import os\n{shift}{line}"}
    if (kind, save) == ("lightning", "epoch"):
        options["schedule"] = "plateau"
        edits["patience=0"] = "patience=99"
        edits["callbacks.EarlyStopping("] = "type('Own', (callbacks.EarlyStopping,), {})("
    run = Run(tmp_path, service, options, edits)
    assert not run.launch(SHIFT="0").error
    first = run.saves()[8 if options["schedule"] == "plateau" else 4]  # which has its best score

    *_, refusal = run.verify(first, [{"SHIFT": "1"}, {"SHIFT": "2"}])
    assert "does not repeat" in refusal and not run.withdrawn() and not run.suspects()
    *_, dissent = run.verify(first, [{"SHIFT": "1"}] * 2)
    assert "are withdrawn" in dissent and 4 in run.withdrawn()


def test_a_score_in_a_trainers_plateau_scheduler_withdraws_nothing(tmp_path, service):
    options = {name: each[0] for name, each in CHOICES["trainer"].items()}
    options |= {"kind": "trainer", "save": "epoch", "evaluate": "epoch"}
    line, shift = SHIFTS["trainer"]
    edits = {line: f"import os\n{shift}{line}"}
    run = Run(tmp_path, service, options | {"schedule": "reduce_lr_on_plateau"}, edits)
    assert not run.launch(SHIFT="0").error
    *_, refusal = run.verify(run.saves()[4], [{"SHIFT": "1"}, {"SHIFT": "2"}])
    assert "does not repeat" in refusal and not run.withdrawn()
