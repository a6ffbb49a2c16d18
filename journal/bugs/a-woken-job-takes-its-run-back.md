# A job that woke after its successor took the run back

**Found by** an independent review of the core, under faults.

**How it showed.** A job hung in a save, and was submitted again on other hosts. The successor finished. Then the first woke, trained on, and its retention deleted the successor's clean checkpoints. Its later attempts also counted as the work of the successor's chips.

**Cause.** Nothing told a running job that a later start had gone on with its training.

**Fix.** Before a job begins an attempt, has a framework save, reads a save back or reports one, rank 0 reads the folder's note of the newest launch that has done a step. So does an exact job that rejoins. If a later one goes on with the same training, all ranks stop with `SupersededError`. A second job that began from step 0 stops nobody: its checkpoints are kept, and `status` warns. Nor does a start that trains nothing, as for an export: our first fix let that stop a healthy job. The judge also knows each certificate's launch, and takes attempts that mingle as unheard.

**Test.** `test_a_job_that_wakes_after_its_successor_stops_before_it_reports_or_prunes`.

**Cost.** One small read and one message among the ranks at each of those points. Of two jobs that go on with one training at once, the older stops.

**Left open then.** A framework that hung in the middle of a save finishes that write when it wakes. [That has a fix of its own](a-woken-framework-overwrites-its-successor.md).
