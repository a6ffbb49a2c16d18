# `verify` passes over a copy that a restart needs

**How it showed.** A healthy DeepSpeed job validated with persistent workers, drew on rank 0 after each save, and read its shard again after a restart. It stayed withdrawn, with both chips as suspects. 0.4.0.dev5 proved it.

**Found by** an independent review of the fixes of `verify`.

**Cause.** It is a regression of [this fix](bug-a-position-that-moves-after-a-save-is-proved.md). By reading, the resumed verifier draws one more seed than the run did, so no proof may begin at its copy.

**Fix.** None. We kept the other fix, since a wrong `clean` is worse. One could accept a copy if the run's and the verifier's draws differ equally on all ranks; that was not tried.

**Test.** None yet.

**Cost.** None.
