# An unfinished collective hid every wrong message of its step

**What this left open [was mended later](../late-messages.md).**

**How it showed.** A job began a sum in the marked function, and waited for it afterwards. A chip spoilt that sum, or a broadcast in the same step. Nothing noticed, and the checkpoints were `screened`. A send that nobody waited for had the same effect.
After the first fix, an independent review still showed it with an unfinished receive, and with a collective in a group without sums of real numbers. An independent tester did so by a write beside an unawaited broadcast, in the same buffer. A certificate told of that only if it was in the gradient of its last step.

**Cause.** The ranks' terms cancel only when everything has arrived, so a tally ignored them while any collective was unfinished.

**Fix.** A send is complete at its launch. And the tally waits for a collective in any group that has had a sum of real numbers, since its ranks are about to meet for a known sum anyway.

To wait for any other would hang a job whose peers begin their half only after the tally. So each collective has a name, and if a tally shows that one is unfinished, the ranks agree on the names to leave out and tally the rest again.
A result that arrives on another thread meanwhile stays out as a whole. That was the flaw of an earlier attempt, in which each rank decided alone.
What a gradient's tally left out is tallied once more with the update, which has usually waited for it. If it is wrong, that update is not committed. If anything is unchecked even then, all later certificates say so.

An independent tester found that this late tally stopped a healthy ring which always keeps a receive posted: it set the gradient's send against a later message.
So a single message counts there only if the update has none with its sender, receiver and tag, and it can fail only once those have passed in an earlier step. Otherwise it is unchecked, and certificates say so. `test_nor_does_one_that_is_begun_for_a_send_later_in_its_step` shows it.
Nor does it count if the gradient [waited for something older](a-ring-with-a-receive-posted-is-stopped-or-hangs.md).

A collective that is still unfinished then is tallied a last time with the next step's update. Nothing can have used its result before the job waited, so it is enough that this later step is not committed.
Tried on six healthy jobs, that stopped four, which had used the buffer again before they waited. So a result stays unchecked if its version has changed, or a later collective has had its buffer. That leaves one of the four, which writes through NumPy.
Such a write before `wait` already stopped a job within one step, and we took that for the lesser evil.

**Open.** A collective that the job waits for later still, or never, is not checked, nor is a single message that outlasts its step. To keep every exchange would cost rounds without a bound, and to wait sooner can hang the job. A result that the job has written in is gone.
Single messages with one sender, receiver and tag are left out together. They cannot be numbered, since a receive may be begun a step ahead, and a wrong match would stop a healthy job. An unfinished sum takes its group's bound with it, but not the twins.
To refuse such jobs would stop healthy ones that overlap a transfer with the next step.

A late receive is unchecked on its first use, too. A mismatch there may come from a receive for a later send. That the gradient waited for nothing older does not rule this out, since the job may wait outside the step. We tried failing a first use too. That caught the damage, and stopped the healthy ring of `test_also_if_the_gradient_waits_for_nothing`, so it was undone.

**Test.** In `tests/torch/test_differences.py`: `test_a_collective_that_outlasts_the_gradient_hides_no_error`, `test_nor_does_one_in_a_group_without_sums_of_real_numbers`, `test_an_unfinished_message_hides_no_other`, `test_it_is_itself_checked_with_the_update_that_waits_for_it` and `test_a_certificate_tells_of_a_message_that_any_step_left_unchecked`.
For the next step: `test_nor_is_one_that_is_awaited_only_in_the_next_step`, `test_the_step_that_waits_for_it_is_not_committed` and `test_a_job_that_has_used_its_buffer_again_by_then_is_not_stopped`.

**Cost.** A sum that the tally waits for no longer overlaps with what follows. A step that leaves something else unfinished in its gradient has three more rounds there, and two to five at its update. If a collective outlasts the step, the next update has two to five more. Other steps have none.
A script that never waits for a sum, and writes its result through `.data`, is now [stopped](sums-that-look-wrong-stop-a-healthy-job.md). So is one that writes a message of the gradient before it waits for it in the update.
