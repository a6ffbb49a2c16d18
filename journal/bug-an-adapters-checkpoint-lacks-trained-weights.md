# A checkpoint with an adapter was certified though it lacked trained weights

**How it showed.** A LoRA job under `Trainer` also unfroze `lm_head`, which `Trainer` does not save. Its checkpoint was proved `clean` and recommended, and every restart was refused.

**Found by** an independent tester who attacked the fixes for PEFT's adapters.

**Cause.** Every missing weight was excused, since `save_pretrained` may convert weights.

**Fix.** If the model has adapters, a trained weight that is not theirs must be in the checkpoint. Otherwise that is tainted, with a warning that names the weight.

**Test.** `test_a_trained_weight_of_the_base_must_be_saved` in `tests/frameworks/test_peft.py`. The jobs of `test_an_adapter_and_its_base_each_bring_their_taint` had this bug, and now train only their adapters.

**Cost.** None.
