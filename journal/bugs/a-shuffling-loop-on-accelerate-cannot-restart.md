# A loop on Accelerate that shuffles could not restart after its first epoch

**Problem.** With `shuffle=True`, Accelerate gives the sampler a generator of its own, and saves it nowhere. A restart shuffled as in the first epoch, so it had other batches than the run.

| option | outcome |
|---|---|
| Turn on Accelerate's seedable sampler | Not built. The job would have other batches than without the audit |
| Register the generator for checkpointing | Not built. It adds a file to the script's checkpoints, which then no longer load without the audit. And a restart within an epoch needs the state that the epoch began with |
| **Note the generator in the run's folder, as the epoch began and as it ended** | Chosen |

A restart's first epoch gets the first state if it skips batches or was saved within an epoch, and else the second. A script that goes through its old epochs again, and drops their batches, had the right order without any help. It is known by an epoch that ends without a step, and then gets the state of the run's second epoch.
On one rank the sampler draws from PyTorch's own generator, which is handled in the same way. A report-only restart stays the framework's own.

**A wrong guess.** The first version looked for the note under the name of the checkpoint that the audit began from. That is known only at the first step, after the loader has shuffled.

**Test.** `test_a_loop_that_shuffles_is_restarted_in_later_epochs_with_the_same_bits`.
