# A restart trained a layer that the loop had frozen

**Found by** an independent review of checkpoints. The restart had other bits, in silence.

**Cause.** A checkpoint listed only the weights that had been unfrozen, and had the modes only then.

**Fix.** `Flags` saves each change of either that the loop has made, in both directions. At first it also saved what was frozen before the loop, and an evaluation's mode at the plan's end; an independent review showed that both overruled a later stage's script. The same mistake, reversed, had a script's next phase lose what it had set since the last checkpoint; that now stands. The step log says which flags a restart took, and a verifier takes the same: without that, a review had a healthy second phase withdrawn. A turn that was left is saved with the modes that it began with, as scripts call `eval` before `finish`.

**Test.** `tests/torch/test_changing_models.py`, with drawn changes in every step.

**Cost.** Two lists of flags in each step, and a key in the layout that earlier releases ignore.
