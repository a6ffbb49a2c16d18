"""A monitored metric that does not repeat withdraws nothing. A wrong one still does."""

import json
from pathlib import Path

import pytest

from tests.generated.options import CHOICES
from tests.generated.run import Run
from tests.support.open_bugs import StillOpenError, promise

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


def healthy_run_is_not_withdrawn(tmp_path, service, score, shifts, more="", **changes):
    """The run has the first of the `shifts`, and the verifier's tries have the others."""
    options = {name: each[0] for name, each in CHOICES["trainer"].items()}
    options |= {"kind": "trainer", "save": "epoch", "evaluate": "steps"} | changes
    line, shift = SHIFTS["trainer"]
    shift = shift.replace("float(", f"{score} * float(")
    run = Run(tmp_path, service, options, {line: f"import os\n{shift}{more}{line}"})
    assert not run.launch(SHIFT=shifts[0]).error
    ends = run.verify(run.saves()[4], [{"SHIFT": each} for each in shifts[1:]])
    assert not run.withdrawn(), ends


def withdraws(reason):
    raises = pytest.RaisesExc(AssertionError, match="are withdrawn")
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@withdraws("two tries that agree look like a wrong score in the run")
def test_a_score_that_repeats_by_chance_withdraws_nothing(tmp_path, service):
    healthy_run_is_not_withdrawn(tmp_path, service, "1", "0110")


@withdraws("another learning rate may be a chip's error")
def test_an_unrepeatable_score_that_steers_a_scheduler_withdraws_nothing(tmp_path, service):
    plateau, shifts = {"schedule": "reduce_lr_on_plateau"}, ["-1", "1", "2"]
    healthy_run_is_not_withdrawn(tmp_path, service, "trainer.state.global_step", shifts, **plateau)


KEEPS_SCORE = """
class Keeps(transformers.TrainerCallback, transformers.trainer_callback.ExportableState):
    last = 0.0
    def on_evaluate(self, *_, metrics, **__):
        self.last = metrics["eval_time"]
    def state(self):
        return {"args": {}, "attributes": {"last": self.last}}
trainer.add_callback(Keeps())
"""


@withdraws("nothing says that the value is a score")
def test_an_unrepeatable_score_in_a_scripts_own_state_withdraws_nothing(tmp_path, service):
    healthy_run_is_not_withdrawn(tmp_path, service, "1", "012", KEEPS_SCORE)


READS_THE_LOG = """
import os
trainer.compute_metrics = lambda _: {"score": float(os.environ["SHIFT"])}
class Stops(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        is_solved = any(each.get("eval_score") for each in state.log_history)
        control.should_training_stop |= is_solved and state.global_step == 10
trainer.add_callback(Stops())
"""


#: No proof up to step 8 can know that this one goes by the score.
READS_IT_LATE = READS_THE_LOG.replace("= any(", "= state.global_step == 10 and any(")


def run_that_reads_its_log(tmp_path, service, shift, lines=READS_IT_LATE):
    options = {name: each[0] for name, each in CHOICES["trainer"].items()}
    options |= {"kind": "trainer", "save": "epoch", "evaluate": "epoch"}
    run = Run(tmp_path, service, options, {"trainer.train(": f"{lines}trainer.train("})
    assert not run.launch(SHIFT=shift).error
    return run


def scores_once_proved(run, step, shifts):
    """The clean copy's. The verifier must have taken one try for each of the `shifts`."""
    ends = run.verify(run.saves()[step], [{"SHIFT": each} for each in shifts])
    assert (len(ends), ends[-1], run.withdrawn()) == (len(shifts), "", set())
    state = json.loads(Path(run.copies()[step], "trainer_state.json").read_text())
    return [each["eval_score"] for each in state["log_history"] if "eval_score" in each]


def test_a_wrong_score_in_trainers_log_is_not_proved(tmp_path, service):
    run = run_that_reads_its_log(tmp_path, service, "1", READS_THE_LOG)
    *_, dissent = run.verify(run.saves()[8], [{"SHIFT": "0"}] * 2)
    assert "eval_score of step 4 is 0.0" in dissent and 8 in run.withdrawn()
    states = tmp_path.glob("**/*-verified/*/trainer_state.json")
    assert not any('"eval_score": 1.0' in each.read_text() for each in states)


def test_a_wrong_score_that_is_yet_to_be_read_is_replaced_in_the_clean_copy(tmp_path, service):
    run = run_that_reads_its_log(tmp_path, service, "1")
    assert scores_once_proved(run, 4, "00") == [0]
    assert scores_once_proved(run, 8, "1") == [0, 1]
    assert not run.launch(SHIFT="0", REPLAYAUDIT_RESUME=run.copies()[4]).error
    assert 12 in run.saves()  # The wrong score would have stopped it.


SHIFTS_THE_LOSS = """
import os
class Shifts(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        trainer._tr_loss += float(os.environ["SHIFT"])
        control.should_log = True
trainer.add_callback(Shifts())
"""


@pytest.mark.xfail(strict=True, raises=StillOpenError, reason="a restart averages other steps")
def test_a_wrong_logged_loss_is_not_proved(tmp_path, service):
    run = run_that_reads_its_log(tmp_path, service, "1000", SHIFTS_THE_LOSS)
    end = run.verify(run.saves()[4], [{"SHIFT": "0"}] * 2)[-1]
    assert not end or "loss" in end
    if not end:
        state = json.loads(Path(run.copies()[4], "trainer_state.json").read_text())
        promise(max(each["loss"] for each in state["log_history"] if "loss" in each) < 1000)


def test_a_verifiers_own_wrong_score_does_not_get_into_the_log(tmp_path, service):
    assert scores_once_proved(run_that_reads_its_log(tmp_path, service, "0"), 8, "10") == [0, 0]


def test_a_logged_score_that_does_not_repeat_keeps_nothing_from_being_proved(tmp_path, service):
    assert scores_once_proved(run_that_reads_its_log(tmp_path, service, "0"), 4, "12") == [2]
