# Training from a refuted checkpoint was given back

**How it showed.** A job had resumed from a checkpoint that a verifier then refuted. A later checkpoint of the first attempt was proved, and the restart's checkpoints were recommended again.

**Cause.** They were withdrawn only for the steps that led to them. The first attempt had gone on from its memory, so its proof says nothing of the files that the restart loaded.

**Fix.** What descends from a refuted checkpoint stays withdrawn until that step has a `clean` copy, or a step after the restart is proved.

**Test.** The judge's transcript `refuted_origin.txt`.

**Cost.** After a faulty verifier, one more proof.
