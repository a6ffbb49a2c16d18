# A live run that was withdrawn paged nobody

**How it showed.** Two verifiers refuted a job, which trained on. No metric showed it, and only a warning came, an hour later.

**Found by** an independent review of the operator's tools.

**Cause.** Taints and disputes had metrics, and withdrawals had none.

**Fix.** `replayaudit_run_withdrawn` says that a withdrawn step led to the newest reported state. `RunWithdrawn` pages after five minutes.

**Test.** `TestTheMetricsSayWhileAJobTrainsOnAWithdrawnStep`, and deploy/prometheus/alerts_test.yml.

**Cost.** One walk of each run's ancestry for each scrape.
