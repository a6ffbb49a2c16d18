# A second chip's miss was lifted with the first

**How it showed.** During one chip's halt, a second passed a wrong result. `status` spoke only of the first, so the operator trusted a checkpoint with the second's error.

**Found by** an independent review of the service.

**Cause.** No halt was recorded while one stood.

**Fix.** Each chip's miss is recorded, is shown in the reason, and changes the halt's id. A lift of the older id is refused.

**Test.** `TestALiftCoversOnlyTheMissesThatItsOperatorSaw`.

**Cost.** One entry for each such chip.
