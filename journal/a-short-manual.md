# A manual of 20,000 words

## The problem

`docs/` had grown to 44,490 words. Each bug's fix had added a clause to the page about its feature, so a sentence often held a rule and three exceptions.
Restarts, retention, proofs and missed errors were each described on two to four pages: once for a plain loop, once for frameworks, once in the protocol, and once in the limits.

## What was considered

| option | outcome |
|---|---|
| Trim each sentence | Not tried again. Earlier trimming had made the riddles, since it kept every clause and dropped the words that joined them |
| Take the manual of c442906a, which has about 19,400 words | Its facts are those of other code. We took its division into pages, and some of its plainest sentences that still hold |
| Write each page anew, to a budget | Chosen |

Three new pages say once what several had said: checkpoints, proofs, and which faults are caught. The commands' `--help` already had most flags and exit codes, and `api.proto` every call, so their tables went.

A rare case keeps its place in the manual if a user must do something about it beforehand. One that ends in a refusal which says what to do moved to the journal.

## How we looked for lost facts

A script compared each old sentence with every paragraph of the new manual, the journal and the code's comments, by their rarer words. About 14,700 of the 33,800 words that it compared had no close match.
Reading those showed that many were reworded, that about 1,000 words of steps and limits had to come back, and that the rest were inner workings.
Those are now the sections that end in "in 0.4.0" in the entries of their designs. The match is only by words, so a rare exception may still have been lost; commit 9e0bf51e has the old pages.

The drills' keys went to [scenarios/](../scenarios/README.md), the spool and the wire to [proto/](../proto/README.md), and older runs to [earlier results](earlier-results.md).

A test now holds the limits, since nothing else had kept the manual from growing.
