# What became of the leads on frameworks and restarts

Independent reviews had left these untried. "Read" means that we ran nothing.

| lead | outcome |
|---|---|
| Exports from another rank, on a full disk, or by `save_16bit_model` | [Mended](bugs/odd-exports-lose-their-taint.md) |
| `Trainer` on more ranks; reloads every second epoch; folders in a report-only job; `--local_rank` | [Mended](bugs/small-gaps-in-frameworks-starts.md) |
| A proof from a copy with `group_by_length` | It passed, and so did a restart. The rows had one length |
| The same with a stream that begins again | `Trainer`'s own resume gives other data. The first try withdraws, and the command's second gives all back. A restart is refused, with a way on |
| Fine-tuning in place | The script replaces its own base. A verifier's `from_pretrained` then fails, before any step |
| Megatron-Core with tensor parallelism under kills | It held, for an end of all ranks after two saves: `test_a_tensor_parallel_job_that_dies_after_each_save_keeps_its_bits` |
| Late sums into views of one buffer | It held: `tests/torch/test_late_views.py` |
| The preemption's checkpoint, SIGUSR1, SIGTERM, a retry's order, a script's own `manifest.json`, bare `torch.save`, hidden inputs, a bad reader on rank 0 | Mended earlier. Each has its entry |
| Lightning's restart forgets which checkpoints it had spared | Read, and true. They cost disk until you delete them |
| Retention deletes withdrawn checkpoints | Read. Only those that a certified checkpoint of the job's own past has overtaken, unless the job is report-only |
| No proof compares the random state of an epoch's start | Read, and true. It is read back as it is saved. A wrong one gives another first batch, which the check of the data's position refuses if the run had drawn the next |
| A named, unaudited checkpoint escapes `REPLAYAUDIT_ACCEPT=clean` | True of a new run, which takes it as given, as the guide says |
| A report-only Lightning restart gets its random state back | Read, and true. It then has an unbroken job's bits, and not an unaudited restart's. Without that, a proof across the restart would withdraw a healthy run |
| A rescue's count of tokens; TRL; `accelerate launch`; `scale_batch_size`; a paused job beside its successor; anything on a GPU | Not tried |
