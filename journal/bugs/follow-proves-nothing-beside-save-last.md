# `verify --follow` proved nothing beside `save_last=True`

**How it showed.** An independent review of the operator's tools followed a Lightning job that saved more often than a verifier takes to start. Four of four proofs were refused.

**Cause.** The command names its target by a path, `last.ckpt`, which had been written over by the time that the verifier copied it.

**Fix.** The run moves a good checkpoint aside before it writes over it. It now keeps the one that is being verified, and the verifier looks there for the save that its order is for.

**Test.** `test_a_verifier_proves_the_save_that_has_been_replaced_since_its_order`.

**Cost.** One more checkpoint while a proof runs.
