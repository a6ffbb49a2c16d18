# A kernel's own compiler flags got a healthy chip named

**How it showed.** An independent review compiled a pipeline's last stage with `options={"cpp.enable_floating_point_contract_flag": "fast"}`. Its healthy chip was named in step 1.

**Cause.** [Witnesses generated the same source](a-fault-in-one-stages-compiled-kernel-names-nobody.md), and built it with their own flags, which round differently. A kernel's name covered only the flags that were set globally.

**Fix.** A call now carries Inductor's hash of the source and the whole command line, and a witness replays only a kernel with that hash.
Inductor does not record a graph's options, so the sender lists each set that its process uses. The witness tries them, and takes only numbers and switches from a short list.

**Test.** `test_a_witness_replays_only_a_kernel_that_it_built_with_the_same_flags` and `test_a_graph_brings_no_option_that_names_a_program_or_a_flag` in tests/torch/test_compiled_kernels.py;
`test_so_does_one_in_a_kernel_with_an_option_of_its_own` in tests/torch/test_split_replicas.py.

**Cost.** Hosts that have Python or PyTorch under different paths abstain on each other's C++ kernels, and checkpoints say so. `export` and `reproduce` still build with the default flags.
