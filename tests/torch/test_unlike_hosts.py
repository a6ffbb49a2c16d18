"""A host whose kernels give other bits is found as the job starts, and is never named for it."""

import os

import pytest
import torch
from torch import nn

from replayaudit.torch import preflight
from tests.torch.small_jobs import DDP, override, run

CPU = torch.device("cpu")


def train(me, count=2):
    stem = nn.Unflatten(1, (2, 4, 4)), nn.Conv2d(2, 2, 3, padding=1), nn.GELU(), nn.Flatten()
    me.train(DDP(nn.Sequential(*stem, nn.Linear(32, 32))), count=count)


def with_variables(me, variables):
    os.environ.update(variables if me.rank == 1 else {})
    train(me)


def test_a_host_with_onednns_fast_math_variable_is_refused(tmp_path):
    got = run(tmp_path, with_variables, {"ONEDNN_DEFAULT_FPMATH_MODE": "BF16"})
    assert (
        got.error.startswith("SetupError: h1/") and "ONEDNN_DEFAULT_FPMATH_MODE=BF16" in got.error
    )
    assert not (got.states or got.suspects)


def difference_after(monkeypatch, name):
    before = preflight.environment(CPU)
    monkeypatch.setenv(name, "7")
    after = preflight.environment(CPU)
    return [preflight.difference(*pair, "h0") for pair in ((before, after), (after, before))]


@pytest.mark.parametrize(
    "name",
    [
        *("DNNL_DEFAULT_FPMATH_MODE", "ONEDNN_YET_TO_BE_INVENTED", "MKL_DEBUG_CPU_TYPE"),
        *("NCCL_ALGO", "NCCL_MAX_NCHANNELS", "CUBLASLT_WORKSPACE_SIZE", "NVTE_EXT_MARGIN_SM"),
        *("TORCHINDUCTOR_MAX_AUTOTUNE", "PTXAS_OPTIONS", "OMP_MAX_ACTIVE_LEVELS"),
    ],
)
def test_any_variable_of_a_maths_library_is_compared(monkeypatch, name):
    assert all(name in each for each in difference_after(monkeypatch, name))


@pytest.mark.parametrize(
    "name",
    [
        *("NCCL_DEBUG", "NCCL_SOCKET_IFNAME", "NCCL_IB_HCA", "NCCL_COMM_ID", "NCCL_TOPO_FILE"),
        *("TORCHINDUCTOR_CACHE_DIR", "TRITON_CACHE_DIR", "TORCHINDUCTOR_COMPILE_THREADS"),
        *("ONEDNN_VERBOSE", "KMP_AFFINITY", "CUDA_VISIBLE_DEVICES", "TORCHINDUCTOR_REDIS_URL"),
    ],
)
def test_variables_for_a_hosts_logs_paths_and_network_may_differ(monkeypatch, name):
    assert difference_after(monkeypatch, name) == ["", ""]


def test_a_step_log_with_fewer_facts_is_compared_in_those_that_it_has():
    mine = preflight.environment(CPU)
    assert not preflight.difference(mine, {"MKL_CBWR": mine["MKL_CBWR"]}, "the run")
    assert "MKL_CBWR" in preflight.difference(mine, {"MKL_CBWR": "other"}, "the run")


def unlike(me, ranks, count=2, hosts="h"):
    """Those ranks' kernel always gives other bits, whether for a hidden setting or by a fault."""
    os.environ["REPLAYAUDIT_HOST"] = f"{hosts}{me.rank}"
    override("aten::gelu", after=lambda result: me.rank in ranks and result.mul_(1 + 2**-20))
    try:
        train(me, count)
    except SystemExit:
        me.states["proved"] = True


def test_a_chip_with_other_results_stops_the_job_as_a_suspect_and_a_spare_goes_on(tmp_path):
    run(tmp_path, unlike, [])
    got = run(tmp_path, unlike, [0], 4, on_error="continue")
    assert "h0/cpu0 differs from the other chips in the results of elementwise" in got.error
    assert "Either a chip is faulty" in got.error and not got.states
    assert (got.named, got.suspects, got.listed_suspects) == (set(), {"h0"}, {"h0"})
    assert got.recommended < 2, "what the chip did before is in doubt"
    spares = run(tmp_path, unlike, [], 4, "spare", accept_doubtful=True)
    assert (spares.error, list(spares.states)) == ("", [3, 4])


def stuck_from_the_start(me):
    override("aten::gelu", after=lambda result: me.rank == 1 and result.mul_(2))
    train(me)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is only the lone suspect")
def test_a_chip_that_is_far_wrong_on_the_fixed_inputs_is_named(tmp_path):
    assert run(tmp_path, stuck_from_the_start).named == {"h1"}


def test_of_two_hosts_with_other_results_both_are_suspects(tmp_path):
    got = run(tmp_path, unlike, [1], ranks=2)
    assert (got.named, got.listed_suspects, got.states) == (set(), {"h0", "h1"}, {})


def test_verifiers_with_other_results_than_the_run_are_refused_and_withdraw_nothing(tmp_path):
    trained = run(tmp_path, unlike, [])
    target = str(trained.folder / "attempt-1-step-2")
    for ranks, said in ([0, 1, 2], "it and the original run differ"), ([2], "v2/cpu2 differs"):
        got = run(tmp_path, unlike, ranks, 2, "v", verify=target)
        assert got.error.startswith("SetupError") and said in got.error
    assert (trained.recommended, trained.listed_suspects) == (2, set())
    assert "proved" in run(tmp_path, unlike, [], 2, "v", verify=target).states
