# An inquest left a healthy job's gradients in buckets that DDP had given up

**How it showed.** An independent tester of the PyTorch audit found it. A DDP job had `gradient_as_bucket_view`, zeroed its gradients in place, and weighted its loss by the rank, so that its first sample led to an inquest.
From the next step on it had other bits than without the audit. A restart had yet others, and `verify` withdrew the healthy run.

**Cause.** DDP makes new buckets in its second run, which in an audited job is a rerun of the first step. It divides a gradient that lies in its bucket, and multiplies any other, which rounds differently.
The audit took the new buckets' views from the gradients as the last rerun left them. But an inquest can end by undoing that run, so the job got the old views back. A second network's gradients had the same flaw.

**Fix.** The views are noted before each run is undone. The job goes on with the newest, and so do the model's further reruns.

**Test.** `test_an_inquest_leaves_gradients_in_ddps_newest_buckets` in `tests/torch/test_no_trace.py`.

**Cost.** None.
