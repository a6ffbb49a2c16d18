# Without root, a verifier could not write beneath another group's folder

**How it showed.** Its script failed with `EOVERFLOW`, as it would in most shared projects' storage. [A run of the tests](../testers-try-to-break-the-system.md) had found it.

**Cause.** An overlay copies each folder above a write, with its owner and group, and a user namespace knows only the user's own.

**Fix.** The overlay is given such folders beforehand: all above the usual places to write, and up to 1,000 in each.

**Test.** `TestAVerifierWithoutRootWritesBeneathAnotherGroupsFolder`, which needs root to make such a folder.

**Cost.** Those folders are listed as a verifier starts.

**What is left.** A write to an existing file of another group still fails. To copy each would take memory without a bound.
