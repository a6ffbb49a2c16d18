# A `clean` copy held a file that nothing had proved

**How it showed.** A callback's corrupt `ema.pt` was copied with the checkpoint, and certified `clean`.

**Cause.** The whole folder was copied, and only what the adapter reads was compared.

**Fix.** An adapter lists the files that it compares, and those that only describe the job, which are left out. Any other file gets the proof refused, since leaving it out could make a restart lose state without a word.

**Test.** `tests/torch/test_verify_files.py::test_a_frameworks_proof_writes_and_copies_only_what_it_should`

**Cost.** Such a checkpoint cannot be proved. A clean copy lacks `config.json` and the tokenizer.
