# A verifier's job outlived its command

**How it showed.** Now and then the test of a follower's restart failed. The killed follower's job ran on, and took the folder of the new follower's proof, whose job was refused.

**Cause.** The job is sent SIGTERM when its command dies. But it begins as `replayaudit private-view`, which caught that signal like every other command, and went on to start the job. And the kernel forgets to send it at all if a thread other than the first calls `exec`.

**Fix.** That command catches no signal, and stays on its first thread.

**Test.** `TestAJobEndsWithItsCommandEvenIfItIsOnlyStarting` in `cmd/replayaudit`.

**Cost.** None.
