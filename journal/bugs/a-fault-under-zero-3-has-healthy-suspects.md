# A fault under ZeRO 3 made every rank a suspect

**How it showed.** A proof from a clean copy met a fault in its second step. It withdrew the right steps, and listed the healthy rank beside the faulty one.

**Found by** the generated jobs.

**Cause.** In its first two steps after a load, ZeRO 3 fetches weights with other messages than an unbroken job. A claim of another length than the log's was not compared, so only the states differed, on every rank. Nor did ZeRO 3's claims hold a rank's own gradients, since the audit hooked the shards, which get none. ZeRO 1 and 2 and FSDP2 had them.

**Fix.** The whole weights get the hooks. If a claim has another length, its rank is a suspect if the log lacks one of its gradients. That holds for any kind of job.

**What failed.** The hooks alone changed nothing, as the lengths still differed. They also had an embedding counted as a matrix without checksums, which lowered the grade, so ZeRO 3's weights stay out of that count.

**Test.** `test_a_fault_under_zero_3_makes_no_healthy_suspect`.

**Cost.** ZeRO 3 fingerprints each gradient, as other jobs do. Its older logs have no gradients, so their proofs compare only the state after each step.
