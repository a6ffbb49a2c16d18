# A sparse, nested or quantized batch crashed the job

**How it showed.** An independent review passed such tensors to the marked function. A sparse one raised `NotImplementedError` in the first sample. The others, and any subclass that wraps tensors, ended the process with a segmentation fault.

**Cause.** A batch was copied, and sent to another replica, as if each tensor were just the bytes of its storage.

**Fix.** No replica takes on a batch with another kind of tensor, so that sample replays single calls. A tensor that cannot even be copied is refused with a `TypeError` that says what to pass.
A second review found that a slice of a wrapper still crashed: its offset was taken for an address. It is refused too.

**Test.** `test_an_unusual_batch_stops_no_job` and `test_one_that_cannot_be_copied_is_refused` in tests/torch/test_parcel.py.

**Cost.** Each rank that cannot take a batch on logs a warning at that sample.
