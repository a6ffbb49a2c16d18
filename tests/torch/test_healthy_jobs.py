"""The first few of the jobs that `make healthy-jobs` draws."""

import pytest

from tests.torch.healthy_jobs import complaints


@pytest.mark.parametrize("seed", range(8))
def test_a_healthy_job_keeps_its_bits_and_names_nobody(seed):
    assert complaints(seed)[0] == []
