# `verify` withdrew a healthy run whose script is not seeded

**How it showed.** An independent check of the promises listed it. The state at step 0 differed, all checkpoints were withdrawn, and no proof could give them back.

**Cause.** The verifier dissented with a result that it could not repeat itself.

**Fix.** After such a difference the command starts the script once more. It dissents if it builds the same state again, and otherwise refuses. Comparing seeds would not do: `Trainer` sets one after an unseeded script has made its model.

**Test.** `test_a_script_that_does_not_repeat_its_first_weights_withdraws_nothing`.

**Cost.** A real fault at start-up is withdrawn one start later. A verifier that no command started dissents at once, as before.
