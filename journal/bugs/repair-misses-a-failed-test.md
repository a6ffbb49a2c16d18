# `repair` missed a failed test, and believed an outsider's

**How it showed.** A host failed `test-host`. Once the run's folder was archived, `repair` put it back in service. Under TLS, a file in an outsider's own run overruled the test.

**Found by** an independent review of the operator's tools.

**Cause.** The outcome was only a file. `repair` took the newest in any run's folder, and no file for no test.

**Fix.** A test is an entry of the ledger's stream of repairs, which only an operator can write. It lists no verdict, so an earlier release's node reads it as a repair of nothing. The service itself refuses a repair after a failed test.

**Test.** `TestAFailedHostTestOutlastsItsRunsFolderAndTheNode`.

**Cost.** With TLS, `test-host` needs an operator's credential to record its outcome, and says so if it could not. An earlier release's files are no longer read.
