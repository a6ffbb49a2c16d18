# Ready for a fleet

## Four bugs in the judge, each behind the last

`make simulate` stops at its first failure, so each fix uncovered a rarer one. We had guessed that there was one.

| seed | what happened | fix |
|---|---|---|
| 674, and 1 in 180 | One host's damaged copy of a hearing made a harmless case unresolved for good | Below |
| 16414 | **A wrong `clean`.** One host's alarm about a far attempt was dropped until a second host got that far. That host's report then completed a certificate before the alarm was sent again | Such records are kept, and taken first |
| 70245 | A copy of a hearing was held for ever: the others had been let go as needless, and then a verdict put the case on record | A convicted case stays needless |
| 72680 | A repaired chip was not named again, because its case was waiting for a summary that had been worked out before the repair | A repair has those cases tried again |

For the damaged copy we could have demanded two hosts for every second hearing. Then a true one whose other copies were lost
would leave a wrong `clean` on offer. We could have withheld checkpoints until a second copy came, but for a damaged one none ever
does. Damage changes one claim, and cannot make two hosts' claims agree. So one copy is believed in that, and in nothing else.

Our first fix for seed 16414 took a kept record as soon as its attempt was the next one. A transcript failed: a member could then plant a
taint that outlived its revocation. Now a second host must reach that very attempt, and a revocation forgets all kept records.

## A token for browsers

A list of tokens in the ledger would need commands to list and revoke them, and a node that is not ready could not check one.
A shared secret would be one more thing to hand to every node. So a token is a reader's certificate and that reader's signature on an
expiry time. Nodes need nothing new, and `revoke` already ends it. It travels in a header and not a cookie, so no other site can use it.

## The ledger's format is a file's name

We first wrote the number inside a file. One flipped bit would turn 1 into 3, and the node would refuse to start where it
should have fetched a fresh copy. A name has no contents to rot.

## Tags in the second spool

An independent review had one member write a forged hearing into two other hosts' second spools, and their agents shipped it under
their own credentials: a healthy chip was named. We had written that down as a limit, which was no fix. The tag is in the record's name, so the
file's format is unchanged, and one key is the credential's own, so it needs no room on a full disk.

## What the overhead figure counts

An exact job times its check kernels and its sampled replays. It leaves out the Python around the kernels, the exchange's
fingerprints and the tally, where waiting for a slow peer cannot be told from cost. So it is a lower bound, and `make bench` is the measure.
It misled, and [was later removed](stops-and-cost.md#no-figure-for-the-cost).
