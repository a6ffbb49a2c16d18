# A chip that always gave NaN in a sharded update was never named

**How it showed.** An independent review of public reports made one lane give NaN in Adam's square root, under FSDP2. Every sample passed, NaN checkpoints were certified, and retention deleted the last sound one.

**Cause.** Both runs of the call agreed. A step later all ranks had NaN, so none was an outlier. From then on NaN was the right result of every call, and those empty samples still counted as passed.

**Fix.** The state is read for values that are not finite before a sample passes, before a checkpoint, and after a gradient that is not finite. Then no sample passes, so retention keeps the checkpoint before the last one that did. Other hosts replay each chip's calls on finite values: those of the job's update with stand-ins, and those of stock optimizers, in case the script skips its updates. A healthy job that diverges passes that, and goes on. Watching each call's outputs would have cost a pass over them in every step.

The test of a healthy job found a second bug: a sampled call with NaN as a plain number lost that NaN's sign on its way to a witness, and most chips then differed. Such calls are no longer sampled.

**Test.** The last two tests of `tests/torch/test_what_samples_repeat.py`.

**Cost.** One read of the state and one tally for each sample and each checkpoint. A checkpoint of a healthy job that has diverged is still certified, since it is right.
