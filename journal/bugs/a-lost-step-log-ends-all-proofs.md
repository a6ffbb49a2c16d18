# One rank's lost step log ended all later proofs

**How it showed.** With one file in `trails` deleted or cut off, `verify` refused every later checkpoint. It was a known limit.

**Cause.** Each rank followed only its own logs back to the proof's start.

**Fix.** A peer's log of the same checkpoint tells the steps, and the rank's other logs of that attempt tell its chip and set-up. The rank takes those steps without a comparison. Its later steps and the target's state are compared as ever, so `clean` means what it did. A difference in the gap, or in the step after it, withdraws from the gap's first step. It makes no suspect, since the rank without a log may have caused it.

**Test.** The first three in `tests/torch/test_proofs_across_gaps.py`.

**Cost.** One more field in a verifier's tally.

**What is left.** It still refuses if the log is the target's own, if every rank's is lost, or if the rank has no other of that attempt. In the last case the logs cannot show that the verifier is on another host. The second was not attempted.
