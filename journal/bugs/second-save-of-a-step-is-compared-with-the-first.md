# A step's second checkpoint was compared with its first

**How it showed.** A healthy Lightning job saved after a step, and again after the validation that followed it. The second checkpoint was `tainted`. Where it was not, its proof failed, and withdrew the run's checkpoints.

**Cause.** The validation draws a random number, so the two differ. Ranks posted what they expected under one key for each step, and so one could fetch another's first list. And a verifier compared its target with whichever save of that step came first.

**Fix.** The saves of a step are numbered. The number is in the key and in the manifest, and a verifier does not dissent before it has come to that save.

**Test.** `test_the_second_checkpoint_of_a_step_is_compared_with_the_second_save` in `tests/frameworks/test_lightning.py`.

**Cost.** A framework's manifest has a new field, `nth`. A second checkpoint that an older release wrote is still compared with the first save.
