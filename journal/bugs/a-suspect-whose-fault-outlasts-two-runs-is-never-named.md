# A suspect whose fault outlasted two runs of a call was never named

**How it showed.** A chip got every `tanh` of one forward pass wrong, and was right again when that was recomputed. It became a suspect, and at the same fault a suspect again.

**Cause.** A suspect runs each call twice, one run straight after the other. Both were wrong alike, so no call was captured.

**Fix.** A suspect also remembers each call's result by a hash of its inputs. If the job makes that call again and gets another result, both results go to witnesses.

**Test.** `test_a_one_off_there_makes_a_suspect_that_is_named_at_its_next_fault` in `tests/torch/test_nondeterministic_backward.py`.

**Cost.** On a suspect, one more hash of each call's inputs and outputs.
