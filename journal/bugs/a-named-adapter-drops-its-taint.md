# A PEFT adapter with a name of its own lost its checkpoint's marks

**How it showed.** A run began from `checkpoint-3/mine`, whose checkpoint had been withdrawn. It started without a warning, and `verify` made it `clean`.

**Found by** an independent tester who attacked the fixes for PEFT's adapters.

**Cause.** The manifest was looked for only in the adapter's folder, and Trainer saves such an adapter one folder down.

**Fix.** A folder directly inside a checkpoint stands for that checkpoint. A `manifest.json` there that cannot be read counts as a damaged one only beside `trainer_state.json`, since other tools use that name too.

**Test.** `test_an_adapter_with_a_name_of_its_own_brings_the_taint_of_a_damaged_manifest` in `tests/frameworks/test_peft.py`.

**Cost.** None.
