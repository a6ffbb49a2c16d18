# TorchTitan deleted certified checkpoints that it took for abandoned

**How it showed.** A kill in mid-save left `step-6` unfinished. The restart queued it for deletion, wrote `step-6` anew, and the slow deletion then removed the certified one. And if a checkpoint's `.metadata` could not be seen for a moment, it was deleted though it was the only good one.

**Cause.** The adapter guarded `keep_latest_k`'s exemption. Folders that look unfinished bypass that, and a thread deletes them later, by name.

**Fix.** The adapter guards the queue that all deletions go through. A folder of a step that the job has yet to reach is deleted at once.

**Test.** `test_what_titan_takes_for_abandoned_is_deleted_only_if_it_is` in `tests/frameworks/test_titan.py`.

**Cost.** The first save after a restart waits for that deletion.
