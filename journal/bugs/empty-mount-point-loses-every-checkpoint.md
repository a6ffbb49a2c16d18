# An empty mount point made every checkpoint count as deleted

**How it showed.** The run's folder was a mount point, and one node lacked the mount. Its fresh answers said that nothing was usable.

**Found by** an independent review of damaged checkpoints.

**Cause.** Any folder at that path counted as the run's.

**Fix.** An empty one does not, unless it lies in a run's folder. `resume` still refuses if the folder is empty on its own machine.

**Test.** `TestAnEmptyMountPointLosesNothing` in `internal/checkpoint`.

**Cost.** A folder that someone has emptied looks like storage that is away, as a deleted one does.
