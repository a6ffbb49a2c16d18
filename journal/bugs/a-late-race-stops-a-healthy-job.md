# A race in the backward pass stopped a healthy job if it showed late, or in one batch

**How it showed.** A backward kernel that does not repeat was put down to the script only in a job's first sample, and only if several hosts' batches showed it. Otherwise the job was refused, with healthy suspects.

**Found by** CI, and an independent review of the known bugs.

**Cause.** The inquest judged by where and when the difference showed, and never tried the call itself on other chips for a race.

**Fix.** Up to eight chips, spread over the hosts, run each differing call 16 times. It is a race if every one that can run it gets several results, on three hosts or more. Two hosts are not enough: the review's trial of that trained on through two erratic chips. A call that differs in the forward pass must itself be a race, so a racy backward pass hides no fault before it.
The tests' races drew real random numbers, so their runs could agree by chance. They now count their calls.

**Test.** `test_a_race_that_first_shows_after_a_sample_has_passed_stops_no_job` and the next, in `tests/torch/test_nondeterministic_backward.py`. `test_a_call_that_any_chip_repeats_is_no_race` has one to three erratic chips of four.

**Cost.** Sixteen runs of one call, in an inquest that has traced a difference. A race so rare that a chip gets one result 16 times is still taken for a fault, and so is a late one in a job of two hosts.
