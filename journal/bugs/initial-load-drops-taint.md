# A run that began from a tainted checkpoint's weights was recommended

**How it showed.** An independent tester of the frameworks set TorchTitan's `initial_load_path` to another run's `tainted` checkpoint. The new run was `screened`, with the whole state and with weights alone.

**Cause.** Only what went through `resume_point` was looked at. `from_pretrained`, Lightning's `load_from_checkpoint` and a Megatron `load` before the optimizer passed it by as well.

**Fix.** A whole `initial_load_path` is what the script asks for, and a framework that resumes without the audit is refused. Every PyTorch job at step 0 goes through `provenance/weights.py`: it takes the grade of each audited checkpoint that its weights came from, is refused one that is marked or changed, and hears of later doubts.

An independent tester found that this missed ZeRO 3 and `subfolder=`, and took a checkpoint's config for its weights. The adapters now follow `from_pretrained` itself, and DeepSpeed's names its model's sources.

**Test.** `tests/torch/test_weights.py`, `test_an_initial_load_inherits_a_taint` in `tests/frameworks/test_titan.py`, and one each for Lightning, Megatron and ZeRO 3.

**Cost.** Such a checkpoint is hashed at the start. `verify` refuses the run unless its script loads a `clean` copy. Without the launcher or `adapters.install`, as in a loop of one's own, only `name_or_path` is known: it lacks a `subfolder`, and may be a config's. Of several such checkpoints, the service follows all the chips but only the last one's later marks. The audit cannot see a script's own `torch.load`.

**Since.** If `name_or_path` is a folder that holds no model itself, the weights came from a subfolder. A lone one is taken for the source. Of several, if any is an audited checkpoint, the job is refused until it gives the whole path (`test_so_does_a_subfolder_in_a_loop_of_ones_own` and the two after it).

**Still open.** A folder that holds a model looks the same whether that or a subfolder was loaded, and to refuse it would stop every job that loads a finished run's result. `test_a_subfolder_of_a_model_brings_its_taint_too` shows that gap. The model is loaded before `Audit` is made, and Transformers keeps no record of the subfolder, so only a patch at import could see it.

**Closed** by that patch. The loaders are now wrapped from the import of `replayaudit.torch` on, and a model that they loaded before that is refused. The import marks such models by one walk over Python's objects, and only if those libraries are loaded. A new adapter cannot be told from a loaded one, so it is refused too. The guess at a subfolder is gone: `test_a_subfolder_brings_its_taint_to_a_loop_without_the_launcher` and `test_a_model_that_was_loaded_before_the_import_is_refused`.
