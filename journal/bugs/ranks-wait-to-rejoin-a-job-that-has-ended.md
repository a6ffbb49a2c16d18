# After a stall, some ranks stopped and the rest waited an hour to rejoin them

**How it showed.** After a stall in an inquest, half the ranks exited with 3. The rest waited for a new group, and then blamed the coordinator.

**Cause.** A rank stops once the inquest's last round reaches it. One that times out in that round never learns the outcome, and takes it for a lost peer.
One more round would only move the gap. The same could happen after the job's last step.

**Fix.** A rank that ends without having heard every other rank leave writes why to `ended` in the run's folder. Ranks that wait for a new group look there once a second, through
`Audit.may_rejoin`. They stop for the same reason, or exit with 4 if the others have finished. The note names one forming of the group, so it cannot stop a later job.

**Test.** `tests/exact/test_restarts.py::test_no_rank_waits_to_rejoin_others_that_have_ended`.

**Cost.** A trainer that rejoins has one more call to make. A job that ends together writes nothing.
