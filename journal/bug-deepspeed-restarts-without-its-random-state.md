# DeepSpeed restarts without its random state

**How it showed.** With dropout, a restart has other bits than an unbroken job, and a proof from a `clean` copy dissents until its retry.

**Found by** an independent review of the frameworks.

**Cause.** DeepSpeed saves no generator, and the adapter adds none.

**Still open.** No fix has been tried. The adapter could add them, as Lightning's does.

**Test.** `test_a_job_with_dropout_restarts_bit_for_bit`, an expected failure.
