# `supervise` gives its verifier other arguments

**How it showed.** An independent review of the operator's tools passed `--resume "$REPLAYAUDIT_RESUME"` to a Lightning script that saves its arguments as hyperparameters. The proof withdrew the healthy run, and made a host a suspect.

**Cause.** A verifier's command gets `verify-only` in that variable, and a proof compares hyperparameters.

**Fix.** That value [keeps a verifier without its order from training](supervised-verifier-trains-a-second-job.md), and an empty one would still differ from a restarted job's path. So a proof leaves out the hyperparameters that are texts, paths or None, such as a name with the time too. No chip computes those, the save was read back, and one that matters shows in the steps. Numbers are still compared.

**Test.** `tests/frameworks/test_lightning_arguments.py`.

**Cost.** None.
