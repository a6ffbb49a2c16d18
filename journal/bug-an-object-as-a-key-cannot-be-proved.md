# A Lightning run with an object as a key of its hyperparameters cannot be proved (open)

**How it showed.** `verify` refused a healthy run: its copy also held a value "which nothing proves".

**Found by** an independent tester of the last fixes.

**Cause.** Such a key's text has its address, which differs in every copy. It is left out of what is expected, and the proof then finds it in the copy.

**Fix.** None was tried. The refusal withdraws nothing, and gives no wrong answer.

**Test.** `test_a_run_with_objects_as_keys_of_hyperparameters_can_be_proved` in tests/frameworks/test_lightning.py is expected to fail.

**Cost.** None.
