# An error in a second network was taken for harmless

**How it showed.** An independent tester flipped a bit in a network that the marked function trains, and that is saved through `extra`. Even at `replay_share=1` it was applied, with no suspect, and the checkpoint was recommended.

**Cause.** A second try counted as leaving the same gradients if those of the audited model were the same.

**Fix.** The gradients of other parameters, and of the function's own variables, are compared too. A first run that differs is never harmless if runs add to a gradient that was found too late to be compared.
In the first step after a start, a sample does not compare those gradients unless the claims differ, since a second DDP has other buckets then.
An independent tester of that fix showed that an error in its backward pass of step 1 was therefore still applied. So in that step, hooks take fingerprints of what each of its weights gets before any sum over ranks, and a second try must give the same. Sparse and sharded gradients are left out.

**Test.** `test_an_error_in_a_second_network_is_not_applied` and `test_nor_is_one_in_its_backward_pass_of_the_first_step` in `tests/torch/test_no_trace.py`.

**Cost.** Samples and inquests take fingerprints of those gradients.
