# Open: a fault in a kernel that witnesses cannot generate names nobody

**How it shows.** Fewer than three hosts have a compiled kernel, and it is a Triton kernel, or was compiled with options that other ranks do not have globally.
A chip that repeats an error in it is at most a suspect. With one replica no sample sees the error. No such sample counts as passed, and checkpoints say what they lack.

**Cause.** Only its source can repeat a kernel's bits, and a witness [runs no source that another host chose](bug-export-runs-code-from-a-saved-call.md).

**What was tried.** Witnesses now [generate the source from the kernel's graph](bug-a-fault-in-one-stages-compiled-kernel-names-nobody.md), which mends C++ kernels under the job's common options.
Inductor keeps no record of the options that one graph was compiled with, and some of them name programs to run. For those kernels `REPLAYAUDIT_COMPILE_FOREIGN=1` helps, if you trust the job's hosts.
Generating a Triton kernel has not been tried. Its bits also depend on a launch configuration that each host chooses by timing.

**Test.** `test_so_does_one_in_a_kernel_that_witnesses_cannot_generate` in tests/torch/test_split_replicas.py is expected to fail.
