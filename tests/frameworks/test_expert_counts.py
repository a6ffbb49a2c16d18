"""Routers count their tokens in buffers, and the frameworks move the experts' biases by those."""

from tests.frameworks.test_megatron import STOPPED, Megatron
from tests.frameworks.test_titan import Titan

EXPERTS = {
    "TransformerConfig": {
        "num_moe_experts": 4,
        "moe_router_score_function": "sigmoid",
        "moe_router_enable_expert_bias": True,
        "moe_router_load_balancing_type": "none",
        "add_bias_linear": False,
    },
    "get_gpt_layer_local_spec": {"num_experts": 4},
}


def test_a_chip_that_miscounts_torchtitans_tokens_is_named(tmp_path, service):
    job = Titan(tmp_path, service)
    job.config = "experts"
    assert job.errors(MISCOUNTS="1") == STOPPED
    assert (job.named, job.grades) == ([("h1/cpu1", 1)], {})


def test_a_chip_that_miscounts_megatrons_tokens_is_named(tmp_path, service):
    """Megatron sums and zeroes the counts within the forward-backward function."""
    job = Megatron(tmp_path, service, **EXPERTS)
    assert job.errors(MISCOUNTS="1", EAGER="1") == STOPPED
    assert (job.named, job.grades) == ([("h1/cpu1", 1)], {})


def test_megatrons_healthy_experts_keep_their_bits_with_every_step_sampled(tmp_path, service):
    plain, job = (Megatron(tmp_path / name, service, **EXPERTS) for name in ("plain", "audited"))
    assert plain.errors(audited=False, EAGER="1") == {""}
    assert job.errors(REPLAYAUDIT_REPLAY_SHARE="1", EAGER="1") == {""}
    assert job.grades["iter_8"] == "screened" and job.outcome() == plain.outcome()
