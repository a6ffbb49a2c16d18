# A GPU's checks could not be launched for some healthy jobs

**How it showed.** An independent review read the kernels' launches, and found three that would end a job.

**Cause.** A batched product's matrices are one side of a grid, which holds at most 65,535. The places of its totals have 32 bits, which overflow from 33 million rows.
And a table of addresses was made on the script's default device, and cannot be pinned if that is a GPU.

**Fix.** Such products are checked with ordinary operators, as those of float32 are. The table is made on the CPU.

**Test.** Both halves of `test_kernels` in tests/torch/test_kernels.py.

**Cost.** Those products' checks are slower, and need float64 copies of their left operands.
