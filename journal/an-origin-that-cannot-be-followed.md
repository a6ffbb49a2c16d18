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
