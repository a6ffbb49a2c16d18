# Without a quorum the Slurm prolog passed a named host

**How it showed.** With two of three nodes down, the prolog printed that its host was named, and let the job start.

**Found by** an independent tester of the operator's tools.

**Cause.** `check` exits with 5 for any answer that may be out of date, and the prolog failed only on 1.

**Fix.** It also fails if the answer says that the host is named. Another tester found that two nodes which hung used up its 2 s, so it now waits for 8.

**Test.** `TestThePrologRefusesANamedHostEvenWithoutAQuorum` and `TestThePrologWaitsForANodeBehindThoseThatHang` in `cmd/replayaudit/prolog_test.go`.

**Cost.** A node that is cut off and has not heard of a repair keeps that host out, unless another node answers. While the service is away, a job starts 8 s late.
