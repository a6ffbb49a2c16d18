# A set of objects now and then tainted a healthy checkpoint

**How it showed.** A Lightning module had a set of plain objects among its hyperparameters, and some of its checkpoints were tainted.

**Found by** an independent tester who attacked the fix that [reads such values back](arrays-and-hook-state-not-read-back.md).

**Cause.** A set's members and a mapping's keys were sorted by their text. A plain object's text is its address, which differs in each copy.

**Fix.** The address is left out, and such members are sorted by what they hold. Other values keep their fingerprints. A hyperparameter under such a key could never be found again, so it is only hashed once written, as it used to be.

**Test.** `test_where_objects_lie_in_memory_does_not_count` in `tests/torch/test_verify_files.py`, and `test_objects_as_keys_of_hyperparameters_taint_nothing` in `tests/frameworks/test_lightning.py`.

**Cost.** Such members are fingerprinted once more.
