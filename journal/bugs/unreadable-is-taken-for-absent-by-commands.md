# Commands took what they could not read, or a stale answer, for nothing

**How it showed.** `resume NAME` printed step 0, or a checkpoint in doubt, if the service got its quorum back while the command waited. So did any `resume` while `doubtful/`, `withdrawn/`, the folder's listing or an origin's folder gave an error.

**Found by** an independent review of the record of answers, and of the known bugs.

**Cause.** A stale `Status` lists no runs, so the folder stayed unknown. Errors of reading were dropped.

**Fix.** Only "no such file" means none. `internal/notes` reads through one reader that keeps its first other error. The places:

| place | now |
|---|---|
| the folder by `Status`, in `resume` and `verify` | asked again after a stale answer, or exit code 5 |
| notes, dissents left in proofs, the newest launch, a change of service | a refusal that names the file |
| an origin's notes or key, or its storage hangs | a refusal, or a mark with `--accept-doubtful`. Its other files cannot hide its notes |
| the listing of checkpoints and trails; a stale listing for step 0 | a refusal |
| the spools of a job's own service | it does not answer past one that it cannot list |
| whether a folder has its own service, or is a framework's output | taken as so, and the next step names the error |
| a checkpoint's `damaged.txt` | the files count as unseen, not as checked |
| the saved call in `export` | exit code 1 |
| the ledger's format, and an old copy's log | no start; the copy is set aside |
| `Vetted`, `identity.Look` | unchanged: they already fail to the safe side |

**Test.** `cmd/replayaudit/unreadable_test.go`.

**Cost.** `resume NAME` refuses a user who may not read the run's folder. An origin's folder that hangs takes 20 s to give up on, and not 3.
