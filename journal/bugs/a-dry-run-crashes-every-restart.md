# A DDP job that made a backward pass before its `Audit` crashed at every restart

**How it showed.** A script ran one pass to reserve memory. Its restarts ended in an assertion of DDP's reducer.

**Found by** an independent tester of the last fixes.

**Cause.** The dry run had already given DDP an order for its buckets, and the restart's pass of zeros added every weight a second time.

**Fix.** A DDP that has had a backward pass gets no pass of zeros. It takes the order of its dry run, as it did at the first start.

**Test.** `test_a_job_that_makes_a_dry_run_first_restarts_bit_for_bit` in tests/torch/test_restarts.py.

**Cost.** None.
