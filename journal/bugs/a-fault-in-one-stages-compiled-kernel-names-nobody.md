# A fault in a compiled kernel that only one stage has named nobody

**How it showed.** A pipeline's last stage had a compiled kernel that no other stage had, and its chip repeated an error in it. With two replicas the job stopped with both as suspects.
With one, no sample saw the error, each counted as passed, and the job ended with `screened` checkpoints.

**Cause.** It was the price of [running no foreign code unasked](export-runs-code-from-a-saved-call.md): a witness abstained on a kernel that its own graphs lacked.

**Fix.** A call now comes with the graph that Inductor lowered. The witness reads that as data, takes only PyTorch's operators on tensors, numbers and single words from it,
and has its own Inductor generate code. It builds the kernel only if that gives the very source which the call names, so a mismatch can only make it abstain.
All 49 kernels came out the same in a trial with a Llama, a convolution, dropout, autocast, variable sizes and a compiled AdamW.

A sample in which any witness abstains no longer counts as passed, so a later failure withdraws the checkpoints before it too.

**Test.** `test_a_lane_that_is_stuck_in_one_stages_kernel_names_its_chip` and `test_checkpoints_say_that_witnesses_lack_a_kernel` in tests/torch/test_split_replicas.py;
`test_a_witness_generates_the_same_source_from_a_graph` and `test_a_graph_gets_none_of_its_senders_code_run` in tests/torch/test_compiled_kernels.py.

**Cost.** One to three seconds for each graph that a witness lacks, and the compiler's time for each kernel. It uses more of Inductor's private names.
Witnesses [still abstain](a-fault-in-a-kernel-that-witnesses-cannot-generate-names-nobody.md) on a Triton kernel that they lack, as they always did, and on one whose options they refuse. Checkpoints say so.
