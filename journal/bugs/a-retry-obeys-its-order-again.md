# A retry obeyed its order again

**How it showed.** An independent review of the frameworks' adapters gave `from-scratch` to `torchrun --max-restarts`. After a crash the retry began at step 0, though it had certified checkpoints.

**Cause.** A retry has the same environment as the first try.

**Fix.** The folder notes the order with torchrun's agents and Slurm's job. Their retry takes it as spent once that job has saved. A first version counted a save that had only begun, and a review showed that this undid a rollback. So the retry takes only a checkpoint from after the order. Under `supervise` a path in the script is spent once the run has a checkpoint.

**Test.** `test_a_retry_obeys_an_order_again_only_until_its_job_has_saved` in `tests/torch/test_relaunch.py`.

**Cost.** One more note, `ordered.json`.
