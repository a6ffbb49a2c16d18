# Other names tainted all of a healthy `Trainer`'s checkpoints

**How it showed.** With `Trainer(torch.compile(model))`, or a subclass that saves the model inside its module, every checkpoint was tainted with a `KeyError`.

**Found by** independent reviews of ordinary use and of the connectors.

**Cause.** The read-back looked each tensor up under the name that the adapter had guessed.

**Fix.** A read-back and a proof ignore wrappers' parts of a name. A tensor that is still not found may have any unclaimed name in its section, if the fingerprint there is its own. A restart compares the loaded state as before, so a framework that cannot load such names is refused.

**Test.** `test_a_trainer_with_other_names_is_proved_and_delivered_under_the_models_own`.

**Cost.** None if the names are as expected.
