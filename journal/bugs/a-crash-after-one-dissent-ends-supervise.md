# A crash after one verifier's dissent ends `supervise`

**Found by** an independent review of a supervised run.

**How it showed.** One verifier differed, which withdrew every checkpoint. A worker died before a second verifier had run. `supervise --verify` exited with 1, though six spares were free.

**Cause.** It tried a proof only if the service advised one. That advice passes over whatever a verifier has failed to reproduce, so that a person who follows it comes to an end.

**Fix.** A dissent that no second verifier has confirmed is always worth a proof. The supervisor has its own bound on tries.

**Test.** `TestASecondVerifierIsAskedAboutWhatOneHasNotReproduced`.
