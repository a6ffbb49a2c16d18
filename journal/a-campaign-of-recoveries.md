# Drawn faults under `supervise`

**The problem.** Recovery had met only mock replayers and a few faults that we had chosen. `make recovery-campaign` draws them: an operator, a bit and a step, and a later step from which the same chip gets every product wrong.
