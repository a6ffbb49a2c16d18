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
