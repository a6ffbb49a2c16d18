# Open: a crafted call reaches memory outside its tensors

**How it shows.** An independent review sent a call of `max_pool2d_with_indices_backward` with a wild index. The process that replayed it wrote to that address, and crashed.
A careful attacker could take over a witness, `export` or `reproduce` that way. It takes one of the job's own hosts, or a crafted bundle. Calls that a sound job recorded stay within their tensors.

**Cause.** [A call may only compute on tensors](bug-export-runs-code-from-a-saved-call.md), but a number of PyTorch's kernels trust their indices, and a compiled kernel is given bare pointers.
[Kernels that witnesses generate](bug-a-fault-in-one-stages-compiled-kernel-names-nobody.md) make such a write easier, though it needs none.

**Why it is open.** No list of operators closes it: compiled kernels with checks would be other code, and the unchecked operators are among those that training needs replayed.
It needs replays in a sandboxed process, which would have to share the job's accelerator. That has not been built.

**Test.** `test_nor_may_it_reach_memory_outside_them` in tests/torch/test_bundle.py is expected to fail.
