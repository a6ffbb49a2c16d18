# NumPy arrays, and what a Lightning hook saves, were not read back

**How it showed.** An independent tester of the frameworks' fixes had the storage flip a bit of an array in DeepSpeed's `client_state` or a callback's state, or of a tensor that `on_save_checkpoint` adds. The checkpoint was `screened`, and a restart trained on it. And a `ds_config` in `client_state` tainted a healthy job.

**Cause.** `expect_too` passed over NumPy's values and bytes, and the Lightning adapter gave it only three keys. DeepSpeed's two files both have a `ds_config`, and the optimizer's was read.

**Fix.** It takes those too, and gets all of Lightning's training state. `ds_config` is read from the model's file.

**Test.** `test_so_does_what_a_hook_adds` in `tests/frameworks/test_lightning.py`.

**Cost.** More to fingerprint in a save. Hyperparameters, a hook's key `rng`, long doubles and arrays of the other byte order are still only hashed once written.

**Still open.** `test_and_an_array_of_the_other_byte_order` shows that gap. Left to try: compare the pickled bytes of such values, if those prove stable for healthy jobs.
