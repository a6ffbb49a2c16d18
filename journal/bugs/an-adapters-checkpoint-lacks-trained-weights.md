# A checkpoint with an adapter was certified though it lacked trained weights

**How it showed.** A LoRA job under `Trainer` also unfroze `lm_head`, which `Trainer` does not save. Its checkpoint was proved `clean` and recommended, and every restart was refused.

**Found by** an independent tester who attacked the fixes for PEFT's adapters.

**Cause.** Every missing weight was excused, since `save_pretrained` may convert weights.

**Fix.** If the model has adapters, a trainable weight that has changed since the job began must be in the checkpoint, under its name or with its values. Otherwise that is tainted, with a warning that names the weight. PEFT's own weights are taken as saved under FSDP2, where it gathers them, and so is a cartridge's.

A first fix went by names alone. It missed P-tuning, of which PEFT saves only the result, and tainted a job with a trainable weight that no step uses.

The second still certified P-tuning with sharded saves, as a reading of the code showed. That happens only if the prompt's encoder is sharded by itself: otherwise PEFT crashes in the first save, also without the audit. The network behind a prompt or a projected prefix is now never taken as saved. A plain prompt is saved whole, so it is still certified, though PEFT's loader fails on it under FSDP2, with or without the audit.

**Test.** `test_a_trained_weight_of_the_base_must_be_saved`, `test_so_must_the_network_behind_a_prompt` and `test_a_trained_weight_must_be_saved_under_fsdp` in `tests/frameworks/test_peft.py`. The jobs of `test_an_adapter_and_its_base_each_bring_their_taint` had this bug, and now train only their adapters.

**Cost.** The trainable weights are fingerprinted at the start, and once more in each save. A weight that the script saves in a file of its own taints too, since nothing reads that back.

**Frozen again.** Another tester froze the trained head before the save, and got a `clean` checkpoint without it. A weight that was trainable at the start now stays watched: the case "frozen again" of `test_a_trained_weight_of_the_base_must_be_saved`.

**Closed** by [watching every weight](../recording-facts.md), since one that was trained only between two saves was still lost. A prompt is now refused under FSDP2. Saving it whole was tried first, and the job crashed in its first save. See `test_a_weight_that_changed_while_frozen_at_every_save_must_be_saved` and `test_a_prompt_is_refused_under_fsdp`.
