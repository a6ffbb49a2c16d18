# Faults from before its repair got a healthy chip named

**How it showed.** A chip damaged two messages in one run, was named in another, and was repaired. When the first run went on, one fault of another chip counted as its third, and it was named. A case that a crash had left open named a repaired chip in the same way.

**Found by** an independent tester of the core.

**Cause.** A run's accused links outlast a repair, and its judge knew only the repairs of that run's own verdicts.

**Fix.** When a starting job learns of a repair, it forgets that chip's links. It may get no answer, so the judge also names no chip for a step that had a case in the ledger before the chip's repair, whichever run named it.

**Test.** `test_messages_from_before_a_repair_do_not_count_against_a_chip` and the one after it in `tests/exact/test_named_chips.py`.

**Cost.** A run's folder has a new file, `repairs`. A job that reopens such a case still stops once, and its next start goes on.
