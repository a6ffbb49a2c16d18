# Hosts that a hook always refused took all of its places

**How it showed.** A hook failed for good for four named hosts, as it does for deleted nodes. They took the four places of every hour, so each new verdict waited for up to an hour. If the hook also failed slowly, a verdict could miss its turn again and again.

**Found by** an independent review, by reading.

**Cause.** [Each hour of tries takes a place](hook-limit-is-saved-up.md), and a retry took any that was free. A place that ended during a round went back to its holder, since those that wait had had their turn.

**Fix.** Hosts that have failed for over an hour share half of the places, or the only one. A place that ends during a round is free only in the next.

We did not stop counting failed tries, since a hook that times out may have drained its host. Nor does a 404 count as delivered: the host's name may be wrong, or its node may register again.

**Test.** `TestHostsThatAHookAlwaysRefusesLeavePlacesForNewVerdicts` and `TestAPlaceThatEndsDuringASlowTryGoesToTheHostThatWaits`.

**Cost.** After a long outage of the hook, a host may wait for its turn behind those that fail for good. Those keep their half until their repairs are recorded.
