# Steps that one host trained alone became `clean`

**How it showed.** An exact job trained on three hosts, then on one, where its chip erred once, and then on three again. The last checkpoint was `clean`, recommended and corrupt.

**Found by** an independent tester of the core.

**Cause.** Workers grade a step `clean` however many hosts there are. The judge refuses a one-host job's own certificates, but nothing passed that on to a larger job that began from its checkpoint.

**Fix.** A job on several hosts that takes over a `clean` or `sampled` state from one host is tainted, as that checkpoint is, and warns. A manifest now says how many hosts wrote it. For an earlier release's, the folder that it lies in says so.

**Test.** `test_steps_that_one_host_trained_never_become_clean` in `tests/library/test_identity.py`.

**Cost.** An exact job that began on one host cannot be scaled up and certified. Manifests have a new field, `hosts`.
