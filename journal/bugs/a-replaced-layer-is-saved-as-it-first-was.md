# A replaced layer was saved, proved and delivered as it first was

**Found by** an independent review of checkpoints. A loop did `net.target = copy.deepcopy(net.online)`. Each checkpoint had step 0's target, which was delivered as `clean`, and restarts had other bits.

**Cause.** `State` lists the modules and weights once.

**Fix.** After each turn `State.stray` compares the live model with that list. A job or a verifier is refused if a weight, or a module with buffers or extra state, was replaced, added, tied or dropped. Following the change was not tried: some forty places hold those objects, and DDP and the optimizer do not follow it either. Wrappers and modules of `extra` may still come and go.

**Test.** `tests/torch/test_changing_models.py`.

**Cost.** One list of identities in each step, and a walk of the model while that differs. Such a script must copy its values in place. A change to a plain attribute, such as a dropout's rate, still belongs in `extra`.
