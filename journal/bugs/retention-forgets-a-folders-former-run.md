# Retention deleted what a moved run, or a halted heir, still needed

**How it showed.** After a move or a renaming, a run deleted its only clean checkpoint once it had sampled ones. It also deleted all that an operator could have trusted after a halt of its former name. And an origin deleted what an heir began from, though that heir was halted or on one host.

**Found by** an independent review of halts and origins.

**Cause.** The feedback speaks only of the run's present name. And an heir's pin went by the grade in its manifests.

**Fix.** A former run's newest checkpoint of each grade stays until one as good is pinned. All of them stay if the folder notes a miss, a halt or a dispute of that run. An heir's checkpoint ends its pin only if it can be certified, and its folder notes none of those.

**Test.** The last three in `tests/library/test_retention.py`.

**Cost.** Those notes outlast `lift-halt`, so such checkpoints stay until a person deletes them.
