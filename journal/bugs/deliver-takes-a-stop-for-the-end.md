# `deliver` took a stopped run for a finished one

**Found by** independent reviews of checkpoints and of the adapters. A wrong update stopped a job in step 7 of 1,000, its rescue was proved, and plain `deliver` shipped it as the final model. So it did with a `Trainer` that SIGTERM had stopped in step 6 of 16.

**Cause.** Every orderly end sent the same `ended`. `deliver` guessed the rest from the steps of the run's faults.

**Fix.** The last report says `finished`, and the ledger's activity keeps that. Only `finish` says it, or the launcher when a script that owns its loop has run to its last line. Short of the planned length, a signal on any rank or an error in progress makes it a stop. An early stop's certificate says "at step 13 of 24".

| to learn of a signal | result |
|---|---|
| Wrap the script's handlers | The script and its framework would see other handlers than they set |
| Count any handler as a signal | Lightning always has one, so none of its early stops would be delivered. It is the fallback, if an event loop has the descriptor |
| `signal.set_wakeup_fd` (chosen) | It records each signal, and touches no handler |

A script that stops by its own clock and calls `finish` cannot be told from an early stop. Only its certificate shows it.

**Tests.** `tests/torch/test_finishing.py`, `test_a_script_that_is_preempted_is_not_delivered_as_finished`, `TestARunIsFinishedOnlyIfEachHostThatEndsItSaysSo`.

**Cost.** Two fields in a report and in the ledger, and one small message at each save of a framework. `deliver --step` is needed for a run that ended under an earlier release, and for a script that ends by `sys.exit`, or without both the launcher and a last call such as `end_training`.
