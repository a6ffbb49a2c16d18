# A killed `verify` never passed on what its job had refuted, or given back

**How it showed.** A proof of step 6 refuted the contents of step 4 on its way, and `verify` was killed as the job wound down. A run of another service that had begun from step 4 stayed recommended. The other way round, a kill after a proof of step 4 left that run doubtful for good.

**Found by** an independent tester of the core.

**Cause.** The job leaves its list in the proof's folder, and only the command moved it to where other services read, or took a note back. A later `verify` stopped at "clean already".

**Fix.** The list counts where it is, as a dissent does. A `verify` that finds its checkpoint clean already takes back the notes that this answers.

**Test.** `TestWhatTheProofOfAKilledCommandRefutedCountsUntilItIsProved` in internal/proof/proof_test.go, and `TestAProofWhoseCommandWasKilledIsGivenBackByTheNext` in cmd/replayaudit/dissents_test.go.

**Cost.** None.
