# Slow storage kept a job from restarting

**How it showed.** With 4,096 files at 0.6 ms each, 8 of 10 answers were stale. Runs whose folders hung made `status` time out.

**Found by** an independent review of the service at scale.

**Cause.** A node gave its check of the files 300 ms, and called the answer stale if that was not enough. `Status` looked at one run after another.

**Fix.** A caller that asks for the files checks them itself, so it gets the answer of a node that cannot see them. `Status` looks at 64 runs at once, and gives each 0.9 s. That alone left `status` failing with one hung folder, since every call waited 3 s for its notes. So nobody waits for a look that is 2 s overdue.

**Test.** `TestACallerThatChecksTheFilesDoesNotWaitForSlowStorage` and `TestStorageThatHangsPutsNoOtherRunInDoubt`.

**Cost.** If the caller cannot see the files either, its answer is marked as not verified.
