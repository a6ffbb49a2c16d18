# On one host, retention deleted the only good checkpoint

**How it showed.** A report-only job with `checkpoint_keep` had one fault. Soon only tainted checkpoints were left.

**Cause.** `Manager.save` ignored the pins unless the job's present lineage could be certified, so it dropped them at the taint.

**Fix.** Pins always count. `RunFolder.needs`, the one rule of all retention, asks of each checkpoint whether it could be certified.

**Test.** `tests/library/test_storage.py::test_a_job_on_one_host_keeps_what_can_be_certified_even_once_it_is_tainted`

**Cost.** A tainted job keeps two or three more checkpoints.
