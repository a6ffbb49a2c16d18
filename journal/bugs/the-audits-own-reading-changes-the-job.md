# The audit's own reading changed the job

**How it showed.** With `parametrizations.spectral_norm`, or torchdata's `StatefulDataLoader` and `set_epoch`, a job or its restart had other bits, and the second proof withdrew it. Found by an independent review of PyTorch loops.

**Cause.** Reading `layer.weight` ran a power iteration. The loader's `state_dict` made its iterator, and so shuffled, before the script had set the epoch.

**Fix.** Weights are looked up among a module's parameters. A loader is not let make an iterator while the audit asks it: until the script starts it, its state is what it was given. The iterator that resumes draws nothing from the global generator.

**Test.** `tests/torch/test_loops_that_restart.py`.

**Cost.** A loader inside another object of `extra` is still started early. An earlier release's run with that parametrization needs that release's `verify`.
