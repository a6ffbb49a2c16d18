# Keeping a job off a named chip

**The problem.** At 9d861bf a job that was started again on a named chip logged one warning, if it was a PyTorch job, and went on earning certificates.
`torchrun --max-restarts` does exactly that. Only `supervise` and the Slurm prolog kept the host out.

**The rule.** With `on_error="stop"`, a job does not run on a chip that is named in any run and not repaired. With `continue`, `repair` or `report_only` it does,
its reports list the chips, and `status` and the dashboard say so. Its unproved checkpoints are [doubtful](doubting-earlier-steps.md).

## When the service does not answer

Healthy training never waits for the service, and a job cannot know that it is healthy without asking.

| option | why not, or why |
|---|---|
| Wait for an answer | An outage of the service would stop every restart in the fleet |
| Start regardless | The commonest case would get through: a job convicts a chip during an outage, and is restarted in place |
| Never ask, and read the agents' feedback | A new run has none yet. An old run's is stale once its agent has gone, so a repaired chip would be refused for ever |
| **Ask for a second; then go by what is known; and keep listening** | Chosen |

So rank 0 asks once, whatever the job's size. An answer is final, since only the service names and only it knows of repairs. Without one, the job refuses
the chips that its feedback lists or that its own run has convicted, and starts on any others. That can refuse a chip that was repaired during the outage, and the message says so.
If the job has started on a named chip, it learns that with its first feedback: the heartbeat reads it, the next tally tells all ranks, and the job stops.
That also stops a run whose chip is named by another run meanwhile.

What it trained until then is still graded by its checks. For an exact job that is sound, as `clean` does not rest on any chip's health.
Otherwise the job's last checkpoint lists the chip, which makes the whole attempt doubtful.

## What was not obvious

- A job whose agent is run by the operator may have no address to ask. The agent now leaves its own in the spool.
- A job with its own service could never have recorded a repair, since only commands that take a run could reach that service. `--service` now takes the folder.
  Such a job starts its service for the question only if it has convicted one of its present chips.
- With TLS a hostile run could name a victim's serial, and keep it from starting. So there the verdict must be against one of the job's own hosts, as for witnesses.
- We first raised `ValueError`. The drill then took a refusal for a broken trainer, and we nearly taught it to go on with `repair` when no spare is left, which the
  scenario *no-spare* rightly failed. `StoppedError` already means "replace the host and resume", so every scheduler does the right thing with it.
- The tests shared one service, and their chips have the same serials. Each test now has its own.
