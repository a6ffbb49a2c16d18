# `supervise --verify` passed a corrupt final model

**How it showed.** With TorchTitan's weights-only last save, step 8 was proved, an error in step 11 of 12 was not seen, and it exited with 0. Found by an independent review of the operator's tools.

**Cause.** Only checkpoints with a step log counted as later ones.

**Fix.** If the run's last reported step is later, and a save of that step lies beside the others, the command fails. With no such save it says which steps are unproved.

**Test.** `TestVerifyFailsIfTheRunEndsOnASaveWithoutAGrade`.

**Cost.** TorchTitan needs `last_save_model_only` off for that command to succeed. A model that a script saves under another name gets only the message.
