# A manual for a newcomer

**The problem.** Each fixed bug had added a sentence to the guides, until they had 20,500 words. An independent review found that much of it was
`if` statements put into English. The tutorial also taught the unsafe way to recover: it accepted a doubtful checkpoint, "since we know that it is sound".

| option | outcome |
|---|---|
| Shorten each sentence, and keep every case | Not done. The hardest sentences were already the most compressed |
| Move whole pages out of `docs/` | Not done. A reader would still face them |
| Say each rule once, and leave its special cases to the place where a user meets them | **Kept.** The guides have about 9,200 words |

Much of the length was repetition. Checkpoints and proofs were each described twice, for a loop of one's own and for a framework. What is missed was listed in
the screen's page and again in the limits, and what is refused in three places. Each of those is now one page or one table.

| what left the guides | where it is |
|---|---|
| The exact conditions of a refusal | Its `SetupError`, which says what to change |
| What one job's checks do not see | Its certificates, and `replayaudit status` |
| What `Audit` saves, what a rerun can undo, and each adapter's special cases | Docstrings, from which the Python reference is generated |
| A product's tolerance, how sums are checked, and how an inquest decides | The docstrings of the modules that do it |
| Options and exit codes | Each command's `--help` |
| The map of the code | `CONTRIBUTING.md` |

**The cost.** A user with an unusual script now learns of some refusals by running it, and not by reading. The tutorial runs five jobs in place of three.
Its test also compares the recovered weights with a fault-free run's, which no walkthrough did before, so the walkthroughs' tests start two more jobs.
