# Naming the chip that damages messages in a PyTorch job

## The problem

A job with a peer saw every damaged message, and named nobody for it. A chip with a bad receive buffer
would have stopped such a job for ever. That breaks the third promise, and the campaign showed it: most
of its restarts came after a `sent` or `received` fault, with nobody convicted.

Exact jobs have [a rule for this](telling-a-links-ends-apart.md). It needs to know, for each message, which two chips
handled it, and it needs the power to send a message by way of a relay.

## Options

| option | cost when nothing is wrong | faults until a name | why not |
|---|---|---|---|
| Compare each rank's piece of the usual all-gather at its two ends | one more pass over all that is gathered | 2 | **It can name a healthy chip with one faulty chip.** See below |
| Always send every piece directly, and fingerprint it | that pass, and an all-to-all in place of each all-gather | 2 | Every job pays for a rare kind of fault |
| Send pieces directly only after a first damaged message | none | 3 | chosen |

Only the last was built; the costs of the others are counted, not measured.

The first option was our first plan. Gloo's all-gather is a ring, so a piece from A reaches C by way of B. If B damages
what it receives, the links "A to B" and "A to C" are both accused, and A looks guilty. If B is then drawn as A's relay, its next
fault names A. So damage inside a collective must accuse no link at all.

At 1 fault in 5,000 steps, the third comes 10,000 steps after the first, within the promise's 20,000. If faults come at random at that
rate, two more come in time with a chance of 91%, where an exact job needs one, at 98%.

## What it took

`replay/links.py` and `replay/messages.py` moved out of `exact/`, almost unchanged, and the judge did not change. The new code routes
pieces along `Relays.path` by ordinary calls and all-to-alls, so the peer verifies a relay's copying like any other work.

## A wrong guess

A link names a chip only if its relay was chosen after the earlier link was accused, and we recorded "chosen" as the end of the last finished step.
Under `continue`, a PyTorch job runs a failed step again within the same attempt, so the choice seemed to come before the accusation, and the
third fault named nobody. It is now never earlier than the newest accused link.

## What it assumes

That an all-to-all does not pass through a third rank. That is true of gloo. NCCL can route by way of another GPU of the sender's host;
that GPU's fault could then be held against another chip of the same host. We have not run it on NCCL.

## A verdict's step

A chip is named once. With a backlog that held two of its errors, the judge cited whichever case happened to be due first: a test saw step 4
in place of step 2. The ledger showed both cases closed by the same two hosts, 3 ms apart. The judge now takes due cases in the order of their steps.
