# No alert fired for a lone suspect

**How it showed.** The case that singled out a host's network path fired nothing.

**Found by** an independent review of the operator's tools.

**Cause.** The alert took a gauge for a counter. That falls when a case explains earlier ones, and stops at 100.

**Fix.** The alert uses a count that never falls, and `LoneSuspect` stands until the repair. `status` lists a standing suspect however many cases follow.

**Test.** `TestALoneSuspectStaysInStatusAndMetricsAfterManyCases` and `alerts_test.yml`.

**Cost.** Two metrics.
