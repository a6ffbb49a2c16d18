# A save within a script's own accumulation was proved clean

**Found by** an independent review of real scripts. A loop on Accelerate saved between two micro-batches that it counted itself. The restart lacked that gradient, and had other bits.

**Cause.** The adapter ended the step for the save, though no optimizer had used its gradient.

**Fix.** While any rank holds such a gradient, a save is within a step, and gets no grade.

**Test.** `test_a_save_between_the_scripts_own_micro_batches_gets_no_grade`.

**Cost.** One look at the gradients, only for a save that follows no update.
