# A save into the project's folder moved the run away

**Found by** an independent review of the adapters, with `save_state(OUT)`. Each save moved the run's key, spools and ledger aside.

**Cause.** Nothing asked what else lies in a checkpoint's folder.

**Fix.** Under every framework, a save is refused if it would hold the audit's folder, its spool, the working directory or a good checkpoint. Nothing is moved.

**Test.** `test_a_save_into_the_folder_that_holds_the_audits_is_refused`.

**Cost.** The refusal comes at the first save, since only that shows the place.
