# Rules in place of guesses: what 0.4.0.dev7 gained, and how it was checked

**The problem.** Single fixes had not shrunk the known issues. The wrong answers went from 7 to 14 to 29 in three releases, mostly where the product guessed.
This release replaced the guesses with thirteen rules, each of which has its own entry.

| in the README | 0.4.0.dev6 | 0.4.0.dev7 |
|---|---|---|
| Ways to lose data | 3 | 2, both narrower |
| Wrong answers | 29 | 12 |

Five of the 12 are [old lookalikes](five-lookalikes-tried-again.md), four are narrower remainders, and one was there before but unlisted: a count before the loop.
**Two are new, and the price of a fix:** a coarse clock in a metric can make a suspect, and a first batch that is drawn through the model gets other bits at a restart.

## The checks

They ran on a busy machine, a few fixes before the release.

| check | result |
|---|---|
| `make check-promises`, seed 4650 | 44 jobs, 60 node faults, 25,711 answers, and no broken promise. [Two earlier seeds](an-independent-review-of-the-services-rules.md) held too |
| `make generated-jobs`, seed 961375724 | 100 of 100 proved. In two a first try withdrew, and a later one gave back. One needed `REPLAYAUDIT_CHECK_DATA=0` |
| A GPU | None could be had, so the CUDA code has still not run |

## What the first full run found

| failure | cause |
|---|---|
| A drill's job did not finish | Inferred, as its record was lost: retention read every manifest after each save. A run on few cores showed the same |
| An heir was refused for another reason than the test expected | A race. Unread evidence hid what was known of the origin, a dispute included |
| A faulty auditor got a third case | Samples now take buffers' fingerprints first, so the injected fault struck one. It was taken only once, and a sound checkpoint was tainted |

**Our wrong guess.** We took the third for a fault that had merely moved, and changed the test to accept the extra case. An independent review showed that the case was false.
The test is restored, and a buffer's fingerprint is taken until two agree.

## Leads

- `Run.note_outputs` still takes the gradients' fingerprints once. A wrong one would probably taint a sound step in the same way.
- `test_it_takes_two_replays_to_name_the_auditor_of_a_sharded_update` gets a case about a micro-batch, despite its name.
- While a load of fifty runs stalled the disk, five ledger nodes elected no leader for 30 s, and one `checkpoints` printed nothing. Neither cause is proved.
- A named chip's doubt reaches other runs by its serial, so `h2/cpu3` casts none on a run that had only `h2/cpu0`.
- A caller of `NewestClean` that does not use the command goes by the ledger alone, and misses a halt that a restore has lost.
- Host numbers that scale gradients, and weight-shaped tensors of a module in `extra`, are still only guessed to be shared, and can blame a host.
- "No proof ends that doubt" is printed while an origin's evidence is merely unread.
