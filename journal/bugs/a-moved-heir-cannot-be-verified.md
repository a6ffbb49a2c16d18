# A moved run that began from another's copy could not be verified

**How it showed.** A PyTorch loop began from another run's clean copy. Its folder was moved, and it trained on. `verify` then said that the step log of the other run's checkpoint was missing, so the run got no clean checkpoint again.

**Found by** an independent review of moved runs.

**Cause.** After a move a run is its former self's heir, and the service lists none of its earlier copies. So a proof walks back to the run's start. It looked for a copy to begin at only among the newest origins, and that was now the former self.

**Fix.** If an origin is the run itself, the verifier also looks at the origins of the attempts before that one. `Origin.earlier` would not do, since it is set only if the service may not have heard of that origin.

**Test.** `test_the_heir_of_a_clean_copy_can_be_proved_after_its_folder_was_moved`, with two moves.

**Cost.** The first proof after a move repeats the whole run, and needs the other run's copy. If that has been deleted, `verify` still refuses.

**Still open.** A later review copied the folder instead, and got the same refusal, as 0.4.0.dev5 gives. No fix was tried. `test_the_heir_of_a_clean_copy_can_be_proved_in_a_copy_of_its_folder` is an expected failure.
