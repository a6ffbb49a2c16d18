# Open: a crafted call reaches a witness's other memory

**How it shows.** An independent review sent a call of `max_pool2d_with_indices_backward` with a wild index. The process that replayed it wrote to that address, and crashed.
A careful attacker could take that process over. Calls that a sound job recorded stay within their tensors.

**Cause.** [A call may only compute on tensors](export-runs-code-from-a-saved-call.md), but a number of PyTorch's kernels trust their sizes and indices, and a compiled kernel is given bare pointers.
A tensor could also be described as larger than the bytes that were sent, and then held whatever the process's memory had.

**Fix, for `export` and `reproduce`.** They run as an operator or at a vendor, and outsiders can write what they read. Without `--compile` they now run only elementwise operators, `mm`, `addmm`, `bmm` and `baddbmm`.
PyTorch checks those operands' sizes, and none takes a position from a tensor's values. Their 561 overloads were given random shapes, strides and types on a CPU, with guard pages behind each operand, and none crashed. A polynomial of a huge degree can still run for ever.
Everywhere, a tensor must now lie within the bytes that were sent.

**Why it is open for witnesses.** It takes one of the job's own hosts. Five ways were weighed:

- The same list. Witnesses would abstain on attention, convolutions, norms, optimizers and all compiled kernels, so a chip that errs in one would never be named. That is the worse bug.
- Checking indices first. That mends one operator of some 3,000, and the attacker takes another. A compiled kernel with checks would be other code than the accused ran.
- A confined copy of the process for each replay. That was tried: once the job has used two threads, a forked copy hangs in its first parallel operator. Nor can one use CUDA.
- Only calls that the witness's own step also made. That was tried on this call: the wild index is a tensor's value, so the operator, sizes, strides and arguments all matched the witness's own, and it crashed as before.
  Values must differ between ranks, and a language model indexes by them. Nor could one pipeline stage be a witness for another.
- A process that is started afresh. On a CPU one took 4 s and 600 MiB before its first call, and the crash ended only that process. But it runs as the job's user, so whoever takes it over can still read the run's secret and write its checkpoints.
  The test would pass, and the hole would stay. On an accelerator it also needs a context and memory on a chip that the job has filled.

Nor would a safe witness make a job's hosts safe from each other. PyTorch's collectives are not authenticated, and those for objects unpickle what any rank sends.
So the documents promise no such safety: a job's hosts must trust each other.

**What is left.** Only a true sandbox: a lasting process for each worker, without files or network, that still reaches the chip and the compiler. That is a new design, which needs accelerators to test. No smaller fix is left to try.

**Test.** In tests/torch/test_bundle.py, `test_an_operator_that_trusts_its_arguments_is_reproduced_only_on_request` and `test_and_its_tensors_hold_only_what_was_sent` pass.
`test_a_call_reaches_no_other_memory_of_a_witness` is expected to fail.

**Cost.** A reproducer of any other operator, such as attention, needs `--compile` for both commands.

**Listed in the README's known issues, and under [security](../../docs/security.md#limits),** with its test. It is an attack by one of the job's own hosts, which is outside the fault model.
