# A delivered model had other names than the model

**How it showed.** With compiled layers, a `Trainer`'s model was delivered as `clean`, and `from_pretrained` drew those layers at random. A compiled Lightning module was refused. A pipeline's model lacked its later stages' tied names, and had their non-persistent buffers.

**Found by** independent reviews of ordinary use and of saves.

**Cause.** `Trainer`'s files were copied with `_orig_mod` in their keys, and were never compared with the model. Only rank 0 described its modules.

**Fix.** Every delivery has the bare model's names. A copied file gets them in its header, so its values are still checked against the certified digest. All ranks describe the model, and a state dict that lacks one of those names is refused. A Hugging Face folder is tried with `from_pretrained` on the meta device, and is refused if a weight would be drawn at random. If the class is the script's own, `deliver` says that it could not try.

**Test.** `tests/torch/test_delivered_names.py`.

**Cost.** One more exchange as a job starts. Delivering a Hugging Face model imports `transformers`.
