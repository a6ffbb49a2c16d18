# A look back cleared a wrong score that had stopped training

**How it showed.** `Trainer` had its stock `EarlyStoppingCallback`. A chip got one evaluation's loss too low, and was named later. All its steps were cleared, and `supervise` exited with 0 at step 30 of 40.

**Found by** independent reviews of recovery and of the connectors.

**Cause.** The job read the script's source to decide whether a score steers training, and knew two schedulers among the libraries' uses. Reviews had beaten that reader three times before.

**Fix.** The reader is gone. Any value that Python reads from work that is not replayed keeps the doubt, and so does one that goes to other ranks. Watching for effects was no option, since a wrong score may only prevent something. There are two exceptions.

- An adapter finds nothing but stock classes that report, and no metric to go by. The framework's own code must be the reader.
- The user sets `evaluations_only_reported`. A replayer heeds it too, so it can still be declared after a naming.

The job and `status` warn at the first such read.

The reader had also excused a printed training loss that was scaled, or added up for over 256 steps. Those calls are now logged and replayed.

**Test.** `test_an_evaluation_keeps_the_doubt_unless_it_is_declared_only_reported`, `test_only_stock_classes_with_no_metric_to_go_by_are_known_to_report`, `test_printing_the_training_loss_needs_no_declaration_however_long_it_is_added_up`.

**Cost.** Without the setting, a loop that evaluates goes back to before its first evaluation after a naming. So does a `Trainer` with a callback of its own, a best model or `compute_metrics`. An earlier release's log needs the setting for any step with an evaluation.

**A second review** found a stock `Trainer` whose own schedule read `state.log_history`. A schedule of the script's now ends the exception.

**Later.** That job then went back, but to [a proved checkpoint with the wrong score in its log](a-proof-leaves-out-trainers-log.md).
