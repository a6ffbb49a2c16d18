# A Megatron job that was killed just after its first save did not restart by itself

**How it showed.** Rank 0 of the example was killed after `iter_2` was certified, and before it wrote `latest`. Every restart was refused, also with `REPLAYAUDIT_RESUME` set to that checkpoint, as the message advised.

**Found by** an independent tester of the clients.

**Cause.** Without `latest` the script calls no `load`. The audit cannot load for it, and may not let it begin again over a certified checkpoint.

**Tried.** The example looked for `iter_*/metadata.json` in place of `latest`. The tester's case then restarted. But a job that was killed once Megatron had written that file, and before the audit had its manifest, was refused twice: "to start again, the script must not load a checkpoint". That only moves the window, so it was undone.

**Fix.** The folder has a note from a run's first save until the script's next step or its end. A script that loads nothing while the note is there begins again, as it would without the audit. The earlier checkpoint is kept. Any other such script is still refused.

**Test.** `test_a_job_restarts_though_its_script_has_no_record_of_a_save` in tests/frameworks/test_megatron.py.

**Cost.** The steps up to the first save are trained again.
