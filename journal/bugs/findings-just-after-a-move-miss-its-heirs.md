# What was found just after a move missed the run's heirs

**How it showed.** A run was moved or renamed, and halted a few steps later. `resume` gave a corrupt checkpoint of its heir as `clean`, and a new heir was let in. And a doubt that a moved run noted only in its folder reached no earlier heir.

**Found by** an independent review of halts and origins.

| cause | fix |
|---|---|
| A job told whose folder it had only with a heartbeat or a checkpoint, and had stopped before either | In a folder that was another run, it reports before its first step |
| An older job, or one that only decides a reopened case, never tells | A node asks each halted run's folder whether it has been the origin's |
| A new heir asked only about the name that wrote the checkpoint | A standing halt of the folder's present name refuses it too |
| Notes were looked for only at the origin's old path | Nodes and `resume` also read them where its successors are. A proof there ends the doubt |

**Test.** cmd/replayaudit/halted_origins_test.go, and `test_a_halt_just_after_a_move_reaches_the_runs_that_began_before_it`.

**Cost.** One more report at each start of a moved run. For an origin whose folder is gone, a node looks at each halted run's folder for each answer.

**Since.** The second rule failed under TLS, and on a node that sees no folders. [Moves are now recorded first](../a-move-is-recorded-first.md), and it is deleted.
