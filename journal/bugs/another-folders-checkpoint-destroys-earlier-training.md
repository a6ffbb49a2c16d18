# Another folder's checkpoint destroyed earlier training

**How it showed.** A PyTorch job whose folder had training of its own was resumed from another run's checkpoint. Retention then deleted all of that earlier training but step 0.
`resume` gave the earlier training's clean copy as if it had led to the new job, and `verify` could prove nothing.

**Cause.** A lineage knows its ancestors by their numbers alone, and both folders had an attempt 1.

**Fix.** A manifest holds its folder's key, as an exact job's did already. A checkpoint with another key is refused if the folder has checkpoints, and has used one of its lineage's numbers
or went on from a third folder before. The file `resumed-from` remembers that folder's key. A framework's run already refused such a checkpoint.

**Test.** `test_another_folders_checkpoint_is_not_taken_for_one_of_earlier_training_here` and the one after it in `tests/torch/test_restarts.py`.

**Cost.** A run that went on in a second folder cannot come back to its first, and needs a third. Manifests have a new field. A PyTorch checkpoint of an earlier release lacks it, so the key of the folder that it lies in counts. One that was moved out of its folder is taken as before.
