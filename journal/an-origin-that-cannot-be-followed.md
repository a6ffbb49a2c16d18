# An origin that cannot be followed is in doubt

A run that begins from another run's checkpoint inherits what is found out about that. We had treated a `clean` origin as beyond question unless the same
service disputed it. That gave three wrong answers of `clean`: a dispute in another service, a halt in the origin's run, and a checkpoint that was copied out alone.

## A mark that reaches clean checkpoints

| option | result |
|---|---|
| Mark the origin as doubted | Tried earlier. A doubt is about unproved steps, so it missed a `clean` heir |
| Mark it as disputed | Tried earlier. The heir had nothing to resume from, even with `--accept-doubtful` |
| A third mark: doubted, even if clean | **Built.** It is given for a halt, for an origin that another shared service holds, and for one whose folder cannot be seen. It passes on to the heirs of heirs |
| Give it also if this service knows the run, but cannot see its folder | A trial broke two tests of nodes that see no folders. It would only guard unproved checkpoints, which are no longer recommended |

A one-machine run has its own service, which no other can ask. So that service keeps its disputes and its halt in `service/distrust.json`, and writes that before it acknowledges the evidence.
The file has facts about steps. A file for each checkpoint would have been simpler, but the judge remembers only 4,096 checkpoints. To let the heir's service replay the other's ledger entries would have fed it a file that any host can write.

A job now refuses a checkpoint whose run's folder it cannot find. The search had found too much: the new run has the old one's key, so it took the copy for its own. The run's name in the manifest decides now.

## A halt is lifted by naming a checkpoint

The service had inferred the operator's choice from the first checkpoint of a later attempt. But a job under `repair` begins attempts by itself, and `resume` then gave step 40 as `clean`, which nobody had chosen.
`lift-halt --trust` now records the choice. A step from before the halt is in doubt unless it led to that checkpoint. One test on a lineage answers for the run, for its heirs and in the note above.

- The doubt also covers checkpoints from after the lift that descend from such steps. The old rule went by the time of the certificate, and offered those.
- The choice can be made again. Without that, a run whose halt an earlier release had lifted would be in doubt for good.
- A second halt at first brought back, for `--accept-doubtful`, what was left at the first. An older test caught that.
- During a halt retention deleted all but the newest checkpoint from before it, and so the one to go back to. The service now tells it of no certificate until there is a choice.

`status` had a like fault on a node that sees no folders: it took the training with the newest checkpoint for the present one. It now goes by the newest report.

## Cost

Nothing in a step. A node reads the folder of a `clean` origin for each answer, as it did for an unproved one. A run must keep that folder in sight. One that began from a run of another shared service is never recommended.
A checkpoint that has left its run's folder needs that folder, or must lose its manifest. A job that trains on through a halt keeps all its checkpoints.

**Not covered.** Evidence that still waits in a spool of the origin's own service counts only once a command has started that service. A run whose own folder moves to another service takes nothing along but its notes.

**Tests.** `origins_test.go` and `halts_test.go` in `cmd/replayaudit`, and `test_a_checkpoint_that_was_copied_out_alone_is_refused`.

## What passes from run to run, in 0.4.0

If both runs have the same service, any later doubt about the checkpoint that a new run began from makes the new run's doubtful too, until it is proved there. A later dispute of it disputes them, and a halt of its run puts them in doubt, even if they are `clean`.

`resume`, `supervise` and a restarting job also read the doubts in the other run's folder, in case its evidence was lost and the nodes cannot see it.
If the other run's folder is later moved or renamed, what is found or noted there reaches them once a job has started in it. A halt counts under all of the folder's names. A halt in a copy does not count while the original is there, and otherwise counts as after a move.
If they have different services, as one-machine runs do, the new run's service reads the other's folder for each answer, and heeds the doubts, disputes, halts and proofs that are noted there.
**So keep that folder in its place, or leave a link there.** While the service cannot see it, the new run's checkpoints are doubtful, even `clean` ones.
So they are if the other run has ever had another shared service, which may know more than the folder. Use one service for both.

**Weights alone bring their checkpoint's grade and marks too,** if another run audited it: those of TorchTitan's `initial_load_path`, Hugging Face's and PEFT's `from_pretrained` and `load_adapter`, Lightning's `load_from_checkpoint`,
DeepSpeed's `load_module_only` and a Megatron `load` before the optimizer is made. Such a run can be proved once a `clean` copy has the same weights. So it is with a final model: `save_pretrained`, `save_16bit_model`, Lightning's saves without a grade and TorchTitan's last leave a note of their run in a folder `replayaudit-weights`.
A file from a script's own `torch.save` or safetensors' `save_file` is noted in its run's folder, and counts once it is given to `load_state_dict`. That folder is found by an extended attribute of the file, or up to two levels above it.
So do tensors from `safe_open`, and from the `state_dict()` of a model that was loaded in any of these ways.
A module in `extra` counts like the model, and a script's later phase starts with the worst grade of its earlier ones.
Weights that are loaded after the first step's gradient are vetted in the same way at the next checkpoint, and begin a new attempt. Copies of them count then only if their file was read since, and given to no other model.
Of the run's own files, one counts if it is tainted, or from steps that a restart gave up. No proof covers those, so remove such files before a restart.
If a full disk keeps a run from noting a file, a job that begins from it is refused.

- **A new run learns another run's marks from that run's service or folder.** While a one-machine run's spools hold an unread finding, its heirs are in doubt.
  A doubt that their common service has not heard of reaches it only if the nodes or `resume` can see the other run's folder. If neither can, the new run is in doubt until that checkpoint is proved, or an operator runs `replayaudit end` for the other.
  A dissent in a copy of a run's folder reaches the original and its heirs only if all have one service.
  A folder counts as unseen if it has over 1,024 origins or 8,192 notes, or once the folders of a run's origins have taken 3 s or had that many notes. `resume` reads the newest 64.
- **A run's halts and disputes stay in its service's ledger.** Its folder notes only which ledger that is, and what it must have. A job under another service asks the former one as it starts, and learns nothing that is found later. If that is gone, the job goes on as after a restore. While its own service is away, a job restarts unasked, and `resume` judges what it saves.
