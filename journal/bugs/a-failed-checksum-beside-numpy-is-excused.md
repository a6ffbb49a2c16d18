# A failed checksum was excused if an operand was NumPy's

**Seen.** A drill with tensor parallelism applied a wrong step, though its product had failed its checksum in five runs out of five. Another named nobody.

**Two causes.** New code for the replay log called `.numpy()` on weights that the set-up had scattered. PyTorch then marks that memory for good, and the audit takes it for data that a loader's thread may be writing.
That only exposed the second, which 0.4.0.dev7 has too. A call on such memory leaves no evidence, and with one replica an alarm that every run raises passes for the script's doing.

**Wrong guess.** That the cheaper step had lost the checksum of a 16-bit product.

**Fix.** The log copies the bytes without NumPy. And a product that fails its checksum on such memory is done again on copies, which nobody else writes. A failure there is evidence, as for any other call.
To count the first failure itself would blame a chip for a thread's write. On a GPU no memory is NumPy's.

**Test.** tests/torch/test_numpy_operands.py.
