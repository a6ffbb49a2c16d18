# `verify` took its own start, or its own error, for a fault of the run

**How it showed.** A job with state that no checkpoint holds was withdrawn by a proof from a clean copy. So was a healthy run whose verifier erred once. After a copy that was known to be inexact, a real fault was only refused. Found by an independent review of PyTorch loops.

**Cause.** Any difference was a dissent, and the command had one try.

**Fix.** A difference still withdraws at once. Unless it points at one host, the job asks the command for another start: the copy before, or the run's restart on the way. A success gives the checkpoints back, and a retry never withdraws proved steps. A start that is known to be inexact still refuses, but is passed over, so an exact one decides. Before a verifier dissents from a claim it runs the step three more times, and refuses if those runs differ from each other, or match the log.

**Test.** `tests/torch/test_verify_retries.py`, and `test_nothing_on_the_verifiers_side_is_held_against_a_sound_run`.

**Cost.** A wrong sum costs a second proof. A proof's step has one more tally. A proof's folder may have a file `retry`, and its `order` names with `!`. A verifier that no command started gets no retry.

## Rejected

Excusing a difference that every rank has. One chip's error reaches all ranks through a sum, and in a trial such a rule hid 6 of 9 injected faults.
