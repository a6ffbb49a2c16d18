"""A save in the background, or one that makes up for it, is checked like any other."""

import os

import torch

from replayaudit.torch.history.step_log import StepLog
from tests.torch import small_jobs
from tests.torch.saving_jobs import good
from tests.torch.saving_jobs import play as play
from tests.torch.test_bad_checkpoints import suspects_of


def changes_a_setting(loop):
    for done in loop.steps(5):
        if done == 2:
            loop.optimizer.defaults["eps"] /= 2


def test_a_background_saves_log_forgets_the_settings_that_have_changed(play, tmp_path):
    play(changes_a_setting)
    first, later = (StepLog.read(tmp_path / "run", f"attempt-1-step-{n}", 0) for n in (0, 4))
    assert first.arguments.schedule.keys() - later.arguments.schedule.keys() == {"eps"}


def changes_weights_while_a_save_fails(loop):
    loop.damage("attempt-1-step-2")
    for done in loop.steps(3, checkpoint_every=1):
        if done == 2:
            loop.model.module[0].bias.detach().mul_(2)


def test_a_failed_step_is_not_saved_again_once_the_script_has_changed_it(play, service, tmp_path):
    assert play(changes_weights_while_a_save_fails)[1] == good(0, 1, 3) | {2: "tainted"}
    assert not suspects_of(service, tmp_path.name)


def spoils_an_export(loop):
    def strike(result):
        if small_jobs.NOW["step"] == 2 and loop.rank == 1:
            small_jobs.flip(result, 22)

    small_jobs.override("aten::mm", after=strike)
    os.environ["REPLAYAUDIT_HOST"] = f"other{loop.rank}.{loop.options['run']}"
    other = {"run": loop.options["run"] + "-other", "folder": loop.folder.with_name("other")}
    list(loop.steps(2, report_only=True, **other))
    if loop.rank == 0:
        torch.save(loop.model.state_dict(), loop.folder.with_name("weights.pt"))


def loads_it_while_a_save_fails(loop):
    loop.damage("attempt-1-step-2")
    for done in loop.steps(5, checkpoint_every=2):
        if done == 2:
            loop.model.load_state_dict(torch.load(loop.folder.with_name("weights.pt")))
            loop.await_save()


def test_a_save_that_makes_up_for_another_inherits_the_taint_of_loaded_weights(play):
    play(spoils_an_export, suffix="-other")
    assert play(loads_it_while_a_save_fails)[1] == good(0) | dict.fromkeys((2, 3, 4, 5), "tainted")
