# A checkpoint of a folder with the same key destroyed earlier training

**How it showed.** A folder had a copy of another's `key`, and training of its own. A job in it was resumed from the other folder's checkpoint, and retention deleted all of that training.

**Found by** an independent tester of the core.

**Cause.** [The refusal of another folder's checkpoint](another-folders-checkpoint-destroys-earlier-training.md) told folders apart by their keys. But an exact job can load such a checkpoint only if the keys are equal, and a copy of a folder has the same key too.

**Fix.** A manifest also holds its run's full name. A checkpoint is a folder's own only if the folder has that name, or had it in that attempt. For an earlier release's manifest, the folder that it lies in counts.

**Test.** `test_a_folder_with_the_same_key_is_still_another_folder` and the one after it in `tests/library/test_identity.py`.

**Cost.** Manifests have a new field, `run_name`.
