# Without reruns, a batch of one row made a healthy host the lone suspect

**How it showed.** An independent review of the audited step gave one rank a batch of one row, in a job with eager attention, activation checkpointing and no reruns. The job stopped, and that host failed `check`.

**Cause.** With one row a backward product has a forward product's form, and passed for a recomputation that differs. Without a rerun, any alarm made a suspect. An occasional pass under `no_grad`, a gradient penalty and fake quantization did the same.

**Fix.** Without a rerun, a recomputation counts against a chip only if the call had the very same operands both times. Any other difference is logged, and the job goes on. Such jobs have checksums on every product. Telling recomputation by the checkpoint's frame would have mended this case, but not a script that really recomputes other values.

**Test.** `test_without_reruns_a_recomputation_with_other_operands_accuses_nobody` and the two after it, in `tests/torch/test_owed_checks.py`.

**Cost.** A job without reruns, such as DeepSpeed's, no longer stops for a one-off error in a recomputed norm, activation or declared attention. Before, it stopped that step with a suspect, and this fix gives that up on purpose. Its certificates say so, and it is a known issue.
