# Hosts from a command

## The problem

`supervise` took only a fixed list. So a lab had to hold its spares idle in the job's own allocation, and
a run ended once they were used up, though the scheduler had more.

## Options

| option | outcome |
|---|---|
| A client for each scheduler | Not built. Slurm and Kubernetes already have commands that print hosts |
| Ask once, at the start | Not built. That is `--hosts "$(...)"`, and the list is old by the time of a naming |
| **Ask a shell command each time, and take its answer only as candidates** | Chosen. The service's record is looked up for each, as with a fixed list |

## What each rule is for

- **The job's hosts stay first, in their order.** Otherwise a newly idle host at the head of the list would move every
  rank, and leave fewer places that a verifier may take.
- **A host that is no longer listed counts as removed only if something is held against it.** A hook drains a named host,
  so it vanishes too, and `--removals-per-hour` must still see that. A whole new allocation must not trip it.
- **Such a change does not reset the count of fruitless starts.** A scheduler that gives other hosts each time would keep
  a broken job restarting for ever.
- **A job that may shrink still waits for all its hosts.** Slurm lists a node as completing for a while after a job,
  and a smaller job stays small until its next start.
- **An answer that is no list ends the supervisor at once, but only before the first good one.** Later it is more likely
  the scheduler's trouble than a typing error, and is waited out.
- **Spares are asked for once, with no wait.** The job trains meanwhile, and its own hosts look back if none came.
- **The unfit hosts go to its input.** One argument is limited to 128 KiB, which the hosts of a large job exceed.
- **Ranges such as `n[1-4]` are refused.** `scontrol show hostnames` expands them, with all of Slurm's rules.

## A wrong guess

Every flag is checked for a `$variable` that no shell has expanded. That refused each command which used `$(...)`, until
this flag was listed as free text.

## What is left

- A verifier beside the job keeps the hosts that it first got, until the job's next start.
- Nothing tells the command when hosts are free again. `COMMAND` must claim and release them, as `srun` does.
- A heading that looks like a name, such as `NODELIST`, is taken for a host.
- It was tried with shell commands, and not under a real Slurm.
