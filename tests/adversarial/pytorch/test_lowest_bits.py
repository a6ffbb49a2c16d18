"""Lowest bits in a Llama, under each kind of parallelism, and what `verify` leaves on record."""

import pytest

from replayaudit.standin.worker import FINISHED, STOPPED
from tests.torch.llama_jobs import PARALLEL, Job, fault, final, spare_from_samples

FLIPS = [(each, "weight_grad", 1) for each in ("ddp", "tp", "pp")]
FLIPS += [(each, "weight_grad", 64) for each in PARALLEL]
FLIPS += [(each, "reduction_sum", 1) for each in PARALLEL if each != "pp"]  # which sums nothing


def lowest_bit(output, elements):
    """It repeats, so that running the work twice on one chip does not show it."""
    return fault("h2w0", 3, output=output, bits=[0], elements=elements, on_recompute="identical")


@pytest.mark.parametrize(("parallel", "output", "elements"), FLIPS)
def test_nothing_after_a_lowest_bit_is_clean(tmp_path, service, parallel, output, elements):
    level = {"level": "light"} if output == "reduction_sum" else {}  # or it never gets that far
    job = Job(tmp_path, service, parallel, steps=4, model_seed=7310, **level)
    spare_from_samples(job, 3)
    trained = job.train(lowest_bit(output, elements))
    if (trained.codes, elements) == ({STOPPED}, 64):  # One of so many may fail a check.
        # A vote on a weight that two ranks share cannot tell which of them is right.
        undecided = parallel == "tp" and not job.named and "h2w0" in job.suspects
        assert job.named == [("h2w0", 3)] or undecided
        assert max(job.grades) == "attempt-1-step-2"
        return
    assert (trained.codes, trained.of("alarm")) == ({FINISHED}, [])
    record = job.train(verify="attempt-1-step-4")
    if record.codes == {FINISHED}:
        assert final(trained) == job.unaudited(), "a wrong state is clean"
        assert elements == 1, "only a single flip may be rounded away"
        return
    assert (record.codes, record.of("stopped")[0]["step"]) == ({STOPPED}, 3)
    assert "clean" not in job.grades.values()
    assert job.named == []
    if output == "weight_grad":
        assert job.dissent_suspects == ["h2w0"]
    else:  # No claim holds a sum, so all that have applied it are suspects.
        assert "h2w0" in job.dissent_suspects
    assert "attempt-1-step-2" in service.offer(job.run)


@pytest.mark.parametrize(("parallel", "output", "elements"), [f for f in FLIPS if "sum" in f[1]])
def test_the_lowest_bit_of_a_sum_stops_the_job(tmp_path, service, parallel, output, elements):
    job = Job(tmp_path, service, parallel, steps=4, model_seed=7310, level="full")
    spare_from_samples(job, 3)
    assert job.train(lowest_bit(output, elements)).codes == {STOPPED}
    assert (job.named, max(job.grades)) == ([], "attempt-1-step-2")
    assert "h2w0" in job.suspects


@pytest.mark.parametrize(("parallel", "output", "elements"), [f for f in FLIPS if "grad" in f[1]])
def test_a_sample_names_the_chip_for_a_lowest_bit(tmp_path, service, parallel, output, elements):
    job = Job(tmp_path, service, parallel, steps=4, model_seed=7310, replay_share=1)
    assert job.train(lowest_bit(output, elements)).codes == {STOPPED}
    assert (job.named, max(job.grades)) == ([("h2w0", 3)], "attempt-1-step-2")
