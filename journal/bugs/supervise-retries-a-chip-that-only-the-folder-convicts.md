# `supervise` retried a chip that only the run's folder convicts

**How it showed.** A restore lost a verdict and its repair. The job refused that chip three times, with two spares waiting, and `supervise` said that nobody was named.

**Found by** an independent review of the operator's tools.

**Cause.** It chose hosts by the ledger alone. The folder's `convicted` has only serials, and a GPU's serial does not give its host.

**Fix.** A job that refuses such a chip notes its host in `launches/refused`. `supervise` then uses that host last, for as long as `convicted` has the chip, and logs how to end that. Nothing but the operator can know of the lost repair.

**Test.** `TestASupervisorLeavesOutAHostThatOnlyTheRunsFolderConvicts` and `test_a_job_notes_the_host_of_a_chip_that_only_its_folder_convicts`.

**Cost.** One refused start, and one more note in the folder.
