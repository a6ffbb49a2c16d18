# A test raced with its own timer

**How it showed.** CI failed with `race detected during execution of test` in twelve tests of `cmd/replayaudit`, on code that had passed before. Eleven of them only ran at the same time as the twelfth.

**Found by** CI.

**Cause.** `TestAnOwnServiceAnswersOnlyOnceItHasReadTheEvidenceThatWaited` unlocks a file from a timer, which called `lock.Fd()`, and closes the file when it ends. Only another process orders the two, and the race detector cannot see that. Among parallel tests, some unrelated synchronisation usually ordered them by accident.

**Fix.** The test reads the descriptor before it starts the timer. Its fault, timing and limits are the same. The product had no part in it.

**Test.** That test, run alone: `go test -race -run TestAnOwnServiceAnswersOnlyOnce ./cmd/replayaudit` failed in four processes of four before, and passes now. A race that neighbours hide shows when a test runs alone, so run a new test that way too.

**Cost.** None.
