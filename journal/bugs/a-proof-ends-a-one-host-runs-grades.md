# One proof ended a one-host run's grades and suspects

**Found by** an independent review of the operator's tools.

**How it showed.** After `verify`, no later checkpoint of the run was graded, `status` said healthy, and a later error made no suspect.

**Cause.** The verifiers' certificate was taken to mean that the job had had several hosts, and such a run's one-host reports are dropped.

**Fix.** A run that began on one host counts as having several only once a certificate of its trainers says so. A proof's copy is known by its folder's name, and comes with no launch. That mends existing runs too, from their next report.

**Test.** `TestVerifiersDoNotMakeARunOneOfSeveralHosts`.

**Cost.** None.
