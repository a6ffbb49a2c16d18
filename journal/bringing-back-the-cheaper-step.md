# Bringing back the cheaper step: what 0.4.0.dev8 gained, and how it was checked

**The problem.** c442906a had a cheaper step and looking back, but lacked every fix since its base. One whole merge had 66 conflicting files, and would have dropped the fixes of four rewritten ones.

**The way.** The modules were moved first, by a script, on both sides. The step and the tree then merged with 17 conflicting files, and the fixes of the one file that they split were carried over by hand.
The replay log, the replayers and the budget followed in small pieces.

| time added to a Llama | 0.4.0.dev7 | 0.4.0.dev8 |
|---|---|---|
| Width 4,096 | 16.6% | 6.3% |
| Three small eager jobs | 14 to 40% | 6 to 10% |

[The results](../docs/results.md#time-added) have the method, and the runs whose medians these are. The limits of 5% and 8% are still missed, by all but the experts and the rank of 256.

## What it cost

- Between samples, small errors in sums are [no longer seen](sums-without-twins.md), and a wrong summand makes its whole group suspects.
- After 1,000 steps, a job over [its budget](a-budget-for-the-checks.md) has checksums in only about two thirds of its steps.
- On two ranks the replay log adds 23% to peak memory. Its rule counts only time.
- Looking back can clear two kinds of error in work that it does not replay. [Each clearance says so](what-a-clearance-claims.md), and both are known issues. To keep the doubt for them would end every look back of a sharded job, or of one that evaluates.

## What the whole suite found after the merge

The ordinary tests had 16 failures of 5,018, and the adversarial ones 12 of 601. These were the product's:

| failure | cause |
|---|---|
| A wrong step was applied under tensor parallelism | [A failed checksum was excused beside NumPy's memory](bugs/a-failed-checksum-beside-numpy-is-excused.md). Only the drills saw it |
| Two `resume` commands differed, once | [A proved copy was passed over](bugs/a-proved-copy-is-passed-over.md) |
| A rescue was tainted after a chip was named for wrong fingerprints | The small state's fingerprints were taken once, and compared with those that a named chip takes twice. Now both are taken twice |
| A drill kept its lone suspect | It looked for the case in the rescue's attempt, and not in the alarm's |
| An empty sum crashed a job | Two changes that merged without a conflict |

After the last fix, `make check-promises` with seed 7321 ran 67 jobs with 63 node faults and 19 look backs. None of its 25,148 answers broke a promise.

## Leads

- Native code that reads a file by itself may get a right step called wrong.
- A model that was exported before a naming has no mark, and a sound one can keep its mark after a look back.
- In TorchTitan and Lightning a wrong step stays in doubt and is done again, but is never confirmed.
- With the log on the hosts' own disks, a job that ends during a look back makes the spares wait about 270 s.
- A logged step costs an 80-layer model 32 ms of the host, which the log's forecast leaves out.
