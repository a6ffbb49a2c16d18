# An heir that could not read its parent's store lost a taint

**How it showed.** An independent review saved a tainted run's weights on a local disk, with the run's folder on S3. A job that began from them with no keys, stale keys or no S3 client got `screened` checkpoints.

**Cause.** The search for a file's note passed over any folder that it may not read, as another user's. That suits the folders near the file, which are guesses. It also covered the one that the file's own attribute names.

**Fix.** A named folder that cannot be read refuses the job, on a disk too. A copy without the attribute is taken as given.
