# A hidden write got a healthy chip named

**How it showed.** A file changed between a forward pass and its recomputation, or the script wrote one bit of a buffer through a pointer. The host's chip was named.

**Cause.** Replays of the micro-batch had other inputs. For damage at rest, witnesses only hashed the accused's own spare copy, which is one comparison.

**Fix.** The first needs equal operands now. For the second, replicas on two other hosts vote with their own copies of the tensor. A shard or a buffer has none, and makes a suspect.

**Test.** `test_a_hidden_write_stops_the_job_and_names_nobody` in `tests/torch/test_differences.py`.

**Cost.** Failing memory under FSDP2 is never named, and nor is a first one-off outside products. `supervise` still leaves the suspect out.

**Still open.** A write of one bit to replicated state, through a pointer from before the audit began, still names the chip: the replicas rightly vote against its value.
Such a write leaves the very bytes and flags that failing memory does, so no rule can tell them apart. [We tried several](../one-call-at-a-time.md#a-change-at-rest-the-chip-or-the-script).
To name neither would break the promise to name a faulty chip, for a fault that is far more common than such a script.
`test_nor_does_a_hidden_write_of_one_bit_to_a_replicated_weight` is a strict expected failure.

**Closed** by [Name only what replays prove](../name-only-what-replays-prove.md). No change at rest names a chip any more.
