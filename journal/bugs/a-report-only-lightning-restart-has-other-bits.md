# A report-only Lightning restart has other bits than an unaudited one

**How it shows.** It has an unbroken job's. Without the audit, a restart draws its order and its dropout anew.

**Found by** an independent review of the frameworks, by reading.

**Cause.** The audit puts the checkpoint's random state back in every mode. It also keeps a job with `max_steps` from running one more batch in a finished epoch.

**Still open.** We left the random state alone in such a restart, and undid that:

| job | result |
|---|---|
| One rank | It had an unaudited restart's bits |
| Three ranks | It still had others, probably since DDP gets its earlier buckets back |
| A proof across the restart | It withdrew the healthy run, and a second try from the restart's checkpoint gave that back |
| The same once that checkpoint was deleted, as Lightning's default saver does in time | The healthy run stayed withdrawn |

That is worse than the bug. A verifier could be given the restart's random state, but nothing would prove that state.

**Other frameworks.** A report-only `Trainer` restart had an unaudited one's bits, on two ranks and on three. DeepSpeed, TorchTitan and Megatron-Core share the code that leaves such a job's generators alone. Only DeepSpeed has a test of that.

**Test.** `test_a_report_only_restart_has_an_unaudited_restarts_bits`, an expected failure.

**Closed** by [the rule for restarts](../restarts-are-unbroken-or-the-frameworks.md). Such a restart mends nothing, and a proof across it refuses instead of withdrawing.
