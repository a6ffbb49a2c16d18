# A run could begin from a rotten checkpoint, and certify it

**How it showed.** An independent review changed a weight in another run's checkpoint. A new run began from it, and certified it `screened`, although the manifest beside
it gave another digest. It also changed the checkpoint that a run had begun from. A restart trained on from that without a word.

**Cause.** Only a run's own checkpoints were hashed before they were used.

**Fix.** Two hosts hash an adopted checkpoint at every start from it, subfolders too. The job is refused if a file differs from another run's manifest, or from what this run first found.

**Test.** `tests/torch/test_keeping.py::test_a_new_run_does_not_certify_another_runs_checkpoint_that_has_rotted`, and
`test_a_restart_does_not_go_on_from_an_adopted_checkpoint_that_has_rotted`

**Cost.** A restart from it reads it twice more. To begin from another run's checkpoint that you have edited, delete its manifest.
