# A DeepSpeed restart draws another first batch

**How it showed.** The generated jobs found it. A script that draws its batches from PyTorch's own generator is refused at its restart, for its position in the data. A proof from a clean copy withdraws, until a retry from step 0 gives the checkpoints back.

**Cause.** The audit puts the random state back in the first forward pass, after that batch is drawn.

**What we rejected.** Three kinds of script draw between their load and their first step: one draws its next batch, one shuffles again from its seed, and one draws and drops the batches that are done. To put the state back at the load mends the first and breaks the others. The first and the third look alike until their restart, so no record of the run tells them apart.

**Fix.** A run counts the draws before each of its first eight steps. If the first count is the least, and not 0, it is a batch's. A restart then lends the script just that many draws from the run's state, and gives it any further ones from its own. A script that drops batches drops the lent one too.

If the job had ended before its next step, the restart had also put the generators back *behind* the batch that the script had drawn, so that it could be drawn twice. Those draws now stand.

**Still a limit.** PyTorch's dispatcher shows each draw, but NumPy and Python have no such hook. A script that draws batches from those, and does not resume them itself, has lost its position with or without the audit. It is refused for that, with a way on.

**Test.** `tests/torch/test_first_batch.py`, and `test_a_deepspeed_script_that_draws_its_batches_restarts_as_it_is`.

**Cost.** 5 KB more for each rank and checkpoint. Older checkpoints restart as before.

**Since.** An independent review of this fix dropped all batches in one call, and restored the generator in the script. A call that draws more than the loan is now made again from the script's own state, and a script that sets the generator gets no loan.
