"""An audit whose constructor has raised is still closed at exit."""

import pytest

from replayaudit.torch import step_audit
from tests.torch.small_jobs import mlp, run


def fails_to_start(me):
    with pytest.raises(ValueError, match="replay_share"):
        me.train(mlp(), replay_share=2)
    step_audit._end_open_audits()


def test_an_audit_that_failed_to_start_adds_no_error_at_exit(tmp_path):
    assert run(tmp_path, fails_to_start, ranks=1).error == ""
