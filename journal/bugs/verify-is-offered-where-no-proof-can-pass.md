# `verify` was offered where no proof could pass

**How it showed.** For a job that was put under audit in mid-run, or had one device, `status` and `resume` gave a `verify` command. It was refused, and they gave it again.

**Found by** an independent review of a new user's path.

**Cause.** The service knew only of jobs that are not deterministic.

**Fix.** A lineage now says that it began from an unaudited checkpoint, and a certificate already had the number of chips. We did not list it in `screening`, which a `sampled` certificate lacks.

**Test.** `TestVerifyIsOfferedOnlyWhereAProofCanPass`.

**Cost.** None. A run that an earlier release adopted is still offered the command.
