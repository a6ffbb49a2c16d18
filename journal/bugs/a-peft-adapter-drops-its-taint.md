# A run that began from a tainted PEFT adapter was certified clean

**How it showed.** A job loaded a tainted LoRA checkpoint with `PeftModel.from_pretrained`. Its own checkpoints were recommended, and `verify` called them clean. So it was after a merge, and with `load_adapter`.

**Found by** an independent tester of the clients.

**Cause.** Only the path given to `PreTrainedModel.from_pretrained` was noted, which is the base's. Where it was the adapter's, the base's was lost.

**Fix.** The launcher wraps the `load_adapter` of PEFT and of Transformers, which all those ways call. It adds the adapter's folder to a list on every module, so the note outlasts a merge, and the base still counts.

**Test.** `test_an_adapter_and_its_base_each_bring_their_taint` in `tests/frameworks/test_peft.py`.

**Cost.** A run that begins from an audited adapter can be proved only if the script loads a `clean` copy, as with other weights. The framework tests now need PEFT.

**Still open** in a loop of one's own without the launcher (`test_and_so_it_is_without_the_launcher`). PEFT keeps no note of the path, and the script has loaded the adapter before it makes its `Audit`, so there is nothing left to read by then.

**Closed** by [wrapping the loaders at import](initial-load-drops-taint.md): `test_an_adapter_brings_its_taint_to_a_loop_without_the_launcher`.
