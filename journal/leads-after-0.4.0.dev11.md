# Leads after 0.4.0.dev11

The known issues have the open bugs that a test shows. These have no test yet. [The earlier leads](leads-after-0.4.0.dev10.md) stand too, where no fix names them.

## Seen, and not explained

- At 16,384 ranks [one block's log lacked a step](what-the-briefs-run-loses.md#16384-ranks), so the look back failed. The benchmark should keep the ranks' logs and `status` when that happens.
- In one run of `make lost-ranks`, two cases with a frozen rank left evidence in the spools: `step log-2` and `inquest-0`. In a third case the check had taken an empty temporary file for a record, which may be the cause of these too. Both then passed once.
- With every check, `Trainer` was slower than 11fc7396 in [five pairs of six](the-hosts-python-again.md).

## May give a wrong answer

- A rank whose disk fills after its shard can leave a certified checkpoint without its step log, which then cannot be proved.
- Lightning's `best_model_path` may be pruned while a way back needs it, as `Trainer`'s was.
- A host that idle replays proved wrong may rejoin a job undoubted. `deliver` ignores such open leads.
- A report-only job ignores its supervisor's offer.

## May stop a healthy run, or cost

- No save waits for the replay log. On slow storage a kill can lose the steps just before a certified checkpoint, and no look back passes that gap.
- `supervise` shifts the ranks behind a host that it replaces. A look back then needs replayers for each rank that the chip has had.
- If that changes a CPU worker's local rank, its earlier starts "do not list the chip", and a proof must take the look back's place. An independent review showed that twice.
- The audit brings a full garbage collection of 370 ms about every 75 steps. Among thousands of ranks, some rank would have one in every step. The benchmark of many ranks freezes the collector, so it does not show that.
