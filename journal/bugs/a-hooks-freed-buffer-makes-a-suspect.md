# A compressing hook made a healthy suspect

**Who found it.** One full CI run of 0.4.0.dev9, in `test_a_job_with_a_stock_hook_keeps_its_bits_across_a_restart[bf16_compress_hook-1]`. It then passed 360 times.

**How it showed.** A healthy host "got another result for a micro-batch than replays did" in step 2, and the restart trained no step.

**Cause.** A sample claims what goes into each of DDP's sums, unless that holds the result of an earlier sum. It knew such a buffer by its `id`.
A compressing hook sums a copy, which is freed once its sum is done. If that came before a later bucket's launch, Python could give the new copy the same `id`. That run then claimed fewer summands than its witnesses' did.
It takes three buckets, which DDP first has in step 2, and a rank that is late. With nine buckets and pauses in the backward pass, 62 of about 2,000 sums met an old `id`, and six runs of six ended with suspects.

The same guess also failed the other way, every time. With two micro-batches and no `no_sync`, the second copy holds the first sum, whose bits depend on which replica had which batch. It was claimed, since it was a new buffer.

**Fix.** Buffers are known by weak references. And no summand is claimed once a weight has had a gradient both before and after a sum.
The other uses of a storage's `id` in the checks were read. They compare buffers that are alive together.

**Test.** `test_the_copies_that_a_hook_sums_make_no_suspect`. The first test now shows the job's error too.

**Cost.** A set of weights in each run. A sample claims no summands of a later micro-batch if the backward pass has other sums over replicas, such as `SyncBatchNorm`'s.
