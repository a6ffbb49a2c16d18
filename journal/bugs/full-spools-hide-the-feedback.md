# Full spools hid the service's feedback

**How it showed.** The hosts' disks filled under a job. It trained on a chip that another run had named, and retention stopped.

**Found by** an independent review of PyTorch jobs.

**Cause.** The agent wrote feedback to a new file, and nobody read that of the second spool's agent.

**Fix.** If that fails, it overwrites the old file, or a reserved one. The checksum covers a torn read. A job that has overflowed reads the newer of both agents' files.

**Test.** `TestFeedbackArrivesThoughNoNewFileCanBeWritten` in `internal/agent`, and `tests/library/test_agents_notes.py`

**Cost.** None.
