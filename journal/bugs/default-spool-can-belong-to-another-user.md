# The default spool could belong to another user

**How it showed.** Another user made `/var/tmp/replayaudit-UID` first. A link in it had the agent overwrite the job's user's file, and a forged record removed every resume point.

**Cause.** The path is predictable and in a folder that all can write to. Nothing checked its owner or mode.

**Fix.** The job creates it with mode 0700, before anything else uses it. It refuses a link, a folder of another owner, and one that others can write to. One of its own that others could only read, as earlier releases made it, is closed to them.

**Test.** `test_the_default_spool_is_private` and `test_a_default_spool_that_another_user_could_have_filled_is_refused` in tests/torch/test_settings.py.

**Cost.** Another user can keep a job from starting until it is given `REPLAYAUDIT_SPOOL`. A default spool that was made under umask 002 must be removed once.
