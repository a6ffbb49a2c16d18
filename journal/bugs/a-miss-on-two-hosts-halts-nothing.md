# A miss on two hosts halted nothing

**How it showed.** On two hosts, a sample differed from work that the exact self-check had passed. The job stopped, nobody could be named, and `resume` gave an earlier, corrupt checkpoint as `clean`.

**Found by** an independent review of halts and origins.

**Cause.** Only a conviction halted a run. But two different results that both passed the check show a hole in it, whichever is wrong.

**Fix.** An unresolved case halts the run too, if the tally confirms the trained result, and a replay that counts passed the check with another. Either all such replays have that result, or two hosts share it. The job notes the halt in its folder by the same rule.

We left out two shapes. If another host confirms the trained result and only one replay differs, training was right. If no two replays agree, the naming rules take the job to be not deterministic, and a halt would only add a step to mending it.

The entry is an ordinary `Halt`, so old ledgers open unchanged, and older nodes apply it. An older leader does not propose it. The job's note then makes `resume` refuse, as for lost evidence.

**Test.** `TestAMissHaltsTheRunEvenIfNobodyCanBeNamed`, and `test_a_miss_that_names_nobody_halts_the_run`.

**Cost.** On two hosts the run is also halted if the replay was the wrong one, or if the job is not deterministic, since nothing tells those apart. An operator must lift that.
