# A DeepSpeed restart draws another first batch

**How it showed.** The generated jobs found it. A script that draws its batches from PyTorch's own generator is refused at its restart, for its position in the data. A proof from a clean copy withdraws, until a retry from step 0 gives the checkpoints back.

**Cause.** The audit puts the random state back in the first forward pass, after that batch is drawn.

**Still open.** No fix was tried. To put it back as the checkpoint loads would break a script that shuffles again from its own seed. Draw batches from a generator of their own.

**Test.** `test_a_deepspeed_script_that_draws_its_batches_restarts_as_it_is`, an expected failure.
