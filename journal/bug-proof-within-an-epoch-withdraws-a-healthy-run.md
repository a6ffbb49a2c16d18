# A Lightning proof that began within an epoch withdrew a healthy run

**How it showed.** A job saved with `every_n_train_steps`. Its first proof succeeded. Every later one dissented in its first step, withdrew all that followed, and made every chip a suspect.

**Cause.** Such a proof begins at the `clean` copy, and Lightning starts an ordinary data loader again from its beginning. The verifier had other batches than the run.

**Fix.** The verifier refuses if its copy is from within an epoch and holds no loader's state, and every rank's first batch is another than the run's. If only some are, or the copy does hold the position, that is still a dissent.

**Test.** `test_a_proof_that_cannot_go_on_within_an_epoch_withdraws_nothing` in `tests/frameworks/test_lightning.py`.

**Cost.** Nothing after that copy is proved until a person removes it. `--follow` needs checkpoints at the ends of epochs, or a loader that saves its state.
