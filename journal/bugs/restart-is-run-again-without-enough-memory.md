# A restart's second run went on without enough memory

**How it showed.** A DDP job's first step after a restart is run twice, and the second run counts. A script caught an `OutOfMemoryError` in that run alone, and took a smaller batch. If the sample then had enough memory, the job stopped with a healthy chip as its suspect. If not, it trained on with other bits.

**Cause.** [A step that is redone after a fault](step-is-redone-without-enough-memory.md) was checked for a lack of memory, but this run was not.

**Fix.** The job gets a `SetupError` before the update. A restart with enough memory then has the same bits.

**Test.** `test_a_restart_does_not_go_on_by_the_scripts_way_round_a_lack_of_memory` in `tests/torch/test_no_trace.py`.

**Cost.** That stop.

**Later.** A report-only job may not stop. It made a trial first, and kept its first run if that was short of memory. An independent review made only the run after the trial short. The first was gone by then, and the job trained on by the script's way round.
Now there is no trial. The job holds its first run's results until the second has ended well, and otherwise goes back to them. That takes no more memory than the trial did. `test_nor_does_a_report_only_one_whichever_rerun_is_short` shows it.
