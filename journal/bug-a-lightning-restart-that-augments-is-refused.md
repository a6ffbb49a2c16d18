# A Lightning restart that augments its rows is refused

**How it showed.** Rows drew from PyTorch's generator without workers. A restart within an epoch was refused for a wrong position, if a validation was due at the save or the stream had no length.

**Found by** an independent review of the fixes of restarts.

**Cause.** Not confirmed. Probably the skipped validation's seed, and a batch that was fetched before the save.

**Fix.** None. It is open, and no fix was tried.

**Test.** None yet.

**Cost.** None.
