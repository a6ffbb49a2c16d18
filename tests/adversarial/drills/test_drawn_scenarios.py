"""Scenarios that are drawn from a seed. For other draws: --long --seeds 61-200."""

import pytest

from tests.adversarial.drills import (
    draw_basic,
    draw_combined,
    draw_llamas,
    draw_messages,
    draw_piled,
)
from tests.adversarial.drills.draw_llamas import FAILING_NODES_FROM, READERS_FROM, REAL_MODELS_FROM
from tests.adversarial.drills.runner import to_toml


@pytest.mark.seeds(short="1-4", long="1-60")
def test_faulty_chips_while_machines_fail(check_drill, seed):
    check_drill(to_toml(draw_basic.scenario(seed)))


@pytest.mark.seeds(short="1-3", long="1-30")
def test_every_key_of_the_format_combined(check_drill, seed):
    check_drill(to_toml(draw_combined.scenario(seed)), draw_combined.excuses)


@pytest.mark.seeds(short="1-2", long="1-20")
def test_faults_that_pile_up_in_one_step(check_drill, seed):
    check_drill(to_toml(draw_piled.scenario(seed)), draw_piled.excuses)


@pytest.mark.seeds(short="1-3", long="1-30")
def test_damaged_messages_keys_and_values_at_rest(check_drill, seed):
    check_drill(to_toml(draw_messages.scenario(seed)), draw_messages.excuses)


@pytest.mark.slow
@pytest.mark.seeds(short="1", long="1-10")
def test_llamas(check_drill, seed):
    check_drill(to_toml(draw_llamas.scenario(seed)), draw_llamas.excuses)


@pytest.mark.slow
@pytest.mark.seeds(short="0", long="0-4")
@pytest.mark.parametrize("first_seed", [FAILING_NODES_FROM, READERS_FROM])
def test_llamas_while_nodes_fail(check_drill, first_seed, seed):
    check_drill(to_toml(draw_llamas.scenario(first_seed + seed)), draw_llamas.excuses)


@pytest.mark.slow
@pytest.mark.seeds(short="0", long="0-21")
def test_llamas_that_may_be_compiled_or_have_experts(check_drill, seed):
    check_drill(to_toml(draw_llamas.scenario(REAL_MODELS_FROM + seed)), draw_llamas.excuses)
