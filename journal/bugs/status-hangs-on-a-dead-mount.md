# `status` hung on a dead mount

**Found by** an independent review of the operator's tools.

**How it showed.** `status RUN` never answered on a machine where the run's storage hung, whatever `--timeout` said.

**Cause.** It read the run's folder without a deadline.

**Fix.** It gives that 10 s beyond the timeout. Then it prints what the service knows, and exits with 5.

**Test.** `TestStatusAnswersThoughTheRunsFolderHangs`.

**Cost.** None.
