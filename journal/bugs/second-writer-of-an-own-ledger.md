# A command on another machine took a running job's ledger

**How it showed.** On storage whose locks hold only within a machine, one `status FOLDER` from a login node exited with 0. All that the job's service stored afterwards, a verdict included, was gone when the job ended. On storage without locks the service waited for ever, and nothing was certified.

**Found by** an independent review of what users report of shared storage.

**Cause.** Only `flock` said whether the service ran. The command rewrote the ledger, as every start does, and the job's service went on in deleted files. Every error of `flock` was taken for a held lock.

**Fix.** Three rules.

- The service holds a lease that names its machine (`internal/embedded/lease.go`). Another machine takes over only after it has seen the beat stand still for 15 s. A process with the same kernel and mount, whose locks are shown to work, takes over at once.
- A successor deletes the old lease before it reads the ledger, and the ledger looks for its lease, the end of its log and a lone node's database after each read and write (`internal/ledger/writer.go`). So a holder that was only paused acknowledges and settles nothing that its successor lacks. Reads are checked too, as the server settles evidence by what it reads back. The check of the files also covers `serve`, a person's `rm`, and a command of an earlier release, which knows no lease. A node whose files were replaced stays unready until it is restarted. One whose files are only away goes on once they are back.
- A job that would have its own service is refused on storage without locks.

The first version looked only for the directory. A second review lost a verdict by replacing the files within it, and found that a service which awaited its lease did not tell the commands beside it.

Running on the lease alone is not possible: bbolt locks its file, and has no option not to. A process ID in the lease would tell nothing across containers, and would hold up a copy of the folder.

**Test.** `TestALeaseThatBeatsIsNeverTaken` and `TestOnlyAnotherMachinesSilentLeaseIsWaitedFor` in `internal/embedded`, `internal/ledger/writer_test.go`, and `test_storage_without_locks_is_refused`.

**Cost.** 15 s after a kill, on another machine or after a reboot. One small listing and two `stat` calls for each call of the ledger, and for a job's own service one small read as well.
