# `export` ran code that a host had chosen

**How it showed.** A saved call with C++ source was compiled and run as the operator. Another named `aten.from_file`, and created a file of its choice.

**Cause.** `Call.unpack`, which witnesses use too, resolved any name in `torch.ops` and any attribute of `torch`, and compiled any source. `export` and `reproduce` also imported Python modules from the working folder.

**Fix.** A call from elsewhere must be of a dispatcher's operator that computes on tensors, and whose text arguments are on a list of mere choices. Its constants must be dtypes, layouts or memory formats. A kernel that this process did not generate is compiled only with `--compile` for the two commands, or `REPLAYAUDIT_COMPILE_FOREIGN=1` for a job. The working folder is off the module path.

**Test.** `test_a_call_from_elsewhere_may_only_compute_on_tensors` and `test_a_bundles_source_is_compiled_only_on_request` in tests/torch/test_bundle.py.

**Cost.** Without the variable, a witness abstains on a compiled kernel that it neither has nor [can generate](a-fault-in-one-stages-compiled-kernel-names-nobody.md). It always abstains on a custom operator with other text arguments. Witnesses [still trust](a-crafted-call-reaches-other-memory.md) PyTorch's kernels to check their own arguments.
