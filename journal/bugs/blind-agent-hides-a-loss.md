# A blind agent hid a deleted checkpoint

**How it showed.** The agent that checked the files lost its mount. A deleted checkpoint stayed recommended, though four other agents could see that.

**Found by** an independent review of the service.

**Cause.** The task passed on only if its agent fell silent.

**Fix.** An agent says so if it can read none of them, and the next one takes over. A timeout without findings would not do, since hashing a large checkpoint looks the same.

**Test.** `TestABlindAgentPassesTheCheckOfFilesOn`.

**Cost.** One field.
