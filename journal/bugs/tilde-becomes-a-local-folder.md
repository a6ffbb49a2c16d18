# `~` in an option became a local folder

**How it showed.** `folder="~/run"` made a folder named `~`, and a restart from elsewhere began at step 0.

**Found by** an independent review of what other projects' users report.

**Cause.** Only variables and flags were checked for stray characters.

**Fix.** The same rule reads the audit's options. A framework's own paths are left to it, since most expand `~`.

**Test.** `tests/library/test_failing_storage.py::test_a_path_that_no_shell_has_read_is_refused`

**Cost.** None. A run that already lies in such a folder goes on.
