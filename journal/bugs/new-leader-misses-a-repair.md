# A new leader could judge before it had read of a repair

**How it showed.** By reading, and then in a test: the chip's next error was settled as an old one, and named nobody.

**Found by** an independent review of the service.

**Cause.** `Submit` had no barrier, and an append is fenced only on the run's own stream.

**Fix.** A leader passes a barrier once, before it first judges.

**Test.** `TestANewLeaderReadsOfARepairBeforeItJudges`.

**Cost.** One round trip after each election.
