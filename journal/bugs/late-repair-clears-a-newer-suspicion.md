# A late repair cleared a newer suspicion

**How it showed.** A request that listed only a verdict was recorded after a new suspicion of that chip, and `check` passed.

**Found by** an independent review of the service.

**Cause.** The rule for the repairs of 0.3, which list no suspicions, applied to all.

**Fix.** New entries say that they answer only what they list, and a chip's suspicions from before a listed verdict. Our first fix left those out too, which broke callers that list only verdicts.

**Test.** `TestARepairAnswersOnlyTheSuspicionsThatItLists`.

**Cost.** One field.
