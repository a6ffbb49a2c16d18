# A batch at an odd address got a healthy chip named

**How it showed.** An independent review gave one rank float32 batches that lay two bytes into a buffer, as records do in a mapped file with a header. Replays went against its healthy chip at the first sample.
If all ranks had such batches, the job stopped as not repeatable.

**Cause.** A copy for a replay keeps a tensor's alignment. Its place in its storage was counted in whole elements and rounded down, so the copy was a view of other bytes. Witnesses agreed on the result for those.

**Fix.** Such a copy gets a storage that begins at the odd address.

**Test.** `test_copies_have_the_same_values_and_alignment` and `test_an_unusual_batch_stops_no_job` in tests/torch/test_parcel.py. **Cost.** None.
