# Saving under one name overwrote the pinned checkpoint

**How it showed.** A Lightning job wrote only last.ckpt. When a sample failed, both files that were left held the error.

**Cause.** `replayaudit-previous` held one checkpoint for each name, and each move deleted the one before.

**Fix.** Each moved checkpoint has a folder of its own, and is deleted only once it is not needed. Since it may be pinned by its old name,
it also stays until a certificate from after the move has come.
The newest copy always stays: a prompt certificate could otherwise leave a single checkpoint on the disk.

**Test.** `tests/torch/test_keeping.py::test_one_name_keeps_the_checkpoint_before_the_last_passed_sample`, and
`test_report_only_keeps_the_checkpoint_before_the_last_passed_sample_without_a_certificate`

**Cost.** Usually one more checkpoint on disk; while the service is away, all. The moved checkpoint's path has changed.
