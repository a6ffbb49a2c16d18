# A halt hid behind another name or a later attempt

**How it showed.** In each case below, `resume` gave as `clean` a checkpoint that a halt or an operator had ruled out.

**Found by** independent reviews of halts and of restores.

| when | cause | fix |
|---|---|---|
| A run was halted under its second name, and went on under a third from a checkpoint of the first | Only the name that wrote a checkpoint was asked | The own halts of every proved later name count. Inherited marks do not, or a circle would keep itself in doubt |
| A renamed origin's halt was lost, with the spools or in a restore | Notes counted only if the label was still the origin's | They are held against the run that the folder is now |
| A miss was convicted only by the next job, and its spools were lost | Only a case of the present attempt left a note | A reopened one does too. If it is of a former name, the note is the present run's, and has only a count |
| A lost halt was followed by another attempt, from which an heir began | Only the newest note counted | All of that training and service count |
| An operator chose again while no agent ran, and a restore lost that | Only agents noted the count | `lift-halt` does too |
| An operator repeated a lift after a restore had lost its halt | That made up the count | [The job's note has the miss's step](a-second-halt-is-lost-with-its-spools.md) |

**Test.** cmd/replayaudit/halted_origins_test.go from `TestAHaltOutlastsAFurtherMove` on, `TestALaterAttemptHidesNoMissOfItsTraining`, and the last two of tests/exact/test_changing_service.py.

**Cost.** A node reads one more small file for each miss that an origin's folder notes.

**Since.** Asked by a former name, the service ignored a halt under a later one. [Moves are now recorded first](../a-move-is-recorded-first.md), which mends that.
