# A slower verifier destroyed the clean copy

**How it showed.** Two verifiers proved one checkpoint. The second was killed as it wrote the first one's files again.

**Cause.** Both wrote to one path, without a lock.

**Fix.** Each proof takes a folder of its own, by making a file that only one can make.

**Test.** `TestEachProofHasAFolderOfItsOwn` in `internal/proof`.

**Cost.** A copy's name may end in a number. Of two verifiers that start at the same moment, one is refused.
