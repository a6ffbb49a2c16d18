# An upgrade ended a job's agent at its next key

**How it showed.** An agent starts itself again to take up a replaced key. After pip had replaced the program, it exited instead.

**Found by** an independent review of the fixes, by reading.

**Cause.** It asked for the program's path, and that file was gone.

**Fix.** It goes by `/proc/self/exe`, as `verify` does.

**Test.** `TestAnAgentTakesANewKeyAfterAnUpgradeHasRemovedItsProgram`.

**Cost.** It stays of the old release until its job ends.
