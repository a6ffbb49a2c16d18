# A restart asked before the service had heard of a failed sample

**How it showed.** A sample convicted a chip while the service was away. The service came back, answered the restart before the agents had reached it, and the job trained on from a corrupt checkpoint.

**Cause.** The job left what it had withdrawn only in the spools.

**Fix.** It also notes the steps in `withdrawn/` in the run's folder. `resume` and `supervise`, and so every job, pass over the unproved checkpoints there.

**Test.** `test_a_restart_does_not_outrun_the_evidence_even_if_the_script_names_a_path` in `tests/torch/test_restarts.py`; `TestWhatTheJobHasWithdrawnIsNotOfferedBeforeTheServiceHearsOfIt`.

**Cost.** One empty file for each failed sample. The note outlasts a proof, so of those steps only `clean` copies are offered again.
