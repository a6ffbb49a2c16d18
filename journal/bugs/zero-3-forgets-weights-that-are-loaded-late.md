# ZeRO 3 forgot the origin of weights that were loaded late

**How it showed.** A ZeRO 3 script loaded a tainted run's model after `load_checkpoint` had found nothing. Its run inherited no taint, and was proved `clean`. Under ZeRO 2 it was tainted.

**Found by** an independent review of runs that begin from others' weights.

**Cause.** A load leaves its note on the script's modules. Under ZeRO 3 the audit is given only a list of shards, and looked for late notes there.

**Fix.** The adapter also names the script's modules. The audit reads them wherever it looks for origins: at its start, before the first step, and for an earlier phase's grade.

**Test.** `test_zero_3_knows_the_origin_of_weights_that_are_loaded_late`.

**Cost.** None.
