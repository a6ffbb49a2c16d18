# NumPy arrays, and what a Lightning hook saves, were not read back

**How it showed.** An independent tester of the frameworks' fixes had the storage flip a bit of an array in DeepSpeed's `client_state` or a callback's state, or of a tensor that `on_save_checkpoint` adds. The checkpoint was `screened`, and a restart trained on it. And a `ds_config` in `client_state` tainted a healthy job.

**Cause.** `expect_too` passed over NumPy's values and bytes, and the Lightning adapter gave it only three keys. DeepSpeed's two files both have a `ds_config`, and the optimizer's was read.

**Fix.** It takes those too, and gets all of Lightning's training state. `ds_config` is read from the model's file.

A second fix covers what the first had passed over:

- Hyperparameters, and a hook's key `rng`, which is read under another name.
- Long doubles and arrays of the other byte order. A pickle may change their bytes, so their numbers are compared. That also mends a proof, which withdrew a healthy run that had saved such an array.
- Sets, and objects of the classes that a script has allowed. A pickle may change those too, so the writer first saves and loads them in memory, and expects that result. Only the writer compares it, since another process may load an object differently. Two hosts still hash the file.

**Test.** `test_a_value_that_a_hook_adds_taints_if_it_is_written_wrongly`, `test_an_odd_value_that_is_written_wrongly_taints` and `test_a_run_that_saves_unusual_arrays_and_objects_is_proved` in `tests/frameworks/test_lightning.py`, and `test_a_script_may_save_its_own_ds_config` in `tests/frameworks/test_deepspeed.py`.

**Cost.** More to fingerprint in a save, and such objects are pickled and loaded twice more.

**Still open.** Hyperparameters in a mapping that is no `dict` are only hashed once written: `test_and_hyperparameters_that_a_mapping_computes` is expected to fail. Reading them back was tried, and tainted a healthy job whose mapping takes a value from the environment, as OmegaConf's can. An object that pickles differently each time has nothing to be compared with. A sparse or quantized tensor that a script adds is passed over too: the fingerprint of one needs a dense copy, which may not fit in memory, and that of the other misses its scale.

**Closed** by [comparing such values whole, or by their parts](../recording-facts.md): `test_an_odd_value_that_is_written_wrongly_taints`.
