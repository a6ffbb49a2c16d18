# A judge that any node can take over, and that a flood cannot fill

## The problem

Evidence arrives late, twice and out of order, at a node that may die. The ledger must stay small. And a
chip that is wrong on every step, or a job that is not deterministic, makes a case in every step.

## What is held where

The judge keeps no state of its own on disk. A record is either *settled*, because all that follows from
it is in the ledger, or it stays with its agent. `Settled` is a function of the ledger and the record
alone, so there are no receipts to lose. Three options for what goes into the ledger, of which only the
last was built:

| option | why |
|---|---|
| Only verdicts and certificates | Lost. An alarm whose job died would live in one spool, and could not hold up a certificate after a failover |
| Every record | Lost. 16,384 reports for each checkpoint |
| Claims as they come; hearings and reports once they match | An alarm is durable at once. The price is that a lone hearing or report waits with its agent for good |

On a busy 32-core machine (`go test ./internal/judge -run - -bench .`), a report of 64 files costs 16 µs
in a job of 16 hosts and 7 µs in one of 16,384, most of which are dismissed by one lookup. The stream of a
40-day run, with 2,880 checkpoints and 100 namings, is 5.7 MiB, and a new judge applies it in 67 ms.

## Floods

`TestAFloodOfClaimsHidesNoSecondFaultyChip` has an inquest in every step. Without a limit means `maxCredit` set to 2^20. The test's
fingerprints are short, so real cases take more bytes.

| entries and bytes a step | without a limit | with it |
|---|---|---|
| A wrong chip is left in | 4.0, 678 | 0.005, 1 |
| The job is not deterministic | 4.0, 719 | 0.005, 1 |
| Every step is repaired | 4.0, 691 | 0.045, 62 |
| A checker raises false alarms | 4.0, 685 | 0.045, 65 |

After 256 cases that name nobody new, a case after a spoiled step of the same attempt is not recorded at
all. That was the first idea, and it does nothing for the last two rows: `repair` begins a new attempt at
every step, and false alarms spoil nothing. Treating every alarm past the limit as spoiled would be safe,
but would taint those runs for good. So their outcomes go into summaries of 64. They still grow with the
run, by about 37 MB in 576,000 steps. A hearing that would name a new chip is always recorded in full.

The first version judged every waiting case again for each proposal, and the repair flood took 4.1 s for
3,000 steps. Keeping the decided outcome brought that to 0.8 s.

The limit has been the costliest part: all five bugs that [the simulation](simulating-the-judge.md) found
were in it.

## Rules that were tightened while writing it

- A relayed claim first counted if any two hosts relayed it. Now it must be in a hearing that two hosts
  sent alike, and so must the witnesses against a chip whose checks did not fail. Otherwise a case that was
  once closed could convict on late replays, before the one in the chip's favour had arrived.
- A matching fingerprint does not acquit unless the result matches too. An output can change between the
  two being taken.
- In a job that is not deterministic, two replays can agree by chance. Once that is reported, only a chip
  whose own checks failed can be named.
- Whatever falls out of a bounded table errs towards `tainted`.

One was loosened. A claim that passed the exact checks and has its witnesses' result, but another
fingerprint, first spoiled its step. The injection campaign showed such runs as sound but not clean. It now
names the chip and spoils nothing.

## The limit

The judge cannot wait for an alarm that it has not heard of, and a lineage lists only 64 attempts. So
`clean` rests on the tallies, and the cases are a second line. If a bad case does surface after a
certificate, the certificate stands and the checkpoint is no longer offered.
