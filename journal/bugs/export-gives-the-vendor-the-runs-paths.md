# `export` gave the vendor the run's paths

**How it showed.** After a naming in a PyTorch job, the bundle's `verdict.json` had the run's folder, the paths and states of its doubtful checkpoints, and any other suspects.

**Cause.** `export` wrote the service's whole answer, less the folder. That answer had since gained a summary of the doubts.

**Fix.** The summary is left out too.

**Test.** `TestABundleHoldsNoneOfTheRunsPaths` in `cmd/replayaudit`.

**Cost.** None.
