# `doctor` called a local disk shared

**How it showed.** Run twice on one machine under two values of `REPLAYAUDIT_HOST`, it said that the folder was shared with another host.

**Cause.** It counted markers by the hosts' names.

**Fix.** A marker holds hashes of the kernel's boot ID and of `/etc/machine-id`, and counts only if both differ. The boot ID alone changes at a reboot, and containers differ in the other.

**Test.** `TestAFolderIsCalledSharedOnlyOnceAnotherMachineHasWrittenThere`.

**Cost.** Machines that were cloned with one machine ID are never said to share a folder. A machine that has none is taken for another after a reboot under a new name.
