# Blaming the right chip for a wrong sum

## The problem

A checksum shows that the sum is wrong, but not where. Every tempting way to find out that we wrote down
names an innocent chip in some case. These were found by thinking through faults, before any code.

| first idea | the innocent that it names |
|---|---|
| Witnesses fetch a hop's inputs from its *senders* and add them | A sender's buffer is damaged after it was sent. The hop added what it got correctly, and two witnesses agree against it |
| Vote on the copies of the sum, and name the minority | A relay damages the sum before passing it on, and the chips behind it are the minority |
| Under `continue`, let each chip update from its own copy | A chip that was fed a bad copy reaches another state, and is named for its update |
| Name as soon as two replays agree | Without the self-check, two chips that are wrong alike can be the first two to answer |

## What we do

- A hop keeps **what it received**, and answers only for the sum of that. The cost is an inbox of 7/8
  of the gradient in place of one reused piece, with and without the audit.
- A chip answers for its copy only if that fails the checksum, and some stretch of it differs from the
  majority's while its source's does not.
- After a spoiled exchange everyone takes one total before updating.
- A claim whose own checks did not fail is convicted only from a closed hearing, and only if no sound
  claim from another host backs it.
- Each tally also compares the lineage and the data assignment. Workers started with different seeds
  would otherwise take each other's right answers for wrong ones.

## Two tallies a step

The design had one, with the vote on the state riding in the next step's. Then a replica with a bad
update would already have sent a gradient from bad weights, and the state before the fault would be gone,
so there could be no rescue checkpoint. We pay a second short collective, and commit the update only
after it. Every committed state has therefore been voted on by all, which is also why one surviving
copy is enough after a crash.

## A source that is wrong too

The fuzzer excused any wrong copy in a step with a second fault in the sum. The documents excused only one that is wrong *just as* its source's.
Held to the documents, 4 of the first 80 jobs of `review/copies.py` left a chip unnamed: it and its source had damaged the same stretch differently.

| rule | of those 4, named | a faulty source that also spoils a value as it sends it |
|---|---|---|
| A chip answers for any *value* that is right in its source's copy (b1cd91b) | 3 | **The healthy receiver is convicted** |
| It answers only if the whole *stretch* is right there (kept) | 0 | Only the source is |

A source that has just been seen to damage its memory is the last chip whose word should convict another. A fingerprint of each stretch on arrival would
settle some of these, for one more pass over the gradient in every step; we did not build it. So this stays a limit, and a wider one than we had written.
The fuzzer now watches the copies themselves and excuses exactly that, and 160 such jobs pass.

## Since then

We trusted the network's checksums between a sender's buffer and a receiver's, and wrote that down as a limit. It named healthy chips.
[The link rule](telling-a-links-ends-apart.md) replaced the rule for copies, and both of these limits went with it.
