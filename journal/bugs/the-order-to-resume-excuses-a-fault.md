# The order to resume made equal arguments differ, which excused a fault

**How it showed.** A run had `REPLAYAUDIT_RESUME=recommended` and `--data=recommended-mix`, and a fault that reached every rank in its first step. A verifier with the same arguments said that the run had others, and withdrew nothing. The words also differed with `--tokenizer CHECKPOINT/words`, and with a command that adds `--resume` only if the variable is set, as our own example does.

**Found by** an independent review of the fixes of `verify`, as a lead.

**Cause.** A command may pass that variable on as an argument, so its value was cut out of every word. A verifier has another value, and kept the word whole.

**Fix.** Such a word gets a hash with the value and one without, and either may match. A verifier also compares its words without the option that holds its own order.

**Test.** `test_an_argument_that_only_looks_like_the_order_to_resume_excuses_no_fault` and `test_a_command_line_may_pass_on_the_order_to_resume`.

**Cost.** None. The logs of 0.4.0.dev4 have only the hash of the cut word, so with them the excuse remains.
