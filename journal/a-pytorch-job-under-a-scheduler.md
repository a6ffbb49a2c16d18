# A supervised PyTorch job under Slurm, Kubernetes and `ft_launcher`

**The problem.** The only Slurm example trained the stand-in, and went on by a requeue. That cannot look back, since nothing starts the replayers.

| where the supervisor runs | result |
|---|---|
| In one allocation that includes the spares | Not built. The spares idle for the whole run, and a drained node is never replaced |
| **Outside, with a Slurm job for each start and each team of replayers** | Chosen. Spares are the scheduler's idle nodes |

`sinfo` alone is not enough: a node is "completing" for some seconds after the job stops, so the example lists the job's own nodes too.
The supervisor asks, and `srun` takes, at different moments. If another job takes the node between them, `srun` waits in the queue.

`make check-slurm` runs the `Trainer` example on six slurmds on one machine. The Kubernetes files do the same with a Job for each start. They pass the schemas, and `launch.sh` was run with the real `kubectl` only as far as it needs no server.

`ft_launcher` 0.4.1 is a fork of torchrun's agent, and sets the same variables and error file. So our rule for a retry holds unchanged. `make check-ft-launcher` kills a rank under both of its policies, and each job goes on from step 6 to the unbroken job's weights.
