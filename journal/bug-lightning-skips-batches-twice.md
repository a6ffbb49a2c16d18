# A Lightning restart skipped batches that its script had skipped already

**How it showed.** An independent review of the connectors restarted, within an epoch, a script whose DataModule saves its own place. It ended with exit code 0, and had never trained on four batches.

**Cause.** [Our own catching up](bug-lightning-restarts-its-epochs-data.md) took every loader without a `state_dict` for one that begins again.

**Fix.** The checkpoint has a digest of the epoch's first batch. The restart looks at its own first batch, and passes over nothing unless they are equal. It also makes only one iterator, since a second would move a sampler that counts what its workers have fetched.

That look draws a batch, perhaps with random masks. It uses the random state of the epoch's start, unless the DataModule has a state and the loader's order is not PyTorch's own.

**Test.** `test_a_script_that_resumes_its_own_data_loses_no_batch`.

**Cost.** One fingerprint of a batch in each epoch. A loader that cannot repeat its first batch begins again, as without the audit. A checkpoint of 0.4.0.dev4 has no digest, and is caught up as before.
