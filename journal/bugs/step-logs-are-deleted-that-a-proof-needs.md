# Step logs were deleted that a proof needed

**Found by** an independent review of checkpoints. After 25,000 steps, the logs behind three clean copies were deleted. A run whose folder then moved could never be proved again. A healthy job with state that no checkpoint holds, like dynamic RoPE's, was withdrawn for good.

**Cause.** Any finished copy was taken for a place at which later proofs can begin. It may be unknown to the service, lack some state, or be lost.

**Fix.** Logs are packed, and never deleted. Counting only the copies at which a proof has begun would mend the second case, but not a move, a restored ledger or a loss.

**Test.** `test_a_proof_can_begin_at_step_0_however_many_clean_copies_there_are`.

**Cost.** A run under `verify --follow` keeps what an unproved one always did: [by calculation](../old-step-logs.md), 104 GB in 2,755 files after 40 days on 4,096 ranks.
