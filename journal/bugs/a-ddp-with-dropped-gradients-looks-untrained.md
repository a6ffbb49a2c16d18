# A DDP whose gradients were dropped counted as not yet trained

**How it showed.** A critic joined in the generator's turn, and the marked function ended with `critic.zero_grad()`. A restart from that step had other bits, and `verify` withdrew the healthy run.

**Found by** an independent tester who attacked the fix for [a late second DDP](a-late-second-ddp-fails-its-proof.md), which caused it.

**Cause.** The audit went by gradients and rebuilt buckets, and such a first pass leaves neither. So the restart took the critic for a newcomer, and did not run its step again.

**Fix.** It asks DDP whether a backward pass has reached it.

**Test.** `test_a_ddp_has_trained_even_if_its_gradients_were_dropped` in `tests/torch/test_restarts.py`.

**Cost.** None.
