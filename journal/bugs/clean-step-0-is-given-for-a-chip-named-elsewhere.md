# A clean step 0 was given in place of what another run's naming had put in doubt

**How it showed.** A run's only `clean` checkpoint was that of step 0, and another run named one of its chips. `resume` printed step 0, and exited with 0.

**Cause.** The commands did not ask about other runs' chips when the answer was `clean`, so the service saw no reason to hold step 0 back.

**Fix.** The service now [knows each start's chips](chip-named-in-another-run-leaves-no-doubt.md), so it holds step 0 back as it does after any naming.

**Test.** `TestACleanStep0IsNotGivenInPlaceOfWhatAnotherRunsNamingPutsInDoubt`, in `cmd/replayaudit/doubts_test.go`.

**Cost.** None of its own.
