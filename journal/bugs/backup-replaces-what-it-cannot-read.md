# `ledger backup` replaced a backup that it could not read

**How it showed.** A backup with carriage returns for line ends was replaced by an empty ledger's, with exit code 0. One with a byte order mark or a blank last line was called damaged. So was a sound ledger, if its node was restarted during `ledger verify`.

**Found by** an independent review of typed input and the operator's tools.

**Cause.** Any unreadable file with few line feeds counted as cut short, and so did a broken connection.

**Fix.** A backup is read as a stream of JSON values, after one call that decodes it. It is cut short only if all that is left is the beginning of one of its lines. A broken connection is `ErrUnavailable`, and the next node is asked.

The other calls in Go that delete, rename or truncate, outside the agent and the drill:

| place | outcome |
|---|---|
| `export --out` | wrote over any file; now only over an empty one, or a bundle of the same verdict |
| `doctor`'s trace | emptied a file of the host's name; now leaves its contents |
| `credentials` | now stops if it cannot tell whether a folder exists |
| the ledger's old copy | was deleted even if its log could not be read; now set aside |
| the ledger's `partial`, `next` and `trash`; a job's `address` and `starting` | its own, under [the lock and the lease](second-writer-of-an-own-ledger.md) |
| overrides, `revoked.json`, `distrust.json`, temporary files | its own, and replaced by a rename |
| a proof's folder | deleted only once its dissent has been passed on |

**Test.** `internal/ledger/backup_test.go`, and `TestNoCommandWritesOverAFileThatIsNotItsOwn` in `cmd/replayaudit`.

**Cost.** A script that exports several verdicts to one name must delete the file in between.
