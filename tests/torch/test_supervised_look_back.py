"""A supervised Llama, from its chip's naming to its last weights, with default settings."""

from tests.torch.supervised_llama import NAMED_AT, supervise


def test_a_supervised_llama_whose_chip_erred_unseen_ends_on_the_fault_free_weights(tmp_path):
    unseen = {"steps": [10], "buffer": "silu_backward", "bits": [22]}
    outcome, log = supervise(tmp_path, "fsdp", spares=3, earlier=unseen)
    assert (outcome["exit"], outcome["right_weights"]) == (0, True), log
    assert (outcome["named"], outcome["erred_at"]) == ([("h1", NAMED_AT)], [10]), log
    assert outcome["first_redone"] == 9  # Only a pin has kept the checkpoint of step 8.


def test_a_supervised_llama_whose_chip_had_not_erred_before_redoes_no_step(tmp_path):
    outcome, log = supervise(tmp_path, "ddp", spares=2)
    assert (outcome["exit"], outcome["right_weights"]) == (0, True), log
    assert (outcome["named"], outcome["first_redone"]) == ([("h1", NAMED_AT)], 0), log
    assert f"matched in {NAMED_AT - 1} of {NAMED_AT - 1} steps" in log


def test_a_supervised_llama_that_is_caught_in_an_update_redoes_no_step(tmp_path):
    in_update = {"steps": [10], "buffer": "sqrt", "bits": [22]}
    outcome, log = supervise(tmp_path, "fsdp", spares=2, earlier=in_update)
    assert (outcome["exit"], outcome["right_weights"]) == (0, True), log
    assert (outcome["named"], outcome["first_redone"]) == ([("h1", 10)], 0), log
    assert "matched in 10 of 10 steps" in log
