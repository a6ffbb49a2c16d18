# Damaged notes were taken for absent

**How it showed.** With a damaged note of its origin, a restart did not tell the service which run it had begun from, or told it of another. A damaged open claim was never reopened, so its chip was not named.

**Found by** an independent review of 0.4.0.dev4, as a lead.

**Cause.** Both were skipped if they could not be decoded.

**Fix.** Each file's name is a digest of its contents. One that does not match is refused, with its path and the ways on. A service doubts the heirs of such a folder.

**Test.** tests/library/test_damaged_notes.py.

**Cost.** The job does not start until the file is restored or deleted.
