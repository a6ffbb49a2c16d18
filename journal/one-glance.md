# One glance says that the audit is on, what it covers and what it costs

**The problem.** A trial as a user found that a loop printed nothing until it stopped. A healthy run's `status` had 19 lines, began with "no checkpoint is recommended", and listed nine caveats.
No metric gave the cost, the coverage or the log, so nobody could be warned before an incident.

| choice | options | why |
|---|---|---|
| When the first line is printed | As the audit is made; after the first gradient | The second. Only then are the coverage and the log known. It takes the place of two other lines. A job that compiles for long prints it late |
| What "healthy" means | Exit code 0; nothing is or was wrong, in doubt or undecided | The second. `status` exits with 0 for an open case and for a doubt that withdraws nothing, and neither may read as healthy. Nor does a stale answer |
| What stays in the short form | Only the step; also the command that proves it | The command stays. It is the one thing that a healthy PyTorch run's owner can do, and it holds the path |
| A figure that the job has not given | 0; no series | No series. A cost of 0 would read as good news. The odds are 0 if the job cannot name a chip, since that is known |

The last line gives the job's own grade, and says so: a chip that another run has named is known only to the service.
The cost is timed in one step of 50, and needs three timings, so a job of under about 200 steps has none.
