# Bugs

One file for each: how it showed, its cause, the fix, the test and the cost. [The README](../../README.md#known-issues) lists those that are open.

- [`--hosts-from` takes a heading for a host](a-heading-is-taken-for-a-host.md)
- [`..` led elsewhere from a linked working folder](dots-lead-elsewhere-from-a-linked-folder.md)
- [A backup hung on a paused node](backup-hangs-on-a-paused-node.md)
- [A backup replaced a symbolic link](a-backup-replaces-a-link.md)
- [A bad cable shielded a faulty chip (narrowed, and still open)](a-bad-cable-shields-a-faulty-chip.md)
- [A bad cable to a relay got a healthy chip named (narrowed, and still open)](a-bad-cable-to-a-relay-gets-a-healthy-chip-named.md)
- [A batch at an odd address got a healthy chip named](a-batch-at-an-odd-address-names-a-healthy-chip.md)
- [A blind agent hid a deleted checkpoint](blind-agent-hides-a-loss.md)
- [A brief outage hid the proved checkpoint](brief-outage-hides-the-proved-checkpoint.md)
- [A buffer that one rank wrote after its early tally stopped a healthy job](a-late-buffer-stops-a-healthy-job.md)
- [A caller with no credential could exhaust a node's memory](no-credential-needed-to-exhaust-a-nodes-memory.md)
- [A case from before a repair barred the repaired chip](old-case-bars-a-repaired-chip.md)
- [A case with several suspects outlasted the repair](a-case-with-several-suspects-outlasts-the-repair.md)
- [A change of service dropped some marks](a-change-of-service-drops-some-marks.md)
- [A change of weights before the gradient was counted to the step before](a-change-before-the-gradient-counts-to-the-step-before.md)
- [A changed constant sent a healthy run back](a-changed-constant-sends-a-healthy-run-back.md)
- [A changed frozen weight that a Lightning module's `state_dict` leaves out was not missed](a-weight-that-state-dict-leaves-out.md)
- [A changed hook heard of no standing verdict](changed-hook-hears-of-no-standing-verdict.md)
- [A checkpoint could make the unpickler follow any pointer](the-unpicklers-allow-list-is-not-memory-safe.md)
- [A checkpoint of a folder with the same key destroyed earlier training](a-folder-with-the-same-key-destroys-earlier-training.md)
- [A checkpoint that the script named was swapped for another](a-named-checkpoint-is-swapped.md)
- [A checkpoint that verifiers had refuted stayed on offer](refuted-checkpoint-stays-on-offer.md)
- [A checkpoint that was put back stayed lost](restored-checkpoint-stays-lost.md)
- [A checkpoint with an adapter was certified though it lacked trained weights](an-adapters-checkpoint-lacks-trained-weights.md)
- [A chip that always gave NaN in a sharded update was never named](nan-from-a-sharded-update-is-never-named.md)
- [A chip that always got one total's checksum wrong was never named](repeatable-checksum-error-blocks-the-job.md)
- [A chip that always miscast its shard for FSDP2's gather passed every sample](a-wrong-cast-before-a-gather-passes-every-sample.md)
- [A chip that damaged messages both ways was named late](chip-that-damages-both-ways-is-not-named.md)
- [A chip that damages messages at random was named too late (narrowed, and still open)](random-message-faults-miss-the-deadline.md)
- [A chip that had trained on one host cast no doubt when it was named](a-one-host-chip-casts-no-doubt.md)
- [A chip that spoilt a PyTorch job's checkpoints was never suspected](pytorch-chip-that-corrupts-checkpoints-is-never-named.md)
- [A chip that spoilt every checkpoint was never named](chip-that-corrupts-checkpoints-is-never-named.md)
- [A chip that was named in another run left no doubt](chip-named-in-another-run-leaves-no-doubt.md)
- [A `clean` copy held a best metric that nothing had proved](clean-copy-has-an-unproved-best-metric.md)
- [A `clean` copy held a file that nothing had proved](clean-copy-has-an-unproved-file.md)
- [A `clean` copy held a wrong, infinite best score](infinite-best-score-is-clean.md)
- [A `clean` copy held scores that nothing had proved](clean-copy-has-unproved-scores.md)
- [A `clean` copy held the verifier's wrong `extra`](clean-copy-has-the-verifiers-wrong-extra.md)
- [A clean step 0 was given in place of what another run's naming had put in doubt](clean-step-0-is-given-for-a-chip-named-elsewhere.md)
- [A coarse clock misleads a DDP job's restart](a-coarse-clock-misleads-a-ddp-restart.md)
- [A cold start lost verdicts though `--cluster` named the replaced machine's successor](cold-start-overlooks-a-listed-successor.md)
- [A cold start waited for 75 syncs in a row](a-cold-start-waits-for-75-syncs.md)
- [A collective that failed, or a group that was destroyed, stopped a healthy job](a-failed-collective-stops-a-healthy-job.md)
- [A collective that was never awaited stopped a healthy job](a-collective-that-is-never-awaited-stops-a-healthy-job.md)
- [A command on another machine took a running job's ledger](second-writer-of-an-own-ledger.md)
- [A compressing hook made a healthy suspect](a-hooks-freed-buffer-makes-a-suspect.md)
- [A conjugate buffer tainted every checkpoint](a-conjugate-buffer-makes-suspects.md)
- [A conviction inside a gap of the ancestry tainted nothing](a-conviction-inside-a-gap-taints-nothing.md)
- [A copy from within an epoch excused a fault that showed on one chip](an-inexact-start-excuses-one-chips-fault.md)
- [A counter in `extra` passed for a setting, and excused a fault](a-counter-passes-for-a-setting.md)
- [A crash after one verifier's dissent ends `supervise`](a-crash-after-one-dissent-ends-supervise.md)
- [A crash after the advised path sent `supervise` back](a-crash-after-the-advised-path-goes-back.md)
- [A crash ends a job that trains on in doubt](crash-ends-a-job-that-trains-on-in-doubt.md)
- [A crash in the inquest forgot a PyTorch sample that had failed](a-crash-forgets-a-failed-pytorch-sample.md)
- [A crashed job could not restart without the service](a-crashed-job-waits-for-the-service.md)
- [A damaged cached normal number is proved](a-damaged-cached-normal-is-proved.md)
- [A damaged call was repeated on the damaged connection](a-damaged-call-is-repeated-on-the-damaged-connection.md)
- [A damaged generator passed through a `clean` copy](an-unproved-generator-becomes-clean.md)
- [A damaged index delivered wrong weights as clean](a-damaged-index-delivers-wrong-weights.md)
- [A damaged position of a generator passed for further draws](a-generators-position-passes-for-further-draws.md)
- [A damaged `secret` made the folder another run](a-damaged-secret-cuts-a-folder-off-from-its-run.md)
- [A DDP job restarted with other bits if the audit had the bare model, or within an accumulation](ddp-restarts-with-other-bits.md)
- [A DDP job that made a backward pass before its `Audit` crashed at every restart](a-dry-run-crashes-every-restart.md)
- [A DDP job whose steps cannot be run again restarted with other bits](job-without-reruns-restarts-with-other-bits.md)
- [A DDP whose gradients were dropped counted as not yet trained](a-ddp-with-dropped-gradients-looks-untrained.md)
- [A dead mount hid an origin's doubt](a-dead-mount-hides-an-origins-doubt.md)
- [A DeepSpeed checkpoint with a wrongly written buffer was certified](deepspeed-buffers-not-read-back.md)
- [A DeepSpeed job got an earlier experiment's weights](deepspeed-resumes-another-experiment.md)
- [A DeepSpeed restart draws another first batch](a-deepspeed-restart-draws-another-first-batch.md)
- [A DeepSpeed script that loaded nothing started over, and overwrote earlier training](deepspeed-starts-over.md)
- [A delivered model had other names than the model](a-delivery-has-other-names-than-its-model.md)
- [A dissent in a copy missed the original](a-dissent-in-a-copy-misses-the-original.md)
- [A dissent's note was removed before the service had heard of it](a-dissents-note-is-removed-unheard.md)
- [A failed checksum in the second run after a restart named nobody](an-alarm-in-a-restarts-second-run-is-dropped.md)
- [A failed checksum was excused if an operand was NumPy's](a-failed-checksum-beside-numpy-is-excused.md)
- [A failed first save blocks every restart](failed-first-checkpoint-blocks-restarts.md)
- [A failed sample left the corrupt rescue checkpoint on offer](failed-sample-leaves-corrupt-rescue-on-offer.md)
- [A failed sample whose case was still open left no note in the folder](an-open-failed-sample-leaves-no-note.md)
- [A failed start added an error at exit](a-failed-start-adds-an-error-at-exit.md)
- [A failover forgot a member](failover-forgets-a-member.md)
- [A fast clock put a start after a repair](a-fast-clock-puts-a-start-after-a-repair.md)
- [A fault after a restart within an epoch was withdrawn from the wrong step](a-fault-after-an-inexact-restart-is-misplaced.md)
- [A fault hides in a first run that never repeats](fault-hides-in-a-first-run-that-never-repeats.md)
- [A fault in a compiled kernel that only one stage has named nobody](a-fault-in-one-stages-compiled-kernel-names-nobody.md)
- [A fault in a pipeline's first step was seen, and applied](fault-in-a-pipelines-first-step-is-applied.md)
- [A fault in the verifier got a chip of the run named](faulty-verifier-gets-a-healthy-chip-named.md)
- [A fault under ZeRO 3 made every rank a suspect](a-fault-under-zero-3-has-healthy-suspects.md)
- [A faulty chip was taken for the script](faulty-chip-is-taken-for-the-script.md)
- [A faulty switch got healthy chips named](faulty-switch-gets-a-healthy-chip-named.md)
- [A file from given-up steps blocks a healthy run's proof](a-file-from-given-up-steps-blocks-a-proof.md)
- [A fine-tune of a tainted run's final model was `clean`](a-fine-tune-of-a-tainted-model-is-clean.md)
- [A first run that did one more backward pass through a second network stopped a healthy job](a-first-run-that-does-more-stops-a-job.md)
- [A first try with an inexact start left healthy suspects in a faulty run](a-first-try-leaves-healthy-suspects.md)
- [A flip after a product's rounding was missed on a CPU](fault-tests-that-the-screen-cannot-pass.md)
- [A flip in the audit's copy of the state gave a corrupt `clean` checkpoint](a-state-is-adopted-unchecked.md)
- [A folder that was rolled back in place reused an attempt's number (narrowed, and still open)](folder-rolled-back-in-place-reuses-an-attempt.md)
- [A folder's failed attempt tainted the training that it then took in](heirs-old-attempt-taints-its-training.md)
- [A follower with a larger quota hid a full ledger](larger-quota-hides-a-full-ledger.md)
- [A former agent's credential blocked a service without TLS](leftover-credential-blocks-a-plain-service.md)
- [A framework that woke in a save overwrote its successor's checkpoint](a-woken-framework-overwrites-its-successor.md)
- [A framework's failed save cost the rescue that followed](a-failed-save-costs-a-frameworks-rescue.md)
- [A framework's job on one misreading host marked every checkpoint as damaged](a-lone-reader-condemns-a-frameworks-checkpoints.md)
- [A framework's proof gave back a checkpoint that it passed without comparing](frameworks-proof-gives-back-what-it-passes.md)
- [A framework's restart took a read error for absence](a-frameworks-restart-takes-a-read-error-for-absence.md)
- [A framework's script that just exited left its last update unchecked](a-silent-exit-leaves-the-last-update-unchecked.md)
- [A frozen network that was built in `on_fit_start` tainted a healthy Lightning job](a-late-frozen-network-taints.md)
- [A full disk under the ledger paged nobody](a-full-ledger-disk-pages-nobody.md)
- [A full folder killed rank 0 of a job that repairs, and left the others waiting](full-folder-ends-a-job-that-repairs.md)
- [A full ledger said that all was well](full-ledger-says-all-is-well.md)
- [A full replay missed an error in the sum of the micro-batches](full-replay-misses-the-sum-of-micro-batches.md)
- [A full replay missed micro-batches that were added in mid-run](full-replay-misses-added-micro-batches.md)
- [A function that reads its summed gradient had other bits after a restart](a-restart-keeps-a-run-with-other-buckets.md)
- [A further optimizer whose state began as zeros passed for a saved one](zeros-pass-for-a-saved-optimizer.md)
- [A fused optimizer dropped the fingerprints of gradients that it had yet to read](a-fused-optimizer-drops-gradients-fingerprints.md)
- [A generator's position that moved after a save was proved](a-position-that-moves-after-a-save-is-proved.md)
- [A GPU's checks could not be launched for some healthy jobs](a-gpus-checks-cannot-be-launched.md)
- [A GPU's one-off errors in products never named it](a-gpus-one-off-errors-never-name-it.md)
- [A group that was added for weights outside the model made every later checkpoint unusable](an-added-group-makes-checkpoints-unusable.md)
- [A grown cluster became two ledgers after a disk swap](grown-cluster-splits-after-a-disk-swap.md)
- [A halt hid behind another name or a later attempt](a-halt-hides-behind-another-name-or-attempt.md)
- [A halt missed some heirs](a-halt-misses-some-heirs.md)
- [A halt was lost with its ledger, and a healthy run could not leave one](halt-is-lost-with-its-ledger.md)
- [A halt was lost with its spools](a-halt-is-lost-with-its-spools.md)
- [A hangup or a closed log left the job unwatched](supervise-dies-and-leaves-its-job.md)
- [A healthy pipeline was suspected on an older PyTorch](healthy-pipeline-is-suspected-on-old-pytorch.md)
- [A healthy run lost its checkpoints when its origin's proof was pruned](pruned-proof-doubts-the-heir.md)
- [A healthy step was redone as another step](step-is-redone-with-other-bits.md)
- [A healthy `Trainer` run stays withdrawn if an inexact restart's checkpoint is pruned](a-pruned-inexact-restart-cannot-be-proved.md)
- [A hidden write got a healthy chip named](hidden-write-gets-a-healthy-chip-named.md)
- [A hook could not call `replayaudit`](a-hook-cannot-call-replayaudit.md)
- [A hook's limit was saved up](hook-limit-is-saved-up.md)
- [A host that had filled the ledger could not be revoked](a-full-ledger-refuses-a-revocation.md)
- [A host's certificate can make a node read without end](a-certificate-makes-a-node-read-without-end.md)
- [A hung home folder kept a node from starting](a-hung-home-folder-keeps-a-node-from-starting.md)
- [A job could hang as its audit ended during a background save](a-job-hangs-as-it-ends-during-a-background-save.md)
- [A job crashed on storage without hard links](storage-without-hard-links.md)
- [A job on NCCL could not start if its hosts' names led to loopback](gloo-binds-by-the-hosts-name.md)
- [A job that had ended was shown as silent](last-report-is-lost-after-a-backlog.md)
- [A job that kept its checkpoints got slower with each one](kept-checkpoints-slow-a-job-down.md)
- [A job that woke after its successor took the run back](a-woken-job-takes-its-run-back.md)
- [A job whose last save failed exited with 0](a-failed-last-save-ends-well.md)
- [A second `Trainer` inherited the first one's patience](a-second-trainer-inherits-patience.md)
- [A wrong export that a restart moves aside can lack its mark](a-wrong-export-that-is-moved-aside-has-no-mark.md)
- [`eval_on_start` ended a restarted job](an-evaluation-on-start-stops-a-restart.md)
- [A `Trainer` restart loses an epoch's evaluation (open)](a-restart-loses-an-epochs-evaluation.md)
- [Queued notes gave a restart other bits](queued-notes-change-a-restart.md)
- [A job trained on a chip that its reopened case had convicted](job-trains-on-a-chip-that-its-reopened-case-convicts.md)
- [A job without a credential could never ask the service](job-without-a-credential-cannot-ask.md)
- [A job's evidence went to the previous job's service](evidence-goes-to-another-jobs-service.md)
- [A job's own service could answer before it had read the evidence that waited](own-service-answers-before-reading-its-spools.md)
- [A job's own service hung commands and restarts](own-service-hangs-commands-and-restarts.md)
- [A job's own service that could not become ready hung its commands](a-jobs-own-service-hangs-commands-and-restarts.md)
- [A kernel's own compiler flags got a healthy chip named](a-kernels-own-flags-get-a-healthy-chip-named.md)
- [A kill between two hosts' reports failed a generated job](a-kill-between-two-reports-fails-a-test.md)
- [A kill in a save sent a report-only job to step 0, or tainted it](a-kill-in-a-save-starts-a-report-only-job-over.md)
- [A kill in the first checkpoint's read-back blocked every restart](kill-in-the-first-read-back-blocks-restarts.md)
- [A kill while a checkpoint was moved aside blocked restarts](kill-while-moving-aside-blocks-restarts.md)
- [A killed `verify` never passed on what its job had refuted, or given back](a-killed-verify-keeps-what-it-refuted.md)
- [A label in an optimizer's group kept a wrong update from naming its chip](a-label-excuses-a-wrong-update.md)
- [A large checkpoint that had lost its files was recommended](large-rotten-checkpoint-is-recommended.md)
- [A late alarm made `resume` give step 0](late-alarm-gives-step-0.md)
- [A late dissent kept a healthy suspect](a-late-dissent-keeps-a-healthy-suspect.md)
- [A late repair cleared a newer suspicion](late-repair-clears-a-newer-suspicion.md)
- [A later dissent, dispute or lone suspect did not reach the run that had gone on from the checkpoint](a-later-dissent-does-not-reach-a-new-run.md)
- [A later doubt did not reach a run with another service](a-later-doubt-does-not-reach-another-service.md)
- [A later proof gave back a checkpoint that a verifier had refuted](later-proof-gives-back-a-refuted-checkpoint.md)
- [A leader sent the pins of its earlier term](a-leader-sends-the-pins-of-its-earlier-term.md)
- [A leader that woke from a pause sent old pins](a-woken-leader-sends-old-pins.md)
- [A library that set itself up in a replay was half put back](library-sets-itself-up-in-a-replay.md)
- [A lift that was held up replaced a later choice](late-lift-replaces-a-later-choice.md)
- [A lift trusted the steps that were trained during the halt](lift-trusts-the-steps-of-the-halt.md)
- [A Lightning checkpoint that lacked changed weights was certified](lightning-changed-weights-left-out.md)
- [A Lightning job could not restart within an epoch](lightning-restarts-its-epochs-data.md)
- [A Lightning job with `max_steps` could not restart](lightning-with-max-steps-cannot-restart.md)
- [A Lightning proof from a validation's save withdrew a healthy run, or excused a fault](lightning-proof-after-a-validations-save.md)
- [A Lightning proof that began within an epoch withdrew a healthy run](proof-within-an-epoch-withdraws-a-healthy-run.md)
- [A Lightning restart gave `ReduceLROnPlateau` a stale score](lightning-plateau-stale-score.md)
- [A Lightning restart lost a step of `ReduceLROnPlateau`](lightning-restart-loses-a-plateau-step.md)
- [A Lightning restart lost all random state but PyTorch's on the CPU](lightning-restart-loses-numpy-state.md)
- [A Lightning restart skipped batches that its script had skipped already](lightning-skips-batches-twice.md)
- [A Lightning restart skipped twice with persistent workers](persistent-workers-skip-an-own-offset-twice.md)
- [A Lightning restart skipped what follows a batch's save](lightning-skips-what-follows-a-batchs-save.md)
- [A Lightning restart that augments its rows is refused](a-lightning-restart-that-augments-is-refused.md)
- [A Lightning restart took random crops for a loader that had resumed itself](random-crops-look-like-a-resumed-loader.md)
- [A Lightning restart with persistent workers got another shuffle](persistent-workers-get-another-shuffle.md)
- [A Lightning run with an object as a key of its hyperparameters could not be proved](an-object-as-a-key-cannot-be-proved.md)
- [A Lightning stream that begins again is refused beside other state](a-stream-beside-other-state-is-refused.md)
- [A live run that was withdrawn paged nobody](a-withdrawn-live-run-pages-nobody.md)
- [A lone DDP replica failed its first sample](a-lone-ddp-replica-fails-its-first-sample.md)
- [A lone suspect cast no doubt on other runs](a-suspect-casts-no-doubt-on-other-runs.md)
- [A lone suspect's later steps were recommended](kept-suspects-steps-are-recommended.md)
- [A long cut starved the check of the promises](a-long-cut-starves-the-check-of-the-promises.md)
- [A long run's listing was stale for good](a-long-listing-is-stale-for-good.md)
- [A look back believed any file of results](a-look-back-believes-any-file.md)
- [A look back cleared a wrong average, and a wrong buffer](a-look-back-clears-a-wrong-average-or-buffer.md)
- [A look back cleared a wrong score that had stopped training](a-wrong-score-that-stops-training-is-cleared.md)
- [A look back cleared steps whose data came from work that nothing followed](unfollowed-work-is-cleared.md)
- [A look back clears a step whose batch or rate the chip got wrong](work-between-steps-is-cleared.md)
- [A look back left out TorchTitan's last steps](a-look-back-misses-torchtitans-last-steps.md)
- [A loop on Accelerate got another state than it meant, or none](accelerate-gets-another-state-than-it-names.md)
- [A loop on Accelerate that shuffles could not restart after its first epoch](a-shuffling-loop-on-accelerate-cannot-restart.md)
- [A loop that began from another run's `clean` copy could not be proved](an-heir-of-a-clean-copy-cannot-be-proved.md)
- [A loop that changed its optimizer could not be resumed](loop-new-group-cannot-resume.md)
- [A loop that ended by `break` or `zip` dropped a wrong update](break-drops-a-wrong-update.md)
- [A loop that swaps a signal's handler around its update crashed](a-swapped-handler-crashes-a-healthy-job.md)
- [A lost note refuses unrelated weights](a-lost-note-refuses-unrelated-weights.md)
- [A mark that came later did not reach the run that had gone on from the checkpoint](a-later-mark-does-not-reach-a-new-run.md)
- [A Megatron job that was killed just after its first save did not restart by itself](megatron-killed-after-its-first-save.md)
- [A Megatron-Core run that fine-tuned could resume from none of its checkpoints](megatron-fine-tuning-cannot-resume.md)
- [A meta tensor in a batch crashed the audit](a-batch-without-memory-crashes.md)
- [A misprint in a traced call withdraws sound checkpoints](a-misprint-in-a-traced-call-withdraws-sound-checkpoints.md)
- [A miss on two hosts halted nothing](a-miss-on-two-hosts-halts-nothing.md)
- [A moment that changed just before its call left a wrong weight in the rescue checkpoint](a-moment-that-rots-before-its-call-is-rescued.md)
- [A monitored metric that does not repeat withdrew a healthy run](a-metric-that-does-not-repeat-withdraws.md)
- [A moved checkpoint was taken for a second job](a-moved-checkpoint-is-taken-for-a-second-job.md)
- [A moved run deleted its fallback, or a framework its better checkpoint](a-moved-run-deletes-its-fallback.md)
- [A moved run that began from another's copy could not be verified](a-moved-heir-cannot-be-verified.md)
- [A moved run was in doubt again, though its doubt was proved](a-moved-run-is-in-doubt-again.md)
- [A named chip's earlier error was recommended](named-chips-earlier-error-is-recommended.md)
- [A named chip's new host passed `check`](a-named-chips-new-host-passes-check.md)
- [A named CPU trains again under another rank](named-cpu-trains-under-another-rank.md)
- [A named witness hid another chip's error](named-witness-hides-another-chips-error.md)
- [A network that errs on all links made a healthy host the lone suspect](faulty-network-makes-a-healthy-lone-suspect.md)
- [A new leader could judge before it had read of a repair](new-leader-misses-a-repair.md)
- [A new node key stopped a degraded service](a-new-node-key-stops-a-degraded-service.md)
- [A new run hid that an origin's folder was gone](a-new-run-hides-that-an-origins-folder-is-gone.md)
- [A new run lost the mark on another run's checkpoint](new-run-loses-another-runs-mark.md)
- [A node acknowledged entries into a log that had been overwritten](an-overwritten-log-goes-unnoticed.md)
- [A node that died in a cold start stopped all look backs](a-node-that-dies-in-a-cold-start-stops-look-backs.md)
- [A node that may not read a checkpoint called it lost](node-that-may-not-read-calls-checkpoints-lost.md)
- [A node that outlived an override answered from what was lost](a-node-outlives-an-override.md)
- [A node that sees no folders missed a doubt about a run's origin](a-node-that-sees-no-folders-misses-an-origins-note.md)
- [A node that was behind failed a backup](a-node-that-is-behind-fails-a-backup.md)
- [A node that was behind served revoked credentials, and took an override from one](revoked-credential-is-served-by-a-node-that-is-behind.md)
- [A node whose stream head had rotted skipped a verdict, and answered as if current](a-rotten-head-skips-a-verdict.md)
- [A node with an old list of revocations stayed out](a-node-with-an-old-list-stays-out.md)
- [A node without its files stayed in its cluster](a-node-without-files-stays-in-its-cluster.md)
- [A note in the spool gave the agent's key away](a-spools-note-gives-the-agents-key-away.md)
- [A note with a bad checksum read as empty](a-damaged-note-reads-as-empty.md)
- [A one-machine run could not begin from another's checkpoint](a-one-machine-run-cannot-begin-from-another.md)
- [A one-off error outside products goes unseen](one-off-outside-products-goes-unseen.md)
- [A PEFT adapter with a name of its own lost its checkpoint's marks](a-named-adapter-drops-its-taint.md)
- [A preempted job could not restart, or hung](a-preempted-job-cannot-restart.md)
- [A product that only one rank computes stopped a healthy job](one-ranks-extra-product-stops-a-healthy-job.md)
- [A product that resized its `out` had no checksum](a-product-that-resizes-its-out-has-no-checksum.md)
- [A prolog that could not check its host told nobody](an-unchecked-prolog-is-silent.md)
- [A proof across a change of ranks differed from a healthy run](a-change-of-ranks-withdraws-a-run.md)
- [A proof cleared another save of the same step and name](a-proof-clears-another-save-of-the-same-name.md)
- [A proof dies while its checkpoint is copied](a-proof-dies-while-the-checkpoint-is-copied.md)
- [A proof from the other save of a restart's step withdrew a healthy Lightning run](proof-from-the-other-save-of-a-restart.md)
- [A proof left out `Trainer`'s log](a-proof-leaves-out-trainers-log.md)
- [A proof of an earlier checkpoint gave back a refuted one](earlier-proof-gives-back-a-refuted-checkpoint.md)
- [A proof under a run's own service answered no note under a shared one](former-services-proof-answers-no-note.md)
- [A proof withdrew a healthy run whose hosts add the end of a sum in another order](a-plan-differs-past-the-trials-length.md)
- [A purge of old files stranded a run](purge-strands-a-run.md)
- [A PyTorch job on IPv6 could not start](a-job-on-ipv6-cannot-start.md)
- [A query by root locked the owner out of a run](a-query-by-root-locks-the-owner-out-of-a-run.md)
- [A race in a replicated update made a healthy host the lone suspect](a-race-in-a-replicated-update.md)
- [A race in the backward pass stopped a healthy job if it showed late, or in one batch](a-late-race-stops-a-healthy-job.md)
- [A rank with other settings, or a thread's write, got a healthy chip named](a-rank-with-other-settings-is-named.md)
- [A rare augmentation got a healthy chip named](rare-augmentation-gets-a-healthy-chip-named.md)
- [A reader copied a doubt that was being written](a-reader-copies-a-doubt-that-is-being-written.md)
- [A reader's key stopped a verifier](a-readers-key-stops-a-verifier.md)
- [A reopened vote named a healthy chip](reopened-vote-names-a-healthy-chip.md)
- [A repair counted a step twice in a library's object](repair-counts-twice-in-a-library.md)
- [A repair crashed on a total that was read-only](repair-crashes-on-a-read-only-total.md)
- [A repair kept a gradient that came from damaged weights](repair-keeps-a-gradient-from-damaged-weights.md)
- [A repair trained on the wrong product that a cache had kept](a-repair-trains-on-a-cached-wrong-product.md)
- [A repaired chip could not be a witness](repaired-chip-cannot-witness.md)
- [A repaired chip hid a bad network path](repaired-chip-hides-a-bad-path.md)
- [A repaired chip that was named again stopped no job](chip-that-is-named-again-stops-no-job.md)
- [A repeated `ledger add` said that the node was not running](adding-a-node-twice-fails.md)
- [A repeated `revoke` let a late `--keep` in](a-repeated-revoke-lets-a-late-keep-in.md)
- [A replaced key set a second spool's evidence aside](a-new-key-sets-a-second-spool-aside.md)
- [A replaced layer was saved, proved and delivered as it first was](a-replaced-layer-is-saved-as-it-first-was.md)
- [A replaced machine answered for its successor, and a verdict was lost](replaced-machine-answers-for-its-successor.md)
- [A replaced worker needed a checkpoint that retention had deleted](replaced-worker-needs-a-deleted-checkpoint.md)
- [A report-only job died in a replay](report-only-job-dies-in-a-replay.md)
- [A report-only job sometimes waited for a group that was closed](report-only-job-waits-for-a-closed-group.md)
- [A report-only Lightning restart has other bits than an unaudited one](a-report-only-lightning-restart-has-other-bits.md)
- [A report-only loop was stopped for skipping a batch](report-only-stops-a-loop-that-skips-a-batch.md)
- [A rerun got a batch that had not yet arrived](a-rerun-gets-a-batch-that-had-not-arrived.md)
- [A rescue became the best model](a-rescue-becomes-the-best-model.md)
- [A rescue checkpoint had the phase of the step that failed](a-rescue-has-the-failed-steps-phase.md)
- [A rescue deleted the checkpoint that the run began from](rescue-deletes-the-checkpoint-that-the-run-began-from.md)
- [A reserved port was held by its own probe](a-reserved-port-is-held-by-its-own-probe.md)
- [A restart after the end of training had other weights](a-restart-after-the-end-has-other-weights.md)
- [A restart and a repair applied a gradient that the script never computes](a-rerun-replaces-a-step-that-it-does-not-repeat.md)
- [A restart asked before the service had heard of a failed sample](restart-outruns-the-evidence.md)
- [A restart changed the bits of a job that zeroes its gradients in place](restart-changes-bits-with-bucket-views.md)
- [A restart doubled a gradient that is added by hand](restart-doubles-a-gradient-that-is-added-by-hand.md)
- [A restart drew the random numbers of the script's set-up twice](loop-restart-draws-twice.md)
- [A restart from a `clean` copy took other data](a-restart-from-a-clean-copy-takes-other-data.md)
- [A restart from a tainted checkpoint overwrote the good one](report-only-restart-overwrites-the-kept-checkpoint.md)
- [A restart from earlier training was forgotten if it was killed before its first checkpoint](a-restart-from-earlier-training-is-forgotten.md)
- [A restart in a script's earlier phase excuses wrong first weights of a later one](a-restarted-phase-excuses-wrong-first-weights.md)
- [A restart or a repair lost a count in the script's own `training_step`](a-kept-rerun-loses-a-trainers-count.md)
- [A restart overwrote training that had no manifest](unaudited-training-is-overwritten.md)
- [A restart renewed `Trainer`'s patience](a-restart-renews-trainers-patience.md)
- [A restart took a checkpoint that a verifier had just refuted](restart-outruns-a-verifiers-dissent.md)
- [A restart took a stale answer](restart-takes-a-stale-resume-point.md)
- [A restart trained a layer that the loop had frozen](a-restart-trains-a-frozen-layer.md)
- [A restart's attempts skipped ahead if the service had not heard of its run](unknown-run-counts-as-no-answer.md)
- [A restart's pass of zeros ran hooks on a weight's accumulator](a-restarts-pass-of-zeros-runs-hooks.md)
- [A restart's second run went on without enough memory](restart-is-run-again-without-enough-memory.md)
- [A restarted node forgot a long run's resume point](a-restarted-node-forgets-the-resume-point.md)
- [A restarted supervisor forgets a difference](restarted-supervisor-forgets-a-difference.md)
- [A restore lost a dissent](a-restore-loses-a-dissent.md)
- [A restore shut out the nodes whose keys were newer than the backup](a-restore-shuts-out-newer-keys.md)
- [A restored folder reused an attempt's number](restored-folder-reuses-an-attempt.md)
- [A retry after running out of memory stopped a healthy job](retry-after-out-of-memory-stops-a-healthy-job.md)
- [A retry obeyed its order again](a-retry-obeys-its-order-again.md)
- [A retry still obeyed a spent order in three cases](a-retry-obeys-a-spent-order.md)
- [A revocation called healthy nodes silent](a-revocation-calls-healthy-nodes-silent.md)
- [A revoked node is still believed when another dials it](a-revoked-node-is-still-believed-when-dialled.md)
- [A revoked node went on leading](revoked-node-goes-on-leading.md)
- [A ring that keeps a receive posted was stopped, or hung in a sample](a-ring-with-a-receive-posted-is-stopped-or-hangs.md)
- [A rotten list of members split the cluster](a-rotten-member-list-splits-the-cluster.md)
- [A run could begin from a rotten checkpoint, and certify it](a-rotten-origin-is-certified.md)
- [A run could not move to a service with TLS](move-to-a-tls-service-is-refused.md)
- [A run from the export of a wrong update was `screened`](export-of-a-wrong-update-is-screened.md)
- [A run that began from a tainted checkpoint's weights was recommended](initial-load-drops-taint.md)
- [A run that began from a tainted PEFT adapter was certified clean](a-peft-adapter-drops-its-taint.md)
- [A run that changed its service lost what the other one knew](a-change-of-service-loses-what-the-other-knew.md)
- [A run that has saved nothing trains over unaudited checkpoints](begun-run-trains-over-unaudited-checkpoints.md)
- [A run that took weights forgot when one host had trained them](weights-forget-when-one-host-trained-them.md)
- [A run that was given more steps, or other arguments, was withdrawn for good](an-extended-run-is-withdrawn.md)
- [A run that was moved lost an origin that the service had never heard of](a-moved-run-loses-an-unheard-origin.md)
- [A run that was refused after one move was accepted after two](a-second-move-loses-the-mark.md)
- [A run under another service forgot its halts and disputes](new-service-forgets-halts-and-disputes.md)
- [A run with weights of two runs heard of only one](only-one-of-several-sources-counts.md)
- [A run's checkpoint of step 0 hid a doubt about its weights](step-0-hides-a-doubt-about-its-weights.md)
- [A run's former own service hid what its shared one knew](a-former-own-service-hides-a-doubt.md)
- [A run's former service said that all was well](a-former-service-says-all-is-well.md)
- [A sample added its gradient to a sharded second network](sample-adds-to-a-sharded-second-network.md)
- [A sample added to counts behind hooks and caches](sample-adds-to-counts-behind-hooks-and-caches.md)
- [A sample advanced counts that the script keeps](sample-advances-the-scripts-own-counts.md)
- [A sample ran a Lightning callback, and so changed a healthy job](a-sample-runs-lightning-callbacks.md)
- [A sample silently changed a healthy job](sample-silently-changes-a-healthy-job.md)
- [A sample undid what a thread or a signal's handler had written](a-sample-undoes-other-writers.md)
- [A save after Lightning's `fit` destroyed the certified checkpoint](a-save-after-fit-destroys-the-certified-checkpoint.md)
- [A save into the project's folder moved the run away](a-save-moves-the-run-away.md)
- [A save on an exception left no resume point](save-on-exception-leaves-no-resume-point.md)
- [A save within a script's own accumulation was proved clean](a-save-within-an-accumulation-is-proved.md)
- [A score that ranks shared by chance withdrew a healthy run](score-shared-by-chance-withdraws-a-healthy-run.md)
- [A script resumed from a save that the audit did not see](a-script-resumes-from-a-save-that-the-audit-did-not-see.md)
- [A script that loads its last save could not begin again](a-script-that-loads-its-last-save-cannot-begin-again.md)
- [A script that sets a layer after `Audit(...)` got only its first proof](a-script-that-sets-a-layer-gets-only-one-proof.md)
- [A script that sets `fp32_precision` crashed the convicted rank](a-backends-precision-crashes-the-convicted-rank.md)
- [A script's exports were deleted with an old checkpoint](a-scripts-exports-are-pruned.md)
- [A script's next phase began from an older checkpoint](a-next-phase-goes-back.md)
- [A script's own pruning deleted the last good checkpoint](a-scripts-own-pruning-deletes-the-last-good-checkpoint.md)
- [A script's second model was replaced by its first](second-fit-takes-the-first-ones-weights.md)
- [A script's second phase could not be proved](a-second-phase-cannot-be-proved.md)
- [A second attempt from step 0 lost the origin of its weights](a-second-attempt-at-step-0-loses-its-origin.md)
- [A second chip's miss was lifted with the first](second-miss-is-lifted-with-the-first.md)
- [A second experiment gets the weights of an old release's run](a-second-experiment-gets-an-old-releases-weights.md)
- [A second experiment in one output folder got the first one's weights](a-second-experiment-gets-the-first-ones-weights.md)
- [A second halt was lost with its spools](a-second-halt-is-lost-with-its-spools.md)
- [A second Lightning experiment went on from the first one's weights](lightning-resumes-another-experiment.md)
- [A second Lightning restart begins its epoch again](a-second-lightning-restart-begins-its-epoch-again.md)
- [A second model in one script got the first one's weights](a-second-model-gets-the-first-ones-weights.md)
- [A second network that joined in late stopped a healthy job](a-second-network-that-joins-late-stops-a-job.md)
- [A second new node key stopped the service](a-second-new-node-key-stops-the-service.md)
- [A second phase of one script forgot the first one's taint](a-second-phase-forgets-the-first-ones-taint.md)
- [A second proof said `clean`, but its copy was unusable](second-proof-says-clean-but-is-unusable.md)
- [A second spool was never shipped if the disk was full at the start](second-spool-is-never-shipped.md)
- [A second spool went to the earlier job's service](second-spool-goes-to-the-earlier-jobs-service.md)
- [A second `supervise` started a second job in the same folder](two-supervisors-run-two-jobs.md)
- [A set of objects now and then tainted a healthy checkpoint](a-set-of-objects-taints-now-and-then.md)
- [A signal handler's write got a healthy chip named](a-handlers-write-names-a-healthy-chip.md)
- [A slower verifier destroyed the clean copy](slower-verifier-destroys-the-clean-copy.md)
- [A small error in a sum was never seen](small-error-in-a-sum-is-never-seen.md)
- [A sparse, nested or quantized batch crashed the job](an-unusual-batch-crashes-the-job.md)
- [A stale node exported a resume point](a-stale-node-exports-a-resume-point.md)
- [A standing agent never saw a PyTorch job's evidence](standing-agent-never-sees-a-pytorch-jobs-spool.md)
- [A start at step 0 destroyed a framework's earlier checkpoints](starting-again-destroys-a-frameworks-checkpoints.md)
- [A start at step 0 trained over what lay behind a bad save](step-0-trains-over-what-lies-behind-a-bad-save.md)
- [A start on too few hosts closed an open case for good](too-few-hosts-close-an-open-case.md)
- [A stateful loader in a `zip` lost a batch at each restart](a-stateful-loader-in-a-zip-loses-a-batch.md)
- [A stateful loader inside another object was started early](a-nested-loader-is-started-early.md)
- [A step that was redone without enough memory had other bits](step-is-redone-without-enough-memory.md)
- [A step's second checkpoint was compared with its first](second-save-of-a-step-is-compared-with-the-first.md)
- [A stopped job's corrupt rescue checkpoint was recommended](job-is-stopped-and-its-corrupt-rescue-is-recommended.md)
- [A subclass of `ModelCheckpoint` got a healthy run withdrawn](a-savers-subclass-withdraws-a-run.md)
- [A sum that only some ranks watch crashes a healthy job](a-sum-that-only-some-ranks-watch.md)
- [A supervised PyTorch job ignored the path that `supervise` had advised](a-supervised-job-ignores-the-advised-path.md)
- [A supervised verifier trained a second job](supervised-verifier-trains-a-second-job.md)
- [A supervisor of release 0.3 started over once the service was upgraded](an-old-supervisor-starts-over.md)
- [A supervisor without `--folder` got past one with it](a-supervisor-without-a-folder-gets-past-the-lock.md)
- [A suspect escaped by a new host name](renamed-suspect-casts-no-doubt.md)
- [A suspect in a compiled job ran its products only once](a-compiled-suspects-products-run-once.md)
- [A suspect in a host's second slot passed `check`](suspect-in-a-hosts-second-slot-passes-a-check.md)
- [A suspect whose fault outlasted two runs of a call was never named](a-suspect-whose-fault-outlasts-two-runs-is-never-named.md)
- [A suspect's new host name passed `check`](a-suspects-new-host-name-passes-check.md)
- [A taint was lost after 64 attempts](taint-is-lost-after-64-attempts.md)
- [A tainted model could be saved without its note](an-export-can-lack-its-note.md)
- [A test of the ledger panicked when one append took 5 s](a-ledger-test-panics-at-a-slow-append.md)
- [A test raced with its own timer](a-test-raced-with-its-own-timer.md)
- [A thousand restarts put a sound run in doubt](many-restarts-put-a-run-in-doubt.md)
- [A thread that drew from `random` tainted a healthy Lightning job](a-threads-draw-taints-a-lightning-job.md)
- [A timer that was due at once crashed the race detector](a-timer-that-is-due-at-once-crashes-the-race-detector.md)
- [A turn that was left halfway got a checkpoint](a-turn-that-is-left-halfway-is-saved.md)
- [A verifier could delete the run's files if the spool's folder held them](verifier-writes-through-a-spool-that-holds-the-run.md)
- [A verifier could not use a spool that only its script names](verifier-cannot-use-the-scripts-spool.md)
- [A verifier dies in the code after its target's save](a-verifier-dies-in-the-code-after-its-save.md)
- [A verifier ended a healthy run's checkpoints for good](verifier-ends-a-healthy-runs-checkpoints.md)
- [A verifier from step 0 saw the run's checkpoints](a-verifier-sees-the-runs-checkpoints.md)
- [A verifier on another machine could overwrite the run's files](a-remote-verifier-writes-before-its-import.md)
- [A verifier on one host got no certificate, and blocked the next try](verifier-on-one-host-gets-no-certificate.md)
- [A verifier overwrote the script's own files](verifier-overwrites-the-scripts-own-files.md)
- [A verifier that was started by hand left no note of its dissent](hand-started-verifier-leaves-no-note.md)
- [A verifier trained if its script passed an empty `verify`](script-takes-a-verifiers-order-away.md)
- [A verifier with other settings was refused only once a step differed](other-settings-are-refused-late.md)
- [A verifier without the launcher trained over the run](verify-without-the-launcher-trains-over-the-run.md)
- [A verifier's dissent did not reach a run with another service](a-dissent-does-not-reach-another-service.md)
- [A verifier's job outlived its command](a-verifiers-job-outlives-its-command.md)
- [A verifier's own wrong update or sum withdrew a healthy run](a-verifiers-own-wrong-update-withdraws.md)
- [A verifier's script could write in the audit's folder](verifier-writes-in-the-audits-folder.md)
- [A verifier's workers outlived `supervise --verify`](a-verifier-outlives-its-supervisor.md)
- [A `verify` that was killed lost its job's dissent](killed-verify-loses-its-dissent.md)
- [A wait for any earlier message costs a step that changes its batch its reruns](any-earlier-wait-costs-a-changed-batch-its-reruns.md)
- [A `Watch` called itself fresh too early](watch-is-fresh-too-early.md)
- [A witness's later error in another run cleared the accused](later-error-of-a-witness-clears-the-accused.md)
- [A wrapped loader repeated data on other ranks](a-wrapped-loader-repeats-data-on-other-ranks.md)
- [A write that moves no version stops a job which waits in the next step](a-write-without-a-version-stops-a-late-wait.md)
- [A wrong fingerprint stopped or tainted a sound job](wrong-fingerprint-stops-or-taints-a-sound-job.md)
- [A wrong product in a compiled graph only made a suspect](compiled-products-buffer-hides-the-faulty-chip.md)
- [A wrong sum that crashed one rank's script was not recorded](a-wrong-sum-that-crashes-one-rank-is-not-recorded.md)
- [A wrong sum that the gradient only returned was seen, and applied](a-wrong-sum-that-is-only-returned-is-applied.md)
- [A wrong sum was seen and applied](wrong-sum-is-seen-and-applied.md)
- [Accelerate with DeepSpeed lost its first steps in silence](accelerate-with-deepspeed-loses-its-training.md)
- [After 256 cases, a late alarm held nothing back](flood-hides-a-late-alarm.md)
- [After 256 cases, a lone suspect was not recorded](flood-hides-a-lone-suspect.md)
- [After 64 attempts, findings no longer reached their descendants](ancestry-ends-after-64-attempts.md)
- [After a halt, `resume` gave the checkpoint that the operator had left](a-halted-run-offers-what-was-left.md)
- [After a restart of the service, a tainted run was shown as clean](status-forgets-taint-after-restart.md)
- [After a restore, `supervise` silently went back to the backup's last checkpoint](supervise-goes-back-after-a-restore.md)
- [After a retry, a framework's sound checkpoints stayed withdrawn](a-proof-gives-back-only-its-target.md)
- [After a rollback, `verify --follow` proved one checkpoint and deleted its copy, for ever](a-follower-proves-and-deletes-for-ever.md)
- [After a stall, some ranks stopped and the rest waited an hour to rejoin them](ranks-wait-to-rejoin-a-job-that-has-ended.md)
- [After an outage, a chip of a racy job was named](outage-names-a-chip-of-a-racy-job.md)
- [After an outage, a run recommended what descended from another run's refuted checkpoint](an-outage-cuts-a-run-off-from-its-origin.md)
- [After `ledger restore`, a run went back to step 0](a-restore-goes-back-to-step-0.md)
- [`agent --shared` set a dead host's evidence aside](shared-agent-sets-a-dead-hosts-evidence-aside.md)
- [`agent --shared` with the wrong credential threw a second spool out](wrong-credential-discards-a-second-spool.md)
- [An agent forgot the named chips](agent-forgets-the-named-chips.md)
- [An agent shipped no new run after 256 dead ones](an-agent-ships-no-new-run-after-256-dead-ones.md)
- [An agent that a job had started kept a revoked key](a-jobs-agent-keeps-a-revoked-key.md)
- [An agent that a verifier had started reported sound checkpoints as lost](verifiers-agent-reports-sound-checkpoints-lost.md)
- [An answer that lacked the verdict cleared a convicted chip](service-without-the-verdict-clears-a-convicted-chip.md)
- [An argument such as a `BlockMask` ended the job](an-odd-argument-ends-the-job.md)
- [An empty `--data` or `--spool` meant the current folder](an-empty-folder-meant-the-current-one.md)
- [An empty mount point made every checkpoint count as deleted](empty-mount-point-loses-every-checkpoint.md)
- [An empty NumPy array tainted a Lightning checkpoint](an-empty-array-taints-a-checkpoint.md)
- [An error in a second network was taken for harmless](an-error-in-a-second-network-is-excused.md)
- [An error that made the script raise was held against no chip](an-error-that-crashes-the-script.md)
- [An evaluation stopped a healthy FSDP2 job](an-uneven-evaluation-makes-a-suspect.md)
- [An exact run that began through a symbolic link skipped the other run's marks](an-exact-run-through-a-link-skips-marks.md)
- [An exact trainer that is given no path begins at step 0 beside its checkpoints](exact-trainer-starts-over-without-a-path.md)
- [An export that was moved aside lost its entry to the next](a-renamed-export-loses-its-entry.md)
- [An heir that could not read its parent's store lost a taint](an-heir-without-keys-loses-a-taint.md)
- [An heir was offered though nobody saw its origin's folder](an-heir-is-offered-though-nobody-sees-its-origin.md)
- [An heir's folder of pins shut out the run's owner](heirs-pins-shut-out-their-runs-owner.md)
- [An heir's pin failed, or made its folder again](pins-of-heirs-fail.md)
- [An inquest left a healthy job's gradients in buckets that DDP had given up](inquest-leaves-gradients-in-old-buckets.md)
- [An inquest that ran out of memory excused a fault](inquest-without-memory-excuses-a-fault.md)
- [An older node ignored `lift-halt --trust`](old-node-ignores-trust.md)
- [An older run that changed its schedule could not be proved from a copy](an-older-runs-changed-schedule-is-refused.md)
- [An older version's Lightning run could not be proved past a restart](an-older-lightning-restart-cannot-be-proved.md)
- [An operator's trust stopped at a gap that was filled later](trust-stops-at-a-gap.md)
- [An outage at a run's first start lost the chips that it inherits](an-outage-loses-inherited-chips.md)
- [An outage before a halt tainted the sound checkpoints](outage-and-halt-taint-sound-checkpoints.md)
- [An outage could lose the list of a start's chips](an-outage-loses-a-starts-chips.md)
- [An outage of the storage lost checkpoints for good](storage-outage-loses-checkpoints-for-good.md)
- [An outsider could pose as a moved run, and a copy's dissent reached nobody](an-outsider-poses-as-a-moved-run.md)
- [An override shut out a newer node key](an-override-shuts-out-a-newer-node-key.md)
- [An unfinished collective hid every wrong message of its step](an-unfinished-collective-hides-wrong-messages.md)
- [An unreadable record of training passed for none](an-unreadable-record-of-training-passes-for-none.md)
- [An upgrade ended a job's agent at its next key](an-upgrade-ends-an-agent-at-its-next-key.md)
- [An upgrade ended all proofs of a running follower](an-upgrade-ends-a-followers-proofs.md)
- [Another folder's checkpoint destroyed earlier training](another-folders-checkpoint-destroys-earlier-training.md)
- [Another run's finding misses some starts](a-naming-misses-some-starts.md)
- [Another run's halt put sound heirs in doubt for good](another-runs-halt-condemns-heirs.md)
- [Another run's old repair cleared a new conviction](old-repair-clears-a-new-conviction.md)
- [Another tool's `manifest.json` tainted a run](another-tools-manifest-taints-a-run.md)
- [Another user's run stopped retention](another-users-heir-stops-retention.md)
- [Any host could stall a node with the origins of its own runs](origins-can-stall-a-node.md)
- [Any thread, even an idle one, kept a wrong update from naming its chip](an-idle-thread-excuses-a-wrong-update.md)
- [Any user of the machine controlled a job's own service](another-user-controls-a-jobs-own-service.md)
- [At the quota, `status` and `checkpoints` were not stale](status-is-fresh-at-the-quota.md)
- [`Audit(verify=...)` got no private view of the files](verify-as-an-option-gets-no-view.md)
- [Caps hid a halt, or the case that stopped a job](caps-hide-a-halt-or-a-stop.md)
- [Caps on doubts changed answers](caps-on-doubts-change-answers.md)
- [`check` did not know a host that had trained](check-does-not-know-a-host.md)
- [`check` passed an accused host that had never called](check-passes-an-accused-host-that-never-called.md)
- [Checkpoints kept an order of buckets that no longer fitted](a-stale-order-of-buckets.md)
- [Clocks decided which steps belonged to a halt](clocks-place-the-steps-of-a-halt.md)
- [Closing the audit's group could cut any other connection of the job](closing-the-group-cuts-other-connections.md)
- [Commands exited with 0 for what they had not understood](commands-succeed-without-understanding.md)
- [Commands took what they could not read, or a stale answer, for nothing](unreadable-is-taken-for-absent-by-commands.md)
- [Damaged notes were taken for absent](damaged-notes-are-taken-for-absent.md)
- [DeepSpeed restarts without its random state](deepspeed-restarts-without-its-random-state.md)
- [DeepSpeed's ZeRO 1 with float32 sums was refused](deepspeed-with-float32-sums-is-refused.md)
- [`deliver` gave a branch that the run had given up](deliver-gives-a-branch-that-was-given-up.md)
- [`deliver` refused a relative folder](deliver-refuses-a-relative-folder.md)
- [`deliver` took a checkpoint from mid-phase for the final model](deliver-ships-a-checkpoint-from-mid-phase.md)
- [`deliver` took a stopped run for a finished one](deliver-takes-a-stop-for-the-end.md)
- [`doctor` and `check` ignored what the workers call their host](commands-ignore-the-workers-host-name.md)
- [`doctor` called a local disk shared](doctor-calls-a-local-disk-shared.md)
- [`doctor` passed a host without its agent](doctor-passes-without-an-agent.md)
- [`end` did not end a run whose last start was never heard](end-does-not-end-a-silent-run.md)
- [Every user of a host could read the replay log](every-user-can-read-the-replay-log.md)
- [Exit code 0, though nothing was done](exit-code-0-though-nothing-was-done.md)
- [`export` gave the vendor the run's paths](export-gives-the-vendor-the-runs-paths.md)
- [`export` ran code that a host had chosen](export-runs-code-from-a-saved-call.md)
- [Failed saves pushed out the second good checkpoint](failed-saves-push-out-good-checkpoints.md)
- [Faults from before its repair got a healthy chip named](old-faults-name-a-repaired-chip.md)
- [Findings against a chip stayed with one run, or with one process](findings-against-a-chip-stay-with-one-run-or-process.md)
- [Five limits of the exact library that we looked at again (open)](limits-of-the-exact-library.md)
- [Four small gaps in frameworks' starts and restarts](small-gaps-in-frameworks-starts.md)
- [Four ways in which a delivered model escaped its mark](an-export-escapes-its-mark.md)
- [FSDP2 over tensor parallelism was refused on PyTorch 2.11](fsdp2-over-tensor-parallelism-is-refused-on-pytorch-2-11.md)
- [Full spools hid the service's feedback](full-spools-hide-the-feedback.md)
- [Generating kernels for witnesses could end a healthy job](generating-kernels-ends-a-healthy-job.md)
- [Gloo aborts a job that has ended well](gloo-aborts-a-job-at-its-exit.md)
- [Healthy jobs deadlocked now and then on PyTorch 2.11](healthy-jobs-deadlock-on-pytorch-2-11.md)
- [Healthy Trainer jobs with some adapters had no usable checkpoint](healthy-jobs-with-adapters-have-no-checkpoint.md)
- [Hidden state that reruns agree on changed a job](hidden-state-that-reruns-agree-on.md)
- [Hooks missed a suspect's new host name](hooks-miss-a-suspects-new-host-name.md)
- [Hosts that a hook always refused took all of its places](failing-hosts-take-all-of-a-hooks-places.md)
- [Kernels that only read a tensor ended its check at rest](kernels-that-read-hide-damage-at-rest.md)
- [`last.ckpt` kept the weights that a run had given up](last-ckpt-keeps-weights-that-were-given-up.md)
- [`ledger backup` replaced a backup that it could not read](backup-replaces-what-it-cannot-read.md)
- [`ledger members` missed an old address in a node's `--cluster`](ledger-members-misses-an-old-address.md)
- [`lift-halt` could not trust an unlisted checkpoint](lift-halt-cannot-trust-an-unlisted-checkpoint.md)
- [`lift-halt` said that it trusted one checkpoint, and trusted another](lift-halt-says-it-trusts-another.md)
- [Lightning deleted the newest certified checkpoint to make a link](lightning-link-deletes-last.md)
- [Lightning experiments that differ only in `version_N` look like a restart](lightning-versions-look-like-a-restart.md)
- [Lightning resumed from a withdrawn `last.ckpt`](lightning-resumes-from-withdrawn-last-ckpt.md)
- [Lightning saved a wrong update as weights, and deleted the good ones](lightning-saves-a-wrong-update-as-weights.md)
- [Lightning's hooks tainted every checkpoint of a healthy job](lightning-hooks-taint-every-checkpoint.md)
- [Limits of the service that stay](limits-of-the-service-that-stay.md)
- [Logging a step's time made every chip a suspect](logging-a-step-time-makes-every-chip-a-suspect.md)
- [`Machine` cleared a host in a run that it did not know](machine-in-an-unknown-run.md)
- [Megatron's asynchronous save lost all training](megatron-async-save-loses-all-training.md)
- [Megatron's replayers differ from its job](megatrons-replayers-differ-from-its-job.md)
- [Moving a node lost the quorum](moving-a-node-loses-the-quorum.md)
- [News of a lift that a restore had undone counted for the next one](news-of-an-undone-lift-counts-for-the-next.md)
- [NFS could hide a new note from a restart](nfs-hides-a-new-note-from-a-restart.md)
- [No alert fired for a lone suspect](lone-suspect-fires-no-alert.md)
- [No checkpoint could be trusted after a move](no-trust-after-a-move.md)
- [No proof could start on Lustre](no-proof-on-lustre.md)
- [No rescue was written after a spoilt checkpoint](no-rescue-after-a-spoilt-checkpoint.md)
- [Nobody compared Lightning's average of the weights](nobody-compares-lightnings-average.md)
- [Nodes acknowledged entries without their databases](nodes-acknowledge-without-their-databases.md)
- [Nodes on slow disks elected no leader](slow-disks-elect-no-leader.md)
- [NumPy arrays, and what a Lightning hook saves, were not read back](arrays-and-hook-state-not-read-back.md)
- [Odd sums crashed a healthy job](odd-sums-crash-a-healthy-job.md)
- [Old disks could start without nodes that were added again](old-disks-start-without-nodes-added-again.md)
- [Old hosts confirmed a folder that was rolled back](hosts-confirm-a-rolled-back-folder.md)
- [On a GPU, a healthy job's products failed their checksums](healthy-products-fail-their-checksums-on-a-gpu.md)
- [On a GPU, the budget counted checks that overlap with the step](the-clocks-count-overlapped-checks.md)
- [On a GPU, two streams could lose a term of a sum's check](two-streams-lose-a-term-of-a-sums-check.md)
- [On NCCL, a tally waited behind a posted receive](a-tally-waits-behind-a-posted-receive.md)
- [On one host, retention deleted the only good checkpoint](one-host-prune-deletes-the-only-good-checkpoint.md)
- [On Python 3.11.2 every sharded checkpoint of a framework was tainted](debians-python-taints-sharded-checkpoints.md)
- [Once a run was moved, nothing that was found there reached the runs that had begun from it](a-moved-origin-is-refuted-unheard.md)
- [One agent's backlog tainted a sound run](backlog-taints-a-sound-run.md)
- [One failed read let retention delete the spare checkpoint](one-failed-read-deletes-the-spare-checkpoint.md)
- [One failed write of a step log ended all proofs](one-failed-write-ends-all-proofs.md)
- [One fast clock made a repaired chip immune](fast-clock-makes-a-chip-immune.md)
- [One flipped bit between two nodes damaged the ledger on every disk](damaged-proposal-ruins-every-disk.md)
- [One full disk blocked the cold start](one-full-disk-blocks-the-cold-start.md)
- [One host that misread files got every checkpoint marked as damaged](one-bad-reader-condemns-every-checkpoint.md)
- [One host's credential could stall every node](one-outsider-stalls-every-node-and-cannot-be-revoked.md)
- [One hung mount stopped what other machines could do](one-hung-mount-stops-what-others-could-do.md)
- [One node with an old list of revocations stopped the cluster](an-old-list-of-revocations-stops-the-cluster.md)
- [One old disk erased the other two](one-old-disk-erases-the-other-two.md)
- [One outsider can have its path given for another job's name](one-outsider-has-its-path-given-for-anothers-run-name.md)
- [One proof ended a one-host run's grades and suspects](a-proof-ends-a-one-host-runs-grades.md)
- [One rank's lost step log ended all later proofs](a-lost-step-log-ends-all-proofs.md)
- [One rotten bit under a running node cut a backup short](a-rotten-key-cuts-a-backup-short.md)
- [One run's folder could take a node's memory, and make `status` doubt other runs](one-folder-takes-a-nodes-memory.md)
- [One run's recovery deleted `agent.error` while another's calls failed](another-runs-recovery-deletes-agent-error.md)
- [Open: a bad switch port gets its host's chip named](a-bad-switch-port-gets-its-hosts-chip-named.md)
- [Open: a crafted call reaches a witness's other memory](a-crafted-call-reaches-other-memory.md)
- [Open: a fault in a kernel that witnesses cannot generate names nobody](a-fault-in-a-kernel-that-witnesses-cannot-generate-names-nobody.md)
- [Other names tainted all of a healthy `Trainer`'s checkpoints](other-names-taint-a-trainers-checkpoints.md)
- [Other services missed a halt's unreported steps](other-services-miss-a-halts-unreported-steps.md)
- [Outsiders can fail `check` for a host that has not trained](outsiders-fail-check-for-a-host-that-has-not-trained.md)
- [Past 524,288 chips, a run forgot the oldest](a-run-forgets-its-oldest-chips.md)
- [Persistent loader workers gave a restart or a proof other dropout](persistent-workers-shift-the-generator.md)
- [Probes got a healthy chip named more often](probes-get-a-healthy-chip-named-more-often.md)
- [Products that were not recomputed after all went unchecked](products-that-are-not-recomputed-go-unchecked.md)
- [`push_to_hub` published the run's secret, its ledger and real training inputs](push-to-hub-publishes-the-runs-secret.md)
- [Putting back hidden state broke healthy jobs](putting-back-breaks-a-healthy-job.md)
- [PyTorch 2.11 spills an infinite operand into another row](an-old-kernel-spills-infinity.md)
- [Ranks could write to one page of `.metadata`](ranks-share-a-large-page-of-metadata.md)
- [Ranks were left waiting after a refusal for a damaged note](first-rank-exits-before-others-hear-of-failing-storage.md)
- [Records under a wrong host name blocked a run for good](misnamed-records-block-a-run.md)
- [`repair` missed a failed test, and believed an outsider's](repair-misses-a-failed-test.md)
- [Repeated deliveries held up a new verdict](repeated-deliveries-hold-up-a-verdict.md)
- [Replacing a key could shut out good holders, or let a revoked one back in](replacing-keys-shuts-out-good-holders.md)
- [`REPLAYAUDIT_DIR` was ignored in silence](other-words-for-a-variable-are-ignored.md)
- [`REPLAYAUDIT_REPORT_ONLY=false` turned report-only mode on](report-only-false-turns-report-only-on.md)
- [`REPLAYAUDIT_RESUME` loaded a doubtful checkpoint with only a warning](an-order-overrides-a-doubt.md)
- [Replays advanced state that was not put back](replays-advance-state-that-is-not-put-back.md)
- [Replays of a V-shaped pipeline counted a gradient twice](replays-of-a-v-shaped-pipeline-count-a-gradient-twice.md)
- [Replicas on one host passed each other's samples](replicas-on-one-host-pass-each-others-samples.md)
- [Reruns changed a context variable, and so the job](reruns-change-a-context-variable.md)
- [Reruns repeated a child process's work](reruns-repeat-a-child-process.md)
- [Restarts hide steps from a look back, and delete the way back](restarts-hide-steps-and-ways-back.md)
- [Restarts put off the look back, and end its replayers](restarts-put-off-the-look-back.md)
- [`resume --accept screened` passed over a proved copy of the same step](a-proved-copy-is-passed-over.md)
- [`resume` gave step 0 for a job with convolutions](resume-gives-step-0-for-a-convolutional-job.md)
- [`resume` gave step 0 in place of a lone checkpoint that the service lacked](step-0-in-place-of-a-lone-checkpoint.md)
- [`resume` gave the training that was given up](resume-gives-the-training-that-was-given-up.md)
- [`resume` passed over an I/O error of a checkpoint's folder](resume-passes-over-an-io-error-of-a-checkpoints-folder.md)
- [`resume` recommended a large checkpoint that had rotted](resume-does-not-hash-a-large-checkpoint.md)
- [`resume` trusted a ledger that had lost a halt](resume-trusts-a-ledger-that-lost-a-halt.md)
- [Retention broke an archived checkpoint through its link](retention-follows-a-link.md)
- [Retention deleted a pin after a restart by another path](retention-deletes-a-pin-after-a-restart-by-another-path.md)
- [Retention deleted checkpoints during a halt that it had not heard of](retention-deletes-during-a-halt.md)
- [Retention deleted the best model that a way back needed](retention-deletes-a-way-backs-best-model.md)
- [Retention deleted what a moved run, or a halted heir, still needed](retention-forgets-a-folders-former-run.md)
- [Retention deleted what an open case or another run needed](retention-deletes-what-a-case-or-an-heir-needs.md)
- [Retention stopped when a job repaired every step](retention-stops-under-repair.md)
- [Revoking the credential that the nodes share stops the cluster](revoking-the-charts-node-credential-stops-the-cluster.md)
- [Saving under one name overwrote the pinned checkpoint](one-name-overwrites-the-pinned-checkpoint.md)
- [Serials that look like a CPU's got healthy hosts refused](serials-like-a-cpus-refuse-healthy-hosts.md)
- [Settling an old case brought back abandoned training](settling-brings-back-earlier-training.md)
- [SIGTERM put Lightning's ranks out of step](sigterm-hangs-lightning.md)
- [Slow storage kept a job from restarting](slow-storage-makes-resume-stale.md)
- [Some exports of a tainted run had no note, or a stale one](some-exports-have-no-note.md)
- [Some exports of a tainted run were taken as given](odd-exports-lose-their-taint.md)
- [Some loads escaped the check of grade and doubts](loads-escape-the-check-of-grade-and-doubts.md)
- [`status` advised a proof that had just failed](status-advises-a-proof-that-has-failed.md)
- [`status` hung on a dead mount](status-hangs-on-a-dead-mount.md)
- [`status` missed records that were set aside in a second spool](status-misses-records-set-aside-in-a-second-spool.md)
- [`status` overstated how far back the log reaches](status-overstates-the-logs-reach.md)
- [`status` was healthy though the last save had failed](status-is-healthy-though-the-last-save-failed.md)
- [Step logs were deleted that a proof needed](step-logs-are-deleted-that-a-proof-needs.md)
- [Steps that one host trained alone became `clean`](one-hosts-steps-become-clean.md)
- [Stock options kept a framework's healthy run from being proved](stock-options-fail-a-frameworks-proof.md)
- [Sums after the optimizer's step kept their buffers](sums-after-the-step-keep-their-buffers.md)
- [`supervise --verify` passed a corrupt final model](verify-passes-a-last-save-without-a-grade.md)
- [`supervise --verify` succeeded without a clean last checkpoint](supervise-succeeds-without-a-clean-last-checkpoint.md)
- [`supervise --verify` tainted a healthy run and dropped a healthy host](supervise-rolls-back-a-healthy-run.md)
- [`supervise` began at step 0 directly below a bare mount point](supervise-starts-over-in-a-bare-mount-point.md)
- [`supervise` began at step 0 while the storage was away](supervise-starts-over-without-its-storage.md)
- [`supervise` called a doubtful result a success](supervise-calls-a-doubtful-result-a-success.md)
- [`supervise` called a job that it never heard of a success](supervise-calls-an-unheard-job-a-success.md)
- [`supervise` can exit with 0 for a bad result](supervise-succeeds-though-the-result-is-bad.md)
- [`supervise` changed the grade that a job accepts](supervise-changes-the-accepted-grade.md)
- [`supervise` could not see its run, and did not say so](supervise-goes-blind.md)
- [`supervise` did not wait for a run's first evidence](supervise-waits-for-no-first-evidence.md)
- [`supervise` dropped the checkpoint that a run was to begin from](supervise-drops-the-checkpoint-to-begin-from.md)
- [`supervise` exited with 0 though the run was halted, or its last save was tainted](supervise-succeeds-with-a-halt-or-a-tainted-save.md)
- [`supervise` gave up before a bad network path was singled out](supervise-gives-up-before-a-path-is-singled-out.md)
- [`supervise` gives its verifier other arguments](supervise-gives-its-verifier-other-arguments.md)
- [`supervise` gives up on a job that saves under one name](supervise-gives-up-on-a-job-that-advances.md)
- [`supervise` ignores the naming of a chip that has left the job](supervise-ignores-a-chip-that-has-left.md)
- [`supervise` kept a chip that another run had named](supervise-keeps-a-chip-that-another-run-named.md)
- [`supervise` kept a lone suspect with spares idle](supervise-keeps-a-lone-suspect.md)
- [`supervise` kept a named chip's new host](supervise-keeps-a-named-chips-new-host.md)
- [`supervise` kills a slow rescue](supervise-kills-a-slow-rescue.md)
- [`supervise` leaves `Trainer`'s best model in doubt](supervise-leaves-the-best-model-in-doubt.md)
- [`supervise` left the old job training](supervise-leaves-the-old-job-training.md)
- [`supervise` looked back in a framework's output folder](supervise-looks-back-in-the-output-folder.md)
- [`supervise` never takes a repaired host back](supervise-never-takes-a-repaired-host-back.md)
- [`supervise` passes a job that was sent back and did nothing](supervise-passes-a-job-that-was-sent-back-and-did-nothing.md)
- [`supervise` restarted a broken job for ever](supervise-restarts-a-broken-job-for-ever.md)
- [`supervise` retried a chip that only the run's folder convicts](supervise-retries-a-chip-that-only-the-folder-convicts.md)
- [`supervise` started over among checkpoints](supervise-starts-over-and-destroys-checkpoints.md)
- [`supervise` starts over if the run's folder lies directly in a mount point that is bare](supervise-starts-over-below-a-bare-mount-point.md)
- [`supervise` succeeded for a last checkpoint that had no grade, or was in doubt](supervise-succeeds-on-one-hosts-report.md)
- [`supervise` swapped a checkpoint that a script went back to](supervise-swaps-a-checkpoint-that-a-script-goes-back-to.md)
- [`supervise` takes a hidden crash for a success](supervise-takes-a-hidden-crash-for-a-success.md)
- [`supervise` took an early exit for the end of training](supervise-takes-an-early-exit-for-the-end.md)
- [`supervise` trained on beside another run's suspect or verdict](supervise-ignores-other-runs.md)
- [`supervise` trained on though two verifiers agreed against the run](supervise-trains-on-though-two-verifiers-agree.md)
- [`supervise` trained over a run whose checkpoints were all withdrawn](supervise-restarts-a-withdrawn-run-from-step-0.md)
- [`supervise` went blind once its credential had expired](supervise-is-blind-once-its-key-expires.md)
- [`test-host` passed a host that got updates wrong](test-host-passes-a-host-that-erred-in-updates.md)
- [Tests called a starved job hung](starved-jobs-are-called-hung.md)
- [The advice for a damaged or unaudited checkpoint led nowhere](advice-for-a-bad-checkpoint-leads-nowhere.md)
- [The audit ended report-only DeepSpeed jobs](the-audit-ends-a-report-only-deepspeed-job.md)
- [The audit's own reading changed the job](the-audits-own-reading-changes-the-job.md)
- [The backup of an emptied ledger replaced a damaged one that had the verdicts](a-damaged-backup-is-replaced.md)
- [The backup of an emptied ledger replaced the good one](backup-of-an-emptied-ledger-replaces-the-good-one.md)
- [The best model was loaded from a tainted checkpoint](best-model-is-loaded-from-a-tainted-checkpoint.md)
- [The campaign deleted a folder that an agent still wrote in](the-campaign-deletes-a-folder-that-an-agent-writes-in.md)
- [The dashboard advised otherwise than `status`](the-dashboard-advises-otherwise-than-status.md)
- [The dashboard showed "Repaired" over a fresh suspicion](the-dashboard-shows-repaired-over-a-fresh-suspicion.md)
- [The dashboard showed one run's answer under another's name](the-dashboard-shows-another-runs-answer.md)
- [The dashboard showed six untrue things](the-dashboard-shows-outdated-answers.md)
- [The default spool could belong to another user](default-spool-can-belong-to-another-user.md)
- [The Helm chart could not cordon a node](the-chart-cannot-cordon.md)
- [A service that came up late was not asked which ledger it has](a-late-service-is-not-asked-which-ledger-it-has.md)
- [A refusal could hang a restart whose checkpoint some hosts do not see](a-refusal-hangs-a-restart.md)
- [The late tally could hang a job, or stop a healthy one](the-late-tally-hangs-a-job.md)
- [The launcher left FlashAttention and Transformer Engine free to race](attention-libraries-are-not-deterministic.md)
- [The ledger's quota had no alert](the-quota-has-no-alert.md)
- [The library took notes that it could not read for none](unreadable-notes-pass-for-none-in-the-library.md)
- [The limits of recovery do not fit together](the-limits-of-recovery-do-not-fit-together.md)
- [The mark of an export did not follow its doubt](marks-of-exports-go-stale.md)
- [The new run after a lost secret forgot its past](a-run-after-a-lost-secret-forgets-its-past.md)
- [The note of a failed save condemned later files of that name](a-failed-saves-note-condemns-later-files.md)
- [The order to resume made equal arguments differ, which excused a fault](the-order-to-resume-excuses-a-fault.md)
- [The prolog ran a systemd file as a script](the-prolog-runs-a-systemd-file-as-a-script.md)
- [The proofs that give checkpoints back began where the first try had failed](giving-back-begins-at-a-failed-start.md)
- [The PyTorch audit costs more than 5% (open)](the-pytorch-audit-costs-more-than-5-percent.md)
- [The rehearsal crashed on PyTorch 2.11](rehearsal-crashes-on-pytorch-2-11.md)
- [The runbook shipped a second spool unchecked](runbook-ships-a-second-spool-unchecked.md)
- [The side channel stopped accepting, or accepted another's callers](side-channel-stops-accepting.md)
- [The Slurm example waited for ever for a drained node](the-slurm-example-waits-for-a-drained-node.md)
- [The stand-in's workers waited an hour for a dead coordinator](rendezvous-waits-for-dead-coordinator.md)
- [The stated odds did not hold for a chip that errs only in the backward pass](the-odds-were-not-the-worst-cases.md)
- [The `verify` command in a job's log did not work](the-logged-verify-command-fails.md)
- [The wrong result of a sum was blamed on the script](wrong-result-of-a-sum-is-blamed-on-the-script.md)
- [Three damaged messages name nobody after a damaged probe (open)](three-damaged-messages-name-nobody-after-a-probe.md)
- [Three more caps changed an answer](three-caps-change-an-answer.md)
- [Three ordinary crashes end `supervise`](ordinary-crashes-end-supervise.md)
- [Too many open alarms tainted a sound run](too-many-open-alarms-taint-a-sound-run.md)
- [`torch.compile` crashed the job](torch-compile-crashes-the-job.md)
- [TorchTitan deleted certified checkpoints that it took for abandoned](titan-deletes-what-it-takes-for-abandoned.md)
- [TorchTitan's `async_with_pinned_mem` was refused](titans-pinned-memory-saves-are-refused.md)
- [TorchTitan's block mask kept every step in doubt](torchtitans-block-mask-keeps-every-doubt.md)
- [Trainer's checkpoint on SIGTERM destroyed the certified one](sigterm-checkpoint-destroys-the-certified-one.md)
- [Training from a refuted checkpoint was given back](training-from-a-refuted-checkpoint-is-given-back.md)
- [Two breaks in a row lost a change](two-breaks-in-a-row-lose-a-change.md)
- [Two chips that damage messages among four hosts are seldom named (open)](two-chips-that-damage-messages-among-four-hosts-are-never-named.md)
- [Two commands at once on a job's folder failed](two-commands-at-once-fail.md)
- [Two guesses about a Lightning loader lost batches](a-look-at-lightnings-loader-loses-batches.md)
- [Two kinds of note about suspects had one name](two-notes-of-suspects-share-a-name.md)
- [Two kinds of right sum look wrong, and stop a healthy job](sums-that-look-wrong-stop-a-healthy-job.md)
- [Two late findings missed an answer](two-late-findings-miss-an-answer.md)
- [Two of Lightning's callbacks both wrote `last.ckpt`](two-savers-share-last.md)
- [Two ranks that scaled their own gradients were stopped as suspects](two-ranks-with-their-own-numbers-are-stopped.md)
- [Two replaced hosts lose the log](two-replaced-hosts-lose-the-log.md)
- [Two tools took a healthy state for a fault](tools-take-a-healthy-state-for-a-fault.md)
- [Two verifiers' word got a host drained](verifiers-get-a-host-drained.md)
- [Under `supervise`, torchrun's own restart went back to the launch](supervise-with-max-restarts-goes-back-to-step-0.md)
- [Under the launcher no update had a ballot](no-ballot-under-the-launcher.md)
- [`verify --follow` crossed a restart whose checkpoint was pruned](follow-crosses-a-pruned-restart.md)
- [`verify --follow` deleted the clean copies of earlier training](follow-deletes-earlier-training.md)
- [`verify --follow` deleted the clean copy that another run began from](follow-deletes-another-runs-origin.md)
- [`verify --follow` deleted the only usable clean copy](follow-deletes-the-only-usable-clean-copy.md)
- [`verify --follow` hung once the job's own service ended](follow-hangs-once-the-jobs-own-service-ends.md)
- [`verify --follow` never got past a restart](follow-never-gets-past-a-restart.md)
- [`verify --follow` proved nothing beside `save_last=True`](follow-proves-nothing-beside-save-last.md)
- [`verify` and `end` answered from a run's former service](verify-answers-from-a-former-service.md)
- [`verify` called a checkpoint the newest on a stale answer](verify-takes-a-stale-answer.md)
- [`verify` deleted files that were not its own, and took unreadable ones for none](proofs-delete-what-they-did-not-write.md)
- [`verify` failed if the output path had two dots](verify-fails-if-the-output-path-has-two-dots.md)
- [`verify` hid an input that the run wrote again](verify-hides-the-scripts-inputs.md)
- [`verify` named a healthy chip after a file was edited](verify-names-a-healthy-chip.md)
- [`verify` passes over a copy that a restart needs](verify-passes-over-a-copy-that-a-restart-needs.md)
- [`verify` proved the training that had been given up](verify-proves-abandoned-training.md)
- [`verify` took a rotten copy for a proof](verify-takes-a-rotten-copy-for-a-proof.md)
- [`verify` took its own start, or its own error, for a fault of the run](verify-takes-every-difference-for-a-fault.md)
- [`verify` was offered where no proof could pass](verify-is-offered-where-no-proof-can-pass.md)
- [`verify` withdraws a healthy run whose second DDP joins just after a proved checkpoint](a-late-second-ddp-fails-its-proof.md)
- [`verify` withdrew a healthy run that an older release had restarted](an-older-releases-restart-is-withdrawn.md)
- [`verify` withdrew a healthy run whose script is not seeded](an-unseeded-run-is-withdrawn.md)
- [`verify` withdrew a restart from an old release's accumulation](a-restart-from-an-old-accumulation-is-withdrawn.md)
- [`verify` withdrew a restart whose callback evaluates first](a-restart-whose-callback-evaluates-first-is-withdrawn.md)
- [`verify` withdrew a `Trainer` run that evaluates by epochs](verify-withdraws-a-trainer-that-evaluates-by-epochs.md)
- [Weights from a wrong sum stayed unmarked if the job was killed](an-export-of-a-wrong-sum-outlasts-a-kill.md)
- [Weights that a framework's hook loaded lost their taint](a-hook-loads-tainted-weights.md)
- [Weights that a script loaded after `Audit(...)` lost their run's marks](weights-that-are-loaded-late-lose-their-marks.md)
- [Weights that a script saved with `torch.save` lost their run's taint](a-bare-export-loses-its-taint.md)
- [Weights that are loaded late, or by way of another model, lose their origin](late-or-copied-weights-lose-their-origin.md)
- [Weights that went through a distributed checkpoint escaped their doubt](sharded-weights-escape-their-doubt.md)
- [Weights that were set between `Audit(...)` and the loop made suspects, or undid training](weights-that-are-set-before-the-loop.md)
- [What a framework's save read was charged to the next step, or to none](what-a-save-reads-is-charged-to-the-next-step.md)
- [What was found just after a move missed the run's heirs](findings-just-after-a-move-miss-its-heirs.md)
- [Whether a left turn was whole was guessed](left-turns-were-judged-by-a-guess.md)
- [Who took part in an attempt was guessed from certificates](who-took-part-was-guessed-from-certificates.md)
- [Who was named depended on the order in which evidence arrived](storm-loses-a-case.md)
- [Who was named depended on when a witness's own naming arrived (narrowed, and still open)](a-late-naming-lets-a-barred-witness-count.md)
- [With `--insecure` beyond loopback, a web page could reach a node](an-insecure-node-accepts-any-host-name.md)
- [With an empty host name, nothing was certified and nothing said so](an-empty-host-name-silently-certifies-nothing.md)
- [With `fp16_compress_hook`, a look back does not clear step 1 (open)](compressed-buckets-keep-step-1-in-doubt.md)
- [With `REPLAYAUDIT_SERVICE` set, commands did not find a run that has its own service](variable-hides-a-runs-own-service.md)
- [With standing agents a framework deleted what awaited a certificate](standing-agents-let-a-framework-delete-what-awaits-a-certificate.md)
- [With TLS, a named host whose agent was down passed `check`](named-host-without-an-agent-passes-check.md)
- [With TLS, a run refused its repaired chip in another host](repaired-chip-in-another-host-is-refused.md)
- [Without a log, `supervise` ignores the naming of a chip that has left the job](without-a-log-a-chip-that-has-left-is-ignored.md)
- [Without a quorum the Slurm prolog passed a named host](the-prolog-passes-a-named-host.md)
- [Without reruns, a batch of one row made a healthy host the lone suspect](a-guess-about-recomputation-makes-a-suspect.md)
- [Without root, a verifier could not write beneath another group's folder](a-verifier-cannot-write-beneath-another-groups-folder.md)
- [Workers got the operator's credential](workers-get-the-operators-credential.md)
- [Workers still barred a repaired chip as a witness](workers-bar-a-repaired-witness.md)
- [ZeRO 3 forgot the origin of weights that were loaded late](zero-3-forgets-weights-that-are-loaded-late.md)
- [`zip` drew a batch before the checkpoint was written](zip-draws-before-the-checkpoint.md)
- [`~` in an option became a local folder](tilde-becomes-a-local-folder.md)
