# A chip that was named in another run left no doubt

**How it showed.** A chip spoilt a step of one run, unseen by the screen. Then a second run named it. `resume` still gave the first run's spoilt checkpoint, with no mark,
and a restart on new hosts went on from it. A run that went on under a new name lost its doubts in the same way.

**Cause.** Doubts came only from a run's own verdicts. The service did not know which chips a run had had.

**Fix.** Reports of unproved steps list the chips of their start, and the judge records the list ahead of the certificate. Each node holds it against the verdicts and repairs of all runs,
and doubts each start that had a named chip before its repair. A proof ends the doubt, as it does any other.
With TLS the host must match as well as the serial, or a stranger could put any run in doubt.

A first fix had `resume` and `supervise` compare the run's folder with the verdicts. An independent review found that `status`, `checkpoints`, the API, the pins and a new run's start
all went on trusting the checkpoint, so that fix is gone.

**Test.** `test_a_naming_in_another_run_puts_the_chips_steps_in_this_one_in_doubt` in `tests/torch/test_named_chips.py`, and those in `cmd/replayaudit/launches_test.go`.

**Cost.** 16 bytes a chip in the ledger for each start, and up to 16 KiB in a report. The entry repeats the run's facts, so an earlier release can read it.
A paused run needs `verify` or `--accept-doubtful` once any of its chips is named, however much later.
[The limits](../../docs/limits.md#ways-to-a-wrong-answer) say what the service cannot know.
