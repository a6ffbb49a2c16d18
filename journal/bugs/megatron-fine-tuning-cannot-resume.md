# A Megatron-Core run that fine-tuned could resume from none of its checkpoints

**How it showed.** An independent tester of the frameworks found it. A script loaded a base of iteration 2 and counted from 0, as Megatron-LM's `--finetune` does. Its `iter_4` was certified as step 6 and recommended, but the restart was refused: "iter_4 is of step 6, but the framework goes on after step 4".

**Cause.** The adapter took its step from the `iteration` in whatever was loaded, and demanded that it be the manifest's. Nothing had kept the two counts equal.

**Fix.** A checkpoint's manifest gives the step, and `iteration` only if there is none. The comparison protected nothing: the files' digests and the state's fingerprint are still checked, and the script gets the `iteration` that it saved.

**Test.** `test_a_run_that_counts_from_0_after_loading_a_base_can_resume` in `tests/frameworks/test_megatron.py`.

**Cost.** None. The steps of such a run are still ahead of its iterations, which the guide now says.
