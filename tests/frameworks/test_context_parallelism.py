"""Ranks that hold the same weights, and each a piece of the same sequences, are one replica.

For the slow cases: make test-frameworks ARGS=--long
"""

import pytest

from tests.frameworks.test_megatron import STOPPED, Megatron
from tests.frameworks.test_megatron_overlap import OVERLAPS
from tests.frameworks.test_titan import Titan, outcome_unaudited
from tests.support.framework_jobs import fault
from tests.support.service import DOUBTFUL


def replicas_replay_each_other(job):
    certificates = job.service.command("status", job.run, "--json").stdout
    return '"unseen"' in certificates and "samples of single calls" not in certificates


def titan(root, service, config, ranks):
    root.mkdir(exist_ok=True)
    job = Titan(root, service, "context")
    job.config, job.recipe = config, {"parallelism.context_parallel_degree": ranks}
    return job


def test_torchtitan_with_flex_attention_and_context_parallelism_names_its_chip(tmp_path, service):
    job = titan(tmp_path, service, "llama_with_flex_attention", 2)
    assert job.errors(faults=[fault(3)]) == STOPPED
    assert (job.named, job.grades) == ([("h1/cpu1", 3)], {"step-2": "screened"})
    assert replicas_replay_each_other(job)


def test_flex_attention_that_picks_kernels_by_timing_is_refused(tmp_path, service):
    job = titan(tmp_path, service, "llama_with_flex_attention", 1)
    job.ranks = 1
    [error] = job.errors({"debug.deterministic": False})
    assert error.startswith("SetupError") and "debug.deterministic" in error


@pytest.mark.slow
@pytest.mark.parametrize(
    ("config", "ranks"),
    [("llama_with_flex_attention", 2), ("llama_with_flex_attention", 4), ("llama_with_ulysses", 2)],
)
def test_torchtitan_with_context_parallelism_restarts_keeps_its_bits_and_is_proved(
    tmp_path, service, config, ranks
):
    plain, job = (titan(tmp_path / name, service, config, ranks) for name in "ab")
    assert job.errors(faults=[fault(5)], REPLAYAUDIT_REPLAY_SHARE="1") == STOPPED
    assert job.errors(REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL) == {""}
    assert job.named == [("h1/cpu1", 5)]
    assert job.outcome() == outcome_unaudited(plain)
    last = str(job.output / "checkpoint/step-6")
    assert job.errors(REPLAYAUDIT_VERIFY=last, REPLAYAUDIT_HOST="v{rank}") == {""}
    assert job.grades["step-6"] == "clean"


@pytest.mark.parametrize("how", [pytest.param("p2p", marks=pytest.mark.slow), "all_gather"])
def test_megatron_with_context_parallelism_names_its_chip_and_keeps_its_bits(
    tmp_path, service, how
):
    changes = OVERLAPS | {"TransformerConfig": {"context_parallel_size": 2, "cp_comm_type": how}}
    plain, job = (Megatron(tmp_path / name, service, 4, **changes) for name in "ab")
    job.env["EVALUATES"] = "1"
    assert job.errors(faults=[fault(6, bits=[14])], REPLAYAUDIT_REPLAY_SHARE="1") == STOPPED
    assert job.named == [("h1/cpu1", 6)]
    assert job.errors(REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL) == {""}
    assert plain.errors(audited=False, GATHERS_TO_SAVE="1") == {""}
    assert (job.grades["iter_8"], job.outcome()) == ("screened", plain.outcome())
    assert replicas_replay_each_other(job)
