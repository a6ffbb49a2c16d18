# A chip that was named in another run left no doubt

**How it showed.** A chip spoilt a step of one run, unseen by the screen. Then a second run named it. `resume` still gave the first run's spoilt checkpoint, with no mark,
and a restart on new hosts went on from it. A run that went on under a new name lost its doubts in the same way.

**Cause.** Doubts came only from a run's own verdicts. The service does not know which chips a run has had.

**Fix.** The run's folder lists the chips of each start, and now its hosts too. Before `resume` or `supervise` takes an unproved checkpoint, it compares those with the verdicts of all runs,
and asks again with a doubt for each start that had such a chip before its repair. The service applies its usual rule, so a proof ends the doubt.
The host must match as well as the serial, or a stranger could put any run in doubt.

**Test.** `test_a_naming_in_another_run_puts_the_chips_steps_in_this_one_in_doubt` in `tests/torch/test_named_chips.py`.

**Cost.** One or two more calls. A paused run needs `verify` or `--accept-doubtful` once any of its chips is named, however much later.
[The limits](../docs/limits.md#ways-to-a-wrong-answer) say where this doubt does not show.
