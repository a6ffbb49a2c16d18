# A Lightning restart skipped batches that its script had skipped already

**How it showed.** An independent review of the connectors restarted, within an epoch, a script whose DataModule saves its own place. It ended with exit code 0, and had never trained on four batches.

**Cause.** [Our own catching up](lightning-restarts-its-epochs-data.md) took every loader without a `state_dict` for one that begins again.

**Fix.** The checkpoint has a digest of the epoch's first batch. The restart looks at its own first batch, and passes over nothing unless they are equal. It also makes only one iterator, since a second would move a sampler that counts what its workers have fetched.

If that look draws random numbers, it is repeated on a second iterator with the random state of the epoch's start. Our first version guessed which state to use, by whether the DataModule had one of its own. An independent review of this fix broke both of its guesses.

**Test.** `test_a_script_that_resumes_its_own_data_loses_no_batch`.

**Cost.** One fingerprint of a batch in each epoch. A loader that cannot repeat its first batch begins again, as without the audit. A checkpoint of 0.4.0.dev4 has no digest, and is caught up as before.

The same review found that persistent workers got another order in a restart within the first epoch, since our second iterator drew no seed for them. The single iterator mends that too (`test_a_restart_within_an_epoch_has_an_unbroken_jobs_bits`).

That review of the fix also had persistent workers draw, so that no first batch repeats, and the restart trained on its epoch's first rows again. A loader in PyTorch's own order is now caught up without a look, if it shuffles or has such workers.

And the second look cost a stream that keeps its own place one batch. We first watched whether a look moves the DataModule's state, but that may be computed from the step. Now a stream gets no second look if its DataModule has any state. If such a stream does not resume itself, it begins again, as without the audit. One that keeps its place elsewhere, and draws from the global generators, still lost a batch, until [the run noted its next one](a-look-at-lightnings-loader-loses-batches.md).

Persistent workers are no longer assumed to begin again: see [the rule for restarts](../restarts-are-unbroken-or-the-frameworks.md).
