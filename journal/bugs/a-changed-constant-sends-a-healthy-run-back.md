# A changed constant sent a healthy run back

**How it showed.** A cap mattered only to some batches. The loop scheduled it through `functools.partial`, or someone edited it in the script while the job trained. Idle spares then reported that a healthy chip had erred, and the job went back.

**Found by** an independent review of recovery.

**Cause.** Nothing logged a partial's bound numbers. And the set-up was compared only if the control failed too, though a control has other data, which may not reach the code that differs.

**Fix.** A variable's entry in the log has the constants that a partial or a function's defaults carry. A module's own partial with numbers counts as not logged. The set-up is compared before any difference counts. In the log it now has a digest of each of the script's imported modules, taken from the code in memory, since a file may change after its import.

Putting each operator's plain arguments into the step's path would cover more, but costs the job time in every call.

**Test.** `test_a_step_that_reads_what_the_log_lacks_is_not_called_wrong`, `test_a_step_is_not_called_wrong_once_a_module_of_the_script_has_been_edited`.

**Cost.** Once the script is edited, a real error in an earlier start is not confirmed. Its step stays in doubt. Matches still count.

**A second review** found that the digests lacked functions' defaults. They have them now.
