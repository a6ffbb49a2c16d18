# Another tool's `manifest.json` tainted a run

**How it showed.** An independent review of a newcomer's use of `Trainer` loaded a model from a folder with a registry's manifest. Every checkpoint was tainted, and a restart moved them aside and began at step 0.

**Cause.** The audit knew its manifest by the name alone. It also deleted and overwrote one that a script put into a checkpoint.

**Fix.** JSON that lacks the audit's keys is not its manifest, wherever it is looked for. What is not JSON still counts as damaged. A save into a folder that has such a file is refused. Tainted checkpoints no longer make way for step 0 without an order, except under `supervise`.

**Test.** `tests/torch/test_ownership.py`, and `test_a_final_model_brings_its_runs_taint` in `tests/torch/test_exports.py`.

**Cost.** A script must not use that name in a checkpoint.
