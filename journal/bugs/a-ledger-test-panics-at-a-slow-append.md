# A test of the ledger panicked when one append took 5 s

**How it showed.** In a full run on fbac7fad, `TestBesideAnOlderReleaseUnreadEntriesAreStaleUntilTheCopyIsCompared` panicked in its set-up with etcd's "request timed out". That ended the whole package.

**Found by** CI.

**Cause.** The test. A member answers `ErrUnavailable` if an append takes 5 s, and the caller must then look whether it held. The other tests do so in `mustAppend`, for 30 s.
This one took that answer for fatal, on a goroutine, and has 100 appends under way for nearly all of its time. So any stall of 5 s failed it.
By the packages' times it fell in the minutes in which [two starved jobs](starved-jobs-are-called-hung.md) ran out of time. The log does not say whether the disk or the cores stalled.

**Fix.** `growTo` tries an unanswered append again. Any other error, or 30 s without progress, fails this test alone. Its 1,300 appends, 100 writers and assertions are as they were.
An independent review found that our first version also forgave a false conflict. Now a conflict counts as success only after an unanswered try.

**Test.** We stopped the test's process for 6 s, with `SIGSTOP`, at 0.5, 0.8 and 1.1 s. It panicked with CI's message all three times before, and passed all three after.

**Cost.** The set-up no longer demands that each append take under 5 s, which the ledger does not promise.
