# An exact run that began through a symbolic link skipped the other run's marks

**How it showed.** With `latest` linked to a doubtful checkpoint of another run, a job with that run's key began from it, and its checkpoints were recommended. By its real path it was refused.

**Found by** an independent tester of the core.

**Cause.** The other run's folder was looked for beside the link. PyTorch jobs resolved the path first, and exact ones did not.

**Fix.** Both follow links, up to the checkpoint's place in its run's folder. To follow them all was the first fix, and another tester showed that it lost the marks of a checkpoint that was moved to another disk, with a link in its place. The second stopped at the first link in any run's folder, and a third tester hid the marks with one in the new run's. The last such place counts, also if the checkpoint was moved to a subfolder, which a fourth tester found the third fix to miss.

**Test.** `test_a_withdrawn_checkpoint_is_refused_through_a_link_to_it` and `test_a_link_in_another_runs_folder_is_followed` in tests/exact/test_restarts.py.

**Cost.** None.
