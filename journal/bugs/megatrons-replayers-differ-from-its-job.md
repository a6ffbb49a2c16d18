# Megatron's replayers differ from its job

**Found by** an independent review of large layouts.

**How it showed.** With `overlap_grad_reduce`, the first step of each start never matched, so all after it stayed in doubt. And a script that read `iteration` from a load without asking for it lost every replayer to a `KeyError`.

**Cause.** Megatron sums its buckets at the end of a process's first batch, and during the backward pass after that. A replayer had used up its first batch. Its stand-in for a load gave only what was asked for.

**Fix.** The log says which step was a process's first, and the replayer sets Megatron's flag by that. A load also gives the checkpoint's common state, with `iteration` at 0.

**Tests.** `test_megatron_is_replayed_with_overlapped_sums_and_unasked_common_state`.

**Cost.** None. First steps that the last release logged still do not match.
