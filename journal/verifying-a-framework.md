# Verifying a framework's job

A verifier runs the job's own script, and that script saves, prunes and logs in the live run's folder. Our Megatron example
alone appends to a log and rewrites `latest`, in code that no adapter sees.

| option | why not, or why |
|---|---|
| Skip the framework's saves in each adapter | Misses all that the script does by itself. We still do it, to save time |
| Patch `open`, or add an audit hook | Misses `torch.save`, safetensors and child processes |
| Landlock, or only read-only mounts | Safe, but an unchanged script dies at its first log line |
| Read-only mounts, with overlays in memory | Chosen. The kernel enforces it, and the script notices nothing |

The first three were reasoned about, not built. The audit is constructed outside that view, since an agent or an embedded service that
it starts must see the real files. A proof from step 0 hides what the run has written beside its checkpoints, or the script would resume.

The verifier certifies a copy of the original checkpoint. Letting it save its own would scatter the files over the ranks' private overlays.
A hard link would be cheaper than a copy, but after a rollback a framework overwrites its files in place.

## The second verifier

Each verifier that differs leaves a digest of each rank's result in `dissents/`. If all ranks find their digest there from another host, the
original stands alone, and its step is withdrawn. Both verifiers run today's code, so their agreement names nobody where witnesses were possible and did not
agree. Where none are possible, the rule for witnesses applies, and the rank must also have matched an earlier step of the proof.

Deleting proved logs would have made a framework's restart look like a new run, and a rollback unprovable. So only their claims go.

## One verifier's word

An independent review found that a checkpoint which one verifier had refuted, naming nobody, was still what `resume` offered.

| option | why not, or why |
|---|---|
| An unresolved case | A taint is final, so one slip of a verifier would cost a sound run all later work |
| Doubtful, but still offered | A scheduler does not read warnings |
| [Withdrawn](doubting-earlier-steps.md) until a proof covers that step | Chosen. It rides on a report, so no case is opened. `supervise` does not stop for it, or a verifier with another library would roll a sound job back for ever |

A job that can never be proved must not lose its checkpoints to a mere try. So a verifier keeps quiet if it had an alarm, if its second try wavers, if a replay sides
with the log, if several hosts begin with other batches, or if step 1 differs and cannot be run again. But a changed script, or a verifier's slip that no alarm sees, looks just like
the original's wrong sum or update, and withdraws too. Four old cases demanded otherwise, and now demand that a sound proof gives the checkpoint back.
We first left out a proof whose steps all match, but not its end. A wrong counter in `extra` then stayed on offer, so that withdraws too, unless every rank differs.

## Two chips with one defect

The same review got a wrong `clean` from a verifier whose rank 1 had the original's very defect. A lasting defect is there by the proof's last step, so that step and its update
are sampled, for the price of about one step. We send no case: its work would count as the run's own. The proof's steps are withdrawn, and the next verifier names the original.
A defect that both chips show only on rare inputs can still pass, and so can one in the gradient of a job that cannot run a step again.

## Following

A follower that remembered its copies leaked them at each restart, so it now prunes by the service's list. It names its target in the file `verifying`, which retention
honours: otherwise a run that saves faster than a verifier starts is never proved. One file leaks at most one checkpoint in a crash. The kernel ends its job if it is killed.

## What a framework's proof repeats and compares, in 0.4.0

If the script trains in several phases, the verifier first trains the earlier ones again, from step 0. If the first weights then differ, the command tries up to twice more, and resumes those phases where the run did. Prove those checkpoints first, and keep them until then.
Where a `Trainer` was restarted, the verifier skips the evaluation that the restart skipped, and starts new persistent workers as it did.
Under DeepSpeed, TorchTitan and Megatron-Core, the verifier runs the script on from the target's save, which it may read, until the next step begins. Later proofs begin at its copy only if each rank drew the run's random numbers there.

The verifier saves nothing. As it starts it copies the checkpoint to `FOLDER/attempt-A-step-S-verified/`, and until then the run does not prune it. If every step matches, and the copy holds what
the verifier would have saved (the state of callbacks and loaders, the best metric, the scores of Lightning's best checkpoints, and DeepSpeed's `client_state` too; but not logs, progress counters or hyperparameters that are texts), the copy is certified `clean`, and a restart resumes from it.
