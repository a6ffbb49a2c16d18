# Two chips that damage messages among four hosts are seldom named (open)

**How it showed.** Two of four hosts each have a chip that damages what it sends. However many faults follow, both stay suspects. Each fault is caught in its step. With random faults, one of them was named in 9% of simulated jobs; at 17ca23d it was 71%.

**Cause.** Naming takes links to three hosts that are less often accused than the chip. Here one of the three is the other faulty chip, so only two links count.

**Why it stays open.** Naming on two links [named healthy chips](../telling-a-links-ends-apart.md#two-faulty-chips). Counting the link between the two would name them once five of the six pairs of hosts are accused,
which a faulty network reaches in nearly every such job, on its way to all six. So the job needs a fifth host, or one of the two replaced.

**Test.** `test_two_bad_senders_among_four_hosts_are_named` in `tests/exact/test_links.py` is an expected failure.
