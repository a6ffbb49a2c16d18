# A second Lightning experiment went on from the first one's weights

**How it showed.** An independent tester of the frameworks gave two experiments their own `dirpath` and logger, and no `default_root_dir`. The second loaded the first one's checkpoint, with its learning rate, and was certified.

**Cause.** The run was known by `default_root_dir`, which is the working directory by default. TorchTitan's `dump_folder` had the same gap. Megatron's check passed any checkpoint beneath the folder of the one that was asked for.

**Fix.** A run notes where it saves. If the audit's folder is only a default, a job that saves elsewhere is refused. An older run is known by where its recommended checkpoint lies. Megatron's must lie right beside the one that is asked for.

An independent tester found that this refused a restart which saves under `logger.log_dir`. A version is now left out wherever it is in the path.

**Test.** `test_a_job_that_saves_under_its_loggers_version_restarts`, and `test_experiments_with_one_root_are_not_taken_for_one_run` in `tests/frameworks/test_lightning.py` and `test_titan.py`.

**Cost.** A restart that saves in a folder named by the time, or by an online logger's id in the working directory, needs `REPLAYAUDIT_FOLDER`. Two experiments that differ in nothing but `version_N` still look like a restart, and so do two beside an older run whose recommended checkpoint is a `clean` copy.
