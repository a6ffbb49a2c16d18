# With an empty host name, nothing was certified and nothing said so

**How it showed.** With `REPLAYAUDIT_HOST=` the job trained to its end, and the service never heard of it. A very long name, or one with a slash, did the same.

**Cause.** The name was taken as it was. The service rejects such a sender, and a job's own service looks for spools only one folder deep.

**Fix.** The check at the start of every kind of job refuses such a name, with or without a service.

**Test.** `test_a_host_name_whose_evidence_would_be_lost_is_refused` in tests/torch/test_settings.py.

**Cost.** None.
