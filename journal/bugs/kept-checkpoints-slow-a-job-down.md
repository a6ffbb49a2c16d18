# A job that kept its checkpoints got slower with each one

**How it showed.** A full run on 0d4fbddd failed *leader-dies-heir-stalls* with "the job did not finish", and no other finding.

**Found by** CI. Pytest had deleted the record before anyone read it, so the cause of that very failure is inferred. Two drills on four cores, which is their share in CI, both ended the same way: neither was stuck, and they were near step 585 of 600 at the limit of 200 s.

**Cause.** After each save, rank 0 read every checkpoint's manifest to see which to delete, while the other ranks waited. This scenario saves 300 and may keep 1,000, so there was never one to delete. By about step 430, `prune` had 161 of the 293 samples of the training threads in rank 0's process.

We first suspected the changes since bf99e795: the pacing of reports, the lists of chips and the ledger's permit. But that release spends as much in its workers, and its retention is the same.

**Fix.** Retention reads no manifest until there are more checkpoints than it must keep. The scenario is unchanged. A failed drill's test now prints the drill's last lines, so that CI's log has them.

| two cores for each drill, on a crowded machine | the job ends at | the workers' processor time |
|---|---|---|
| bf99e795, one run | 158 s | 121 s |
| before the fix, two runs that shared four cores | not by 200 s | 122 s, 122 s |
| after it, three runs | 90 s, 84 s, 90 s | 78 s, 74 s, 77 s |

The machine's other load varied, so the first column does not show whether bf99e795 was faster than the code before the fix.

**Test.** `test_no_manifest_is_read_until_there_are_more_checkpoints_than_to_keep` in `tests/library/test_retention.py`.

**Cost.** None. A folder that has more than `checkpoint_keep` checkpoints still has all its manifests read at each save.
