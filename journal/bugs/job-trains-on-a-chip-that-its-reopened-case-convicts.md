# A job trained on a chip that its reopened case had convicted

**How it showed.** With the service down, a restart replayed an open case, convicted one of its own chips, and trained on it to the end.

**Found by** an independent review of the exact library.

**Cause.** Admission came before the reopening, which runs with `on_error="continue"`.

**Fix.** The chips that it convicts are met as at admission.

**Test.** `tests/exact/test_reopening.py::test_a_job_does_not_train_on_a_chip_that_its_reopened_case_convicts`

**Cost.** None.
