# A second Lightning restart began its epoch again

**How it showed.** A job restarted from a save of an epoch's last batch, and later from one within an epoch. It then began that epoch again, in silence, or was refused if the run had drawn the next batch. 0.4.0.dev5 does the same.

**Found by** an independent review of the fixes.

**Cause.** At the first restart Lightning ends the saved epoch, and then begins the next as if it were that one, without counting it. Its counts of ready and started epochs stay one short, so later saves look like an epoch's end.

**Fix.** The adapter counts that epoch, unless the job is report-only.

**Other options.** Mending the counts as a checkpoint is loaded would also reach those that an earlier release saved after such a restart. But a proof of that release's second restart must begin the epoch again, as the run did. They are left as they are.

**Test.** `test_a_second_restart_after_a_last_batchs_save_finds_its_place`.

**Cost.** None.
