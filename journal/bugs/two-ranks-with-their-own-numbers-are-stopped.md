# Two ranks that scaled their own gradients were stopped as suspects

**How it showed.** Each of two sharded ranks divided its gradient by a norm that it had read with `tolist`, or by a number from its rank. The first update stopped the job.

**Found by** an independent review of the PyTorch checks.

**Cause.** Numbers that differ are the script's own only if no one host explains the difference. With two hosts, one always does.

**Fix.** With under three hosts, a part of the update that is not a stock optimizer's, and differs in its first step whatever the shards' shapes, is each rank's own.

**Test.** `tests/torch/test_own_numbers.py`. A number that begins to differ later still stops the job.

**Cost.** With two hosts, such a number that is wrong from a start's first step is not caught before `verify`. The certificate says that numbers were not compared.

**No fix** for a gradient that reads a tensor which depends on the rank, with two replicas. A chip whose copy of a constant is wrong leaves the same claims. The message says to pass it as an argument.
