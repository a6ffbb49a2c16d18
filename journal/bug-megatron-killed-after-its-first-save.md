# Open: a Megatron job that is killed just after its first save does not restart by itself

**How it showed.** Rank 0 of the example was killed after `iter_2` was certified, and before it wrote `latest`. Every restart was refused, also with `REPLAYAUDIT_RESUME` set to that checkpoint, as the message advised.

**Found by** an independent tester of the clients.

**Cause.** Without `latest` the script calls no `load`. The audit cannot load for it, and may not let it begin again over a certified checkpoint.

**Tried.** The example looked for `iter_*/metadata.json` in place of `latest`. The tester's case then restarted. But a job that was killed once Megatron had written that file, and before the audit had its manifest, was refused twice: "to start again, the script must not load a checkpoint". That only moves the window, so it was undone.

**Mended.** The refusal now gives the ways that work: write the script's own record by hand, or start again with `from-scratch`.

**Test.** `test_a_job_restarts_though_its_script_has_no_record_of_a_save` in tests/frameworks/test_megatron.py is expected to fail. It also checks the advice.

**Cost.** None.
