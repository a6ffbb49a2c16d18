# A Lightning run with an object as a key of its hyperparameters could not be proved

**How it showed.** `verify` refused a healthy run: its copy also held a value "which nothing proves".

**Found by** an independent tester of the last fixes.

**Cause.** Such a key's text has its address, which differs in every copy. It is left out of what is expected, and the proof then finds it in the copy.

**Fix.** A proof compares such a mapping as a list of its opened keys and values, in the order of what they hold.

**Test.** `test_a_run_with_an_object_as_a_key_is_proved` in tests/frameworks/test_lightning.py.

**Cost.** None.
