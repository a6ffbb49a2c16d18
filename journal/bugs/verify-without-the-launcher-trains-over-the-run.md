# A verifier without the launcher trained over the run

**How it showed.** A shell script that lacked the launcher trained from step 0, and deleted the certified checkpoints.

**Cause.** The protection was inside the job, and `verify` guessed from the command line whether it would be there.

**Fix.** `verify` makes the view itself, before it starts the command. The guessing is gone. Beyond `srun` or `ssh`, a job that never imports the library is still left to read-only storage.

**Test.** `TestAVerifiersCommandCanWriteOnlyItsProof` in `cmd/replayaudit`.

**Cost.** Every verifier needs leave to make a mount namespace, and proved step logs are no longer pruned. A forgotten launcher now shows only once the job has ended.
