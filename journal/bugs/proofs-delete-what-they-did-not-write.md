# `verify` deleted files that were not its own, and took unreadable ones for none

**How it showed.** `--follow` deleted `proved` inside an archive through a link, and a user's copy named `…-verified-2026`. A failed proof deleted a folder of its name that was there before, and a dissent that it could not read. A restart that could not read DDP's recorded buckets went on with other bits. Found by reading every call that deletes, truncates or drops an error in `internal/proof`, `internal/view`, `verify.go` and the PyTorch loop.

**Cause.** Names counted as proof of ownership, and any error as absence.

**Fix.** Only a real folder that the service has graded is pruned, a proof takes only an unused folder, and a command removes only its own pin. An I/O error in a dissent, a clean copy, a step log, a saved call, a suspect's note or DDP's buckets is a refusal that names it. A report-only job that cannot list its folder does not begin at step 0.

**Test.** The last three in `internal/proof/proof_test.go`, and `tests/torch/test_bad_readers.py`.

**Cost.** A copy that the service no longer lists is not pruned.

The other such calls write only under a new attempt's name (shards, `.metadata`, step logs), under a digest of their contents (saved calls), or in a folder that the same job made (`ProofFolder.abandon`).
