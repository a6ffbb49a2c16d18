# On a GPU, a healthy job's products failed their checksums

**How it showed.** In the first run of `make gpu-check`, on an H200, three of the four healthy jobs stopped with "a product failed its checksum". The fourth raised alarms all along. Nobody was named.

**Cause.** Our kernel `_expect` gave other sums in each run, if `a` was stored by rows and its sides were multiples of 16. The other kernels' results agreed with float64.
Triton 3.6 compiled it to load tiles ahead, and each tile feeds both the tensor cores and a sum of squares. It looks like a race on those buffers; we did not trace it further.
Triton's interpreter has no such loads, and the kernels' trials had only odd sizes.

**Fix.** That kernel has one stage. All 19 shapes and layouts that we tried then passed, where 11 had failed. Fewer warps, or fewer stages in the other kernels, did not mend it.

**Test.** Only a GPU shows the fault, in `make gpu-check`, whose trials now have an aligned shape. Without one, `tests/torch/test_kernels.py` requires that the kernel's code loads nothing ahead.

**Cost.** Not timed against the broken kernel.
