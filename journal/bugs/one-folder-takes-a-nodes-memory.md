# One run's folder could take a node's memory, and make `status` doubt other runs

**How it showed.** An independent tester of runs that begin from others found it. A host put 400 links to one file in its own run's `origins/`, and one `status` took the node from 50 to 963 MiB.
With 30,000, the overall `status` said of another, healthy run that its origin's folder was no longer seen. Storage that hangs would have done the same.

**Cause.** [Following origins by folder](a-later-doubt-does-not-reach-another-service.md) read and kept every file unchecked, and all runs shared one deadline.

**Fix.** A node bounds the names that it lists and the origins that it reads, checks each as it does evidence, and keeps only its essentials. Each run's origins are read side by side with the others', within their own time and size.

**Test.** `internal/notes/notes_test.go` and `internal/server/origins_test.go`.

**Cost.** A folder beyond [the bounds](../../docs/limits.md) counts as unseen. Runs that began from the same one may each read it.
