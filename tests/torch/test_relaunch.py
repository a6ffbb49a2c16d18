"""torchrun's restart of a job is told from its retry of another job of the same default name."""

from replayaudit.torch.checkpoint import relaunch


def test_the_retry_of_a_new_experiment_that_failed_early_is_no_restart(tmp_path, monkeypatch):
    def start(launch, count):
        error_file = f"/tmp/torchelastic_{launch}/none_{launch}/attempt_{count}/0/error.json"
        monkeypatch.setenv("TORCHELASTIC_ERROR_FILE", error_file)
        monkeypatch.setenv("TORCHELASTIC_RUN_ID", "none")
        monkeypatch.setenv("TORCHELASTIC_RESTART_COUNT", str(count))

    start("first", 0)
    relaunch.note_start(tmp_path)
    start("first", 1)
    assert relaunch.objection(tmp_path) == ""
    start("second", 1)  # Its first try ended before `fit`.
    assert "like a new experiment" in relaunch.objection(tmp_path)
