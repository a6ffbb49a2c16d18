# A DeepSpeed job got an earlier experiment's weights

**How it showed.** Two experiments loaded one base checkpoint and saved in folders of their own. The second got the first one's last checkpoint.

**Cause.** The run is known by the folder that is loaded, since the engine does not know where the script will save.

**Fix.** A save in another folder leaves a note. The next job that loads from there is refused until `REPLAYAUDIT_FOLDER` says which run it is. Megatron, whose default is the working directory, is refused if the run's checkpoint is not beside the one that the script asks for.

**Test.** `test_experiments_from_one_base_checkpoint_are_not_taken_for_one_run` in `tests/frameworks/test_deepspeed.py`.

**Cost.** The first experiment's own restart needs the variable too. Refusing at the save would have been simpler, but would lose the training before it.
