# The dashboard showed "Repaired" over a fresh suspicion

**Found by** an independent review, as a lead. It was never released.

**How it showed.** Under TLS, h2 was named and repaired. A second run suspected it before its agent had called there. That run's Hosts said "Repaired".

**Cause.** The table let the host's record over all runs overrule the run's own answer. That record leaves out the runs of which the host is no member. A fresh verdict was passed over by the same rule.

**Fix.** A repair answers a run's suspicion or verdict only if the record lists one of that run.

**Test.** `TestAnEarlierRepairHidesNoFreshComplaint`, for both.

**Left as it is.** A repair that is recorded after a suspicion of several hosts still outranks it.

**Cost.** None.
