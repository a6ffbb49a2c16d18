# Weights that are loaded late, or by way of another model, lose their origin

**How it showed.** A run was fine-tuned from a tainted run's export. It loaded that in its loop's first turn, or from a loaded model's `state_dict()`. `verify` made it `clean`, and `resume` gave it.

**Found by** an independent review of the PyTorch library.

**Cause.** Origins are read before the loop's first turn, and from modules, which a `state_dict()` leaves behind.

**Fix.** None. It is open, and no fix was tried.

**Test.** `test_weights_that_are_loaded_within_the_loop_keep_their_origin` and `test_a_loaded_models_state_dict_keeps_its_origin`, expected failures.

**Cost.** None.
