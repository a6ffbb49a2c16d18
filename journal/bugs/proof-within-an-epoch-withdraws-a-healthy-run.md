# A Lightning proof that began within an epoch withdrew a healthy run

**How it showed.** A job saved with `every_n_train_steps`. Its first proof succeeded. Every later one dissented in its first step, withdrew all that followed, and made every chip a suspect.

**Cause.** Such a proof begins at the `clean` copy, and Lightning starts an ordinary data loader again from its beginning. The verifier had other batches than the run.

**Fix.** The verifier refuses if its copy is from before an epoch's end, its first step differs, and every rank had another batch or random state in it than the run. If only some had, that is still a dissent.

The first fix missed three cases: a loader that saves its state, whose new start draws a random number; a save as the validation ends; and a step whose number of products depends on its batch.

**Open.** If the first step matches and a later one uses the shifted random state, that is a dissent. To refuse there too would excuse every real fault in a job that draws no random numbers. A proof that begins earlier gives the checkpoints back.

**Test.** `test_a_proof_that_cannot_go_on_within_an_epoch_withdraws_nothing` in `tests/frameworks/test_lightning.py`, and the three after it, of which one is an expected failure.

**Cost.** Nothing after that copy is proved until a person removes it. `--follow` needs checkpoints at the ends of epochs. A fault that changed every rank's batch in just that step withdraws nothing until a proof begins earlier, but nothing after it becomes `clean`.

**Closed** by [refusing unclear starts](../refusing-unclear-starts.md): `test_a_proof_within_an_epoch_withdraws_nothing_if_a_later_step_draws`.
