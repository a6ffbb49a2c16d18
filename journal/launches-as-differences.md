# Launches as differences

**The problem.** Each start wrote its whole list of chips to the ledger about three times over, since a host's own chips made its whole part look new.
That was 6 MiB at 131,072 chips, so the default quota filled near the 1,300th restart. Past 524,288 chips the index forgot, and every checkpoint listed them again.
Synthetic hosts sent no lists, so no drill could show it. An independent review did, with reports like the library's.

| option | size of a restart | result |
|---|---|---|
| Store each part once, by its digest | 128 KiB for one new host, since its eight chips lie in eight parts. All 2 MiB if the ranks move | By reckoning; not built |
| A launch inherits the last one's chips, and an entry says who left once all parts are heard | The smallest. An earlier version took 16 MiB for 3,000 | Until then, and for good if a part is lost or a failover comes between, a launch has chips that it never had. That changes answers, and lets one host's word remove chips. Not ported |
| Number the chips, and write each part's numbers at once | 1.5 KiB a part, or 190 KiB | By reckoning; not built |
| Number them, let the parts wait, and write the symmetric difference from an earlier launch | About 10 KiB if hosts report as agents do | Built first. But a client that sends 64 reports and waits until they are settled forces half-heard sets out, at 120 KiB a restart by reckoning |
| **The same, as ranges of an earlier launch's chips** | 17 KiB with that client at first, and 30 KiB on average over 3,000, as new hosts scatter the numbers. The certificate is included | Chosen. A part's chips have neighbouring numbers, so half the parts are a few ranges |

**Why no answer changes.** An entry adds just the chips that hosts listed, and a record is settled only when the ledger has its part. How long parts wait decides only the size.
They do not wait for the first 8,192 chips, before a certificate, for an accused chip, once a host sends again, or after two seconds without news.
We ran the old and the new judge on 60 generated histories of 14 starts, with failovers, suspects, repairs, and late, lost and repeated parts. All 840 lists of doubts were the same, in order and in wording.

## What each change gained

Three nodes on a machine whose load was 50 to 150 on 32 cores, so times are rough, and were not taken by turns. Each start replaces a host and saves once, and one in 12 accuses a chip.

| | before | differences, and doubts by chip | and only the newest checkpoints updated |
|---|---|---|---|
| 131,072 chips, 120 starts: ledger, and rejoin | 744 MiB; 42 to 48 s | 4.0 MiB; 1.4 s | |
| The same, the nodes' CPU for a start | 2.1 s | 0.64 s. With a guess of each chip's number from the last one's, 0.33 s over 300 starts | 0.24 s over 300 starts |
| 131,072 chips, 3,000 starts | Beyond the quota | | 87 MiB; 6.1 to 6.6 s; 0.50 s of CPU a start |
| 4,096 chips, 3,000 starts: ledger, and rejoin | 454 MiB; 28 to 30 s | | 36 MiB; 3.1 to 3.4 s |
| The same, CPU for a start: the first 300, and the rest | 78 and 1,990 ms | | 25 and 104 ms |

"Before" is aa0dbaf8, which already kept every accused chip of each launch. The review had 42 and 371 ms for 0.4.0.dev6, and a rejoin in 19 s.
At 1,600 starts, 61% of the nodes' time went to updating every checkpoint's doubt for each entry of a launch. The last column removed that.
With the real agent's code for 16,384 hosts, a restart with a checkpoint, eight verdicts and a killed leader added about 0.1 MiB, a second run of 256 hosts included.

## What is left

**A start's cost still grows,** fourfold over ten times the history. Each accusation or repair goes over all listed checkpoints two or three times (35% of the leader's time), and each certificate traces its whole ancestry.
The latter makes a rejoin quadratic, and is a third of it at 3,000 starts. So 4,096 chips miss the aim of 2 s and 131,072 that of 5 s, and we expect ten times that history to take minutes. A tracer that outlasts entries would mend it.
We did not try that, since a stale one would hide a taint. [Later we did](forty-days-of-restarts.md).

Most of the 36 MiB is certificates. The index of chips has no limit but the quota, at about 90 bytes of memory for each 16 in the ledger.
