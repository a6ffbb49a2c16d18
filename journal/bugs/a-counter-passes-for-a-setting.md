# A counter in `extra` passed for a setting, and excused a fault

**How it showed.** A loop kept an object in `extra` that had its optimizer and a count called `total_steps`. A proof from a copy found a wrong value in the checkpoint on every rank. It said that the run had `total_steps=0`, and withdrew nothing.

**Found by** an independent review of the fixes of `verify`, as a lead.

**Cause.** Any object with an optimizer counted as a scheduler, and its attributes were taken for settings by their names. The run read the count at step 0, and the verifier at its copy's step.

**Fix.** What changes while a job goes on is no setting. The run reads its settings again at each checkpoint, and the verifier before it blames one. Each forgets those that have changed, and the verifier also those that any log on its way has forgotten. That covers an optimizer's defaults, a scheduler's attributes, the keywords of its functions and a framework's options, and it works with older logs.

**Test.** `test_a_counter_with_the_name_of_a_setting_excuses_no_fault`.

**Cost.** The settings are read once more for each checkpoint.

**Rejected.** To trust only stock classes: a verifier with another total for the script's own scheduler would withdraw a healthy run.
