# A loop that changed its optimizer could not be resumed

**How it showed.** An independent tester of the clients called `add_param_group` in step 3. The next checkpoint was recommended, and could not be loaded. With a new optimizer in place of the old, a restart silently trained with the old one.

**Cause.** A checkpoint did not say which weights a group has. And the audit heard only the optimizers that it was given, so it took another's steps for skipped updates.

**Fix.** A checkpoint lists each group's weights, and those that were unfrozen. A restart adds what is missing. `Audit` refuses a step in which an unknown optimizer changes the model's weights while a known one rests.

**Test.** `test_a_group_that_was_added_is_there_after_a_restart` and `test_an_optimizer_that_takes_the_audited_ones_place_is_refused` in `tests/torch/test_restarts.py`.

**Cost.** Two new entries in a checkpoint's layout. An older checkpoint with an added group still needs the script to add it first.

**Since.** An independent tester attacked that fix. Unfreezing at the load made a script skip its own switch to the next phase, and so its call of `train`. To unfreeze later undid another script's freezing, as a third tester showed. So a restart unfreezes at the load, and restores the modules' modes as its loop begins. A fourth showed that those must go by name, and both ways (`test_a_restart_has_the_jobs_generators_and_modes`).
Before the first gradient it also adds weights that had joined an older group, and groups with named weights load (`test_a_restart_goes_on_with_the_phase_that_the_job_was_in`).

**A further optimizer** beside the audited one lost its state in a restart. It is now refused as it steps the model's weights with state from an earlier step, unless `extra` saves that.
`extra` counts as saving it if it asks for the optimizer's `state_dict`, or has the values of any of its tensors. One without state, or that is made anew in each step, is left alone, and `verify` refuses none.
The tests are `test_an_optimizer_for_a_second_phase_that_the_audit_was_not_given_is_refused` and `test_a_further_optimizer_that_a_restart_gets_right_is_not_refused`. The cost: a script that saves such an optimizer in a file of its own is refused too, and so is an older run that has one. Those can begin a new run from their weights.
