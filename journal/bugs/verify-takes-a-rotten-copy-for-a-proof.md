# `verify` took a rotten copy for a proof

**Who found it.** An independent review of the operator's tools.

**How it showed.** `resume` refused a clean copy with a flipped bit, and advised `verify`. That printed the same path, exited with 0, and proved nothing.

**Cause.** It took the service's word for the files. The service hashes none above 1 GiB, and may not see them at all.

**Fix.** Before it says "clean already" it hashes the copy as `resume` does, and otherwise proves those steps again.

**Left.** `--follow` does not hash, since it asks every second. Nor is a copy read that is older than the one which `resume` gives.

**Test.** `TestVerifyDoesNotTakeARottenCopyForAProof`.

**Cost.** One reading of the copy.
