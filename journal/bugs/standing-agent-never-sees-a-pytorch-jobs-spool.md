# A standing agent never saw a PyTorch job's evidence

**How it showed.** With the systemd unit or the Helm chart, and `REPLAYAUDIT_SPOOL` as documented, nothing was certified.

**Cause.** The job added its host's name to that path, and so wrote one folder deeper than the agent looks.

**Fix.** A folder with an agent's lock file is used as it is. A job with no service of its own setting asks that agent's service where to resume.

**Test.** `test_the_spool_of_a_standing_agent_is_used_as_it_is` in `tests/torch/test_restarts.py`.

**Cost.** The agent must have started once before the job does.
