# A misprint in a traced call withdraws sound checkpoints

**Symptom.** The drill `sampled-update-and-misprints` lost its checkpoints of steps 3 and 6, though no value was wrong. It began to fail when samples gained more hashes, which moved the drawn fault.

**Cause.** A second hash showed that only fingerprints differed, and the inquest then stopped counting the case as a sample's find. But a call that the trace had already examined kept that mark on its claims. So everything since the last passed sample was withdrawn. The chip's misprints had made witnesses abstain in steps 2 and 3, so that was step 1.

**Fix.** `CallInquest.note_right_values` takes the mark from every claim of the inquest. Evidence that is kept for a later job still has it, since that job cannot repeat the second hash.

**Test.** That drill, unchanged. It failed in five runs of five before.
