# No proof could start on Lustre

**Who found it.** An independent review of what the product assumes, from the sources of Linux, Lustre and Apptainer.

**How it showed.** `verify` and `look-back` failed with EINVAL on a stand-in: two stacked overlays, on which Linux refuses a third. On GPFS the mount is reported to succeed, and then to crash the node.

**Cause.** A verifier's view put an overlay on the run's, working and home folders, and one refusal ended it.

**Fix.** On Lustre, GPFS and PanFS, or after EINVAL, the folder is covered by a tmpfs. Its entries are bound there read-only, and small files are copied so that a log can go on. The run's and output folders, and those on the way to them, are covered likewise. So are caches, at any depth: a review of the fix found that `datasets` could not take its lock.
A tree of links would also let a script delete files, but the audit resolves paths and follows no link in a checkpoint.

**Test.** `TestStorageThatTakesNoOverlayIsKeptFromAVerifierToo`. No real Lustre or GPFS has been tried.

**Cost.** There, a verifier fails if its script writes in any other folder that exists already, or deletes a checkpoint that does. It does not see entries that come into a covered folder later.
