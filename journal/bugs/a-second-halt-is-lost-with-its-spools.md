# A second halt was lost with its spools

**How it showed.** A run had had a dispute or a lifted halt. Its job then found a miss, and the evidence was lost with the spools. `resume` and a restart took an earlier checkpoint as `clean`.

**Found by** us, while mending [the first halt's case](a-halt-is-lost-with-its-spools.md).

**Cause.** The job's note said only that the ledger needs at least one halt or dispute.

**Fix.** The note has the miss's step, as in `attempts/2.marks-1-at-45`. The service says how far its halts reach, in `halted_up_to`. If the note is later, `resume` gives nothing, a restart is refused, and heirs are in doubt. A job under a new service puts the same question to the former one.

At first a job noted only each attempt's first miss. A review then lost one that followed a lift, in a job that trained on. So the first miss after each lift that the job has heard of is noted too. Another review cut the job off before the lift, so each newly convicted chip's is as well.

We did not let the job add one to the count. The judge joins a second miss to a halt that stands, an agent may note the new count first, and a later dispute would make up the number.

**Test.** `TestAMissThatOnlyTheFolderKnowsIsNotAnsweredByAnEarlierHalt`, `test_a_halt_after_a_dispute_outlasts_its_spools` and `test_a_miss_after_a_lift_is_noted`.

**Cost.** Two new fields in answers. Older nodes and commands go by the count, as before. A lost miss among the steps of another halt counted as answered once that one was lifted. [Silence is no longer a pass](../silence-is-not-a-pass.md), and the range is no longer compared.
