# A Lightning restart that augments its rows is refused

**How it showed.** Rows drew from PyTorch's generator without workers. A restart within an epoch was refused for a wrong position, if a validation was due at the save or the stream had no length.

**Found by** an independent review of the fixes of restarts.

**Cause.** Lightning skips a validation that follows a save in a batch's own hook, and so skips what its rows draw. If they draw nothing, the restart has an unbroken job's bits.
A stream with no length is read one batch ahead. So the run drew the next batch before the step that the checkpoint follows, and no saved random state gives it again.

**Fix.** None. It is open, and no fix was tried. Making up the validation would run the script's hooks and saves at every such restart, and change the bits of old restarts that proofs must repeat. The stream needs the random state of each fetch, in every step.

**Test.** `test_a_restart_whose_rows_draw_is_not_refused`, an expected failure.

**Cost.** None.
