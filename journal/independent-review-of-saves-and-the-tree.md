# An independent review of background saves, other ranks and the tree

All jobs ran as processes on one busy machine, without a GPU.

## What it found

| case | what happened | fix |
|---|---|---|
| A DeepSpeed script saves, deletes its save before, and is killed during the read-back | The new files had no manifest, and the certified ones were gone. The restart had nothing to resume from | Saves that a script makes itself are read back before they return, unless they are asynchronous |
| Lightning with `save_last` is killed during its first read-back | The step's note of an unfinished save had only the second name. The first file passed for other training, and the restart was refused | The note lists every name |
| A loop with a data loader in `extra` restarts on other ranks | By reading: each rank took an old rank's position. There was a warning if the positions differed, and none if all had the same count | It is refused, unless `check_data` is off |

The tests are in `tests/frameworks/test_kills_after_saves.py` and `tests/torch/test_other_ranks.py`.

The first fix gives DeepSpeed and synchronous Megatron jobs back the stall that they had before. To
avoid it, a restart would have to finish a read-back from stored fingerprints. That is not built. It
would also protect a Megatron script that deletes as soon as it has finalized an asynchronous save.

To refuse every value of `extra` that differs between ranks was the other option for the third. That
would also refuse a best loss that only rank 0 tracks, so those keep their warning.

## What held

- Run folders that 25607662 wrote under DDP, FSDP2, tensor and pipeline parallelism restarted. Each
  was proved, over old step logs alone and over old and new ones together.
- A failed save was made up for in mid-step, with dropout and each rank's own buffers. A restart from
  that had the same bits, and a proof reached it across the tainted checkpoint.
- A repair during a slow save, and a script that raises during one, kept that checkpoint.
- A report-only job trained on after its read-back raised an error.
- With three in ten of the tree's pushed messages lost or damaged, a job finished with all of its
  checkpoints, and its processes then ran a second audit.
- In a vote of ten replicas, where some get the ballots at second hand, only the faulty one was accused.

By reading, a two-byte mark that matches by chance cannot give a wrong `clean`. It only misplaces a
difference that the digest has found, and the state after each step is still compared in 64 bits.
