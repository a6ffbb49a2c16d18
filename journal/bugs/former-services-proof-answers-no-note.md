# A proof under a run's own service answered no note under a shared one

**How it showed.** After a naming, a run went on from a `clean` copy under a shared service. Its new checkpoints were doubtful.

**Found by** an independent review of the known bugs.

**Cause.** The folder's note went to a service that had never heard of the proof.

**Fix.** For a run that has changed its service, a note now begins after the last proved step of the attempt that it begins in.

That left two cases doubtful. A framework's proof does not speak for the checkpoints that it only passes. And a proof in a later attempt does not say which steps of the earlier ones it covers. So a note now also lists the newest eight proved states, and the service, which has the ancestry, ends the doubt for their descendants (`TestAFrameworksProofUnderAFormerServiceAnswersANoteForItsDescendantsOnly`).

**Test.** `TestAProofOfARunsFormerServiceAnswersANoteUpToItsStep` in `cmd/replayaudit`.

**Cost.** None.
