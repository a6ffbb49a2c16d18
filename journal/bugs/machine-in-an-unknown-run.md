# `Machine` cleared a host in a run that it did not know

**How it showed.** With a misspelt run it said `named: false`.

**Found by** an independent review of the service.

**Cause.** An unknown run was searched as one without verdicts.

**Fix.** It is `not_found`, or `unavailable` on a stale node, as for other calls.

**Test.** `TestNoMachineIsClearedInARunThatIsNotKnown`.

**Cost.** None.
