# A hidden write got a healthy chip named

**How it showed.** A file changed between a forward pass and its recomputation, or the script wrote one bit of a buffer through a pointer. The host's chip was named.

**Cause.** Replays of the micro-batch had other inputs. For damage at rest, witnesses only hashed the accused's own spare copy, which is one comparison.

**Fix.** The first needs equal operands now. For the second, replicas on two other hosts vote with their own copies of the tensor. A shard or a buffer has none, and makes a suspect.

**Test.** `test_a_hidden_write_stops_the_job_and_names_nobody` in `tests/torch/test_differences.py`.

**Cost.** Failing memory under FSDP2 is never named, and nor is a first one-off outside products. `supervise` still leaves the suspect out.
