# Open: a fault in a kernel that witnesses cannot generate names nobody

**How it shows.** Fewer than three hosts have a compiled kernel, and it is a Triton kernel, or was compiled with options that witnesses refuse.
A chip that repeats an error in it is at most a suspect. With one replica no sample sees the error. No such sample counts as passed, and checkpoints say what they lack.

**Cause.** Only its source and its compiler's flags can repeat a kernel's bits, and a witness [runs no code that another host chose](export-runs-code-from-a-saved-call.md).

**What was tried.** Witnesses now [generate the source from the kernel's graph](a-fault-in-one-stages-compiled-kernel-names-nobody.md), and [take the options](a-kernels-own-flags-get-a-healthy-chip-named.md) that only choose what code is generated.
The rest cannot be taken in general: some name programs or flags, `max_autotune` chooses by timing, and a library built with unsafe math can change how its whole process rounds.
If only the source differs, `REPLAYAUDIT_COMPILE_FOREIGN=1` helps, if you trust the job's hosts.

Generating a Triton kernel needs a GPU, and has not been tried. Its bits also depend on a launch configuration that each host chooses by timing.
A witness that got that wrong would accuse a healthy chip, so it abstains until this can be tested.

**Test.** `test_a_fault_in_a_kernel_that_witnesses_cannot_build_names_its_chip` in tests/torch/test_split_replicas.py is expected to fail.

**Since only `clean` checkpoints are recommended,** this gives no wrong answer. The test beside that one has the same fault: nothing is recommended, the checkpoint before the fault is proved, and the proof of the next dissents at step 3.
