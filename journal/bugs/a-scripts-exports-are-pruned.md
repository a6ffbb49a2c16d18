# A script's exports were deleted with an old checkpoint

**How it showed.** An independent review of the frameworks' adapters had a DeepSpeed script save under one tag, and export its weights into that folder. Six of eight exports were deleted.

**Cause.** The folder was moved aside whole, and later removed whole.

**Fix.** Pruning deletes only the files that the manifest lists, and that are unchanged. The manifest's new key `found` names those that lay there before the save, which stay too. Moving the script's files back was rejected: a restart from the old copy may need them, and the next training would overwrite them.

**Test.** `test_pruning_deletes_old_saves_and_none_of_the_scripts_files_in_them` in `tests/torch/test_ownership.py`.

**Cost.** Such files collect in `replayaudit-previous`. Each save has a few more small collectives.
