# Two guesses about a Lightning loader lost batches

**How it showed.** After a restart within an epoch, a stream that resumed itself without a DataModule's state lacked one batch. And after the first epoch, a loader with persistent workers and an offset of the script's own had its done batches skipped twice.

**Found by** independent reviews of [an earlier fix](lightning-skips-batches-twice.md).

**Cause.** Without a state, the audit took it that a second look could not move the stream. And it took every loader with persistent workers to begin again, since their draws keep a later epoch's first batch from repeating.

**Fix.** Evidence comes before both guesses.

| evidence | what follows |
|---|---|
| The run's folder has a digest of the batch after each such save, and the restart gets that batch | The loader has resumed itself, and gets no second look, [with exceptions](random-crops-look-like-a-resumed-loader.md) |
| A second look fails, and a third repeats the first | No look has moved the loader, so the job goes on |
| The third differs | The job is refused once, and notes that the next start must look only once |

To look in a forked process was rejected: it shares the offsets of open files, and may hang. To look just once, with the random state of the epoch's start, would give a stream that resumes itself other draws than the run had.

**Test.** `test_a_stream_whose_place_no_state_shows_loses_no_batch`, `test_a_job_whose_stream_our_looks_have_moved_is_started_again` and `test_so_do_they_in_a_later_epoch`.

**Cost.** One fingerprint of a batch and one small file, for each rank and each save within an epoch. A loader that draws from both a global generator and an unseeded one looks moved, and is refused once.

**Still open.** If the run never drew its next batch, or its workers draw, such an offset is still skipped twice: `test_an_own_offset_in_a_later_epoch_needs_no_record_of_the_next_batch`. We tried giving the workers the run's first seed, and catching up only if they repeated their very first batch. An independent review showed three ordinary jobs that then trained their done batches again: with two loaders, with unseeded augmentation, and after an upgrade. So we undid that.

**Closed** by [the rule for restarts](../restarts-are-unbroken-or-the-frameworks.md), which accepts that: Lightning itself trains those batches again, and none is lost.
