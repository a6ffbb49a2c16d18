# A witness's later error in another run cleared the accused

**How it showed.** During an outage one run convicted a chip, and one of its witnesses then erred in a second run. If the second run's evidence came first, the first chip was never named.

**Found by** an independent review of the service.

**Cause.** Another run's verdict barred a witness whenever its error had been. Within a run, only an earlier one does.

**Fix.** Records say when they were written, and a verdict's entry keeps that. A verdict that is known to be for a later error bars nobody.

**Test.** `TestAWitnessIsBarredOnlyByAnotherRunsEarlierError`.

**Cost.** Wrong clocks can give either of the answers that the order of arrival gave before.
