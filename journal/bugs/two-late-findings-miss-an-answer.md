# Two late findings missed an answer

**How it showed.** A checkpoint whose origin was disputed could be offered once, if both were recorded while the question was being answered. And the note of a case that was reopened after its folder's move counted for nothing, until the case file reached the service.

**Found by** an independent review, by reading. We then showed both in tests.

**Cause.** Marks on origins are worked out before the answer, and a newer origin had none. Notes about a former run's attempts count as vetted, whenever they were written.

**Fix.** An answer leaves out all that was recorded after an origin that it has not looked at. That came after the question did. A reopened case's note says so in its name, and is never taken as vetted.

The same review feared that copies are pruned without a note after a change of service. `Prune` now deletes only those that the present service has graded, and notes each that is usable.

**Test.** `TestACheckpointIsNotOfferedBeforeItsOriginHasBeenLookedAt`, `TestTheNoteOfACaseThatIsReopenedAfterAMoveCounts` and `test_a_case_that_is_reopened_after_a_move_leaves_notes_that_count`.

**Cost.** None.
