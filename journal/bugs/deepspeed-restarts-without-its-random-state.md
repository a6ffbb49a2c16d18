# DeepSpeed restarts without its random state

**How it showed.** With dropout, a restart has other bits than an unbroken job, and a proof from a `clean` copy dissents until its retry.

**Found by** an independent review of the frameworks.

**Cause.** DeepSpeed saves no generator, and the adapter adds none.

**Fix.** For DeepSpeed, TorchTitan and Megatron-Core, each rank keeps its generators beside its step log: at a save, and again as the next step begins. A restart and a verifier put them back as their first step begins. Doing so at the load was rejected, since a script may count on its seed to shuffle its data again. So was adding them to the checkpoint, where a proof would compare generators that the script never seeds. A report-only restart is left as it is, and its step log tells the verifier so.

**Test.** `test_a_job_with_dropout_restarts_bit_for_bit` and `test_a_model_with_dropout_restarts_bit_for_bit`.

**Cost.** About 15 KB for each rank and save, which stay with the step logs.
