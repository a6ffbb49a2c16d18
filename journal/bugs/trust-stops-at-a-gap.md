# An operator's trust stopped at a gap that was filled later

**How it showed.** A halt was lifted while the reports of over 64 attempts were late. The older ancestors of the trusted checkpoint stayed in doubt after those had come.

**Found by** us, while adding halts to the test of orders of arrival.

**Cause.** The trusted steps were traced once, at the lift.

**Fix.** They are traced again whenever a gap is filled.

**Test.** `TestTrustReachesAncestorsWhoseReportsComeAfterTheLift`. `TestALongRunGetsTheTrueAnswersInAnyOrderOfArrival` now has halts, lifts, late alarms and repairs too. Each order is given as soon as the service can take it, whatever still waits in the spools.

**Cost.** None.
