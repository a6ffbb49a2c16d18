# A flip in the audit's copy of the state gave a corrupt `clean` checkpoint

**How it showed.** With `on_error=repair`, one bit flipped in a state that the audit had set aside: while a restart reopened a case, or between the vote on a repaired step and the loss of a worker. The job went on, and its checkpoints were `clean` and corrupt.

**Found by** an independent tester of the core.

**Cause.** Both places wrote the copy back and called `adopt`, which takes whatever is in memory. The first dropped the fingerprint. The second left it to the next tally, but a rejoin before that handed the state to every rank.

**Fix.** After it is written back, the state must have its old fingerprint, or the digest that was voted. Otherwise that rank leaves the group, and the rejoin brings it a good copy.

**Test.** `test_a_flip_while_a_case_is_reopened_is_not_trained_on` and the one after it in `tests/exact/test_restarts.py`.

**Cost.** One more digest of the state in a step that has an inquest. Such a flip costs a rejoin, and names nobody.
