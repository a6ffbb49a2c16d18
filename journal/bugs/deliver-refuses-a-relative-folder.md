# `deliver` refused a relative folder

**Found by** a walk through the documents with an installed wheel. `replayaudit deliver out/first models/first`, as the manual has it, said that this machine cannot see the run's folder. So did `exports`.

**Cause.** The command looked at the folder before it made the path absolute, and that look takes only absolute paths. Every test gave an absolute path or a run's name.

**Fix.** A typed folder is made absolute first. The other commands that look at a folder get it from the service, or did so already.

**Test.** `TestExportsTakesARunsFolderByARelativePath`, and `test_a_trainers_proved_model_loads_and_can_be_checked_by_anyone`, which now gives relative paths.
