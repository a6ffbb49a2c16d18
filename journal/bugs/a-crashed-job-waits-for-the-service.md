# A crashed job could not restart without the service

**How it showed.** A trial at scale stopped the service's majority, and then a job. Its restart was refused, though the documents say that training never waits for the service.

**Cause.** Only the service chose a checkpoint.

**Fix.** Without a current answer, a job goes on where an unbroken one would be. The folder notes the checkpoint that the last job loaded or saved. It is not taken if a claim is open, if the folder or even a stale answer has a mark on it, if it is below `accept`, or if `supervise` has offered another. A stop by the audit, a tainted save and a refusal by the service each delete the note: another run's naming stops a job, and leaves no other trace here. A named checkpoint passes likewise if it is clean, or led to that one.

A doubt that only the service knows, and that came after the crash, is not seen. It reaches the new checkpoints by their lineage.

**Test.** `tests/torch/test_outage.py`, and `test_a_stale_answer_is_not_taken`.

**Cost.** One small file for each start and each framework's save. The restart still waits 30 s first. A run needs one start under this release before it has the note.

**Since.** An independent review of this fix restarted, in an outage, a run whose origin `verify` had refuted. The origins' folders are now read too, and a mark that the service shows to a named start deletes the note (`test_an_heir_waits_for_the_service_if_its_origins_folder_has_a_mark`).
