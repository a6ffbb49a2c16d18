# The ledger's quota had no alert

**How it showed.** `status` reported trouble from 90% of the quota, but whoever relied on the Prometheus rules heard nothing until resume points had aged.

**Cause.** The metrics were there, and no rule used them.

**Fix.** The alert `LedgerNearQuota`, with a section in the runbook.

**Test.** deploy/prometheus/alerts_test.yml. **Cost.** None.
