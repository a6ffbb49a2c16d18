# The journal

One file for each key decision: the problem, what was tried and what it gave, and what we got wrong.
An entry's figures are those of its time. [The results](../docs/results.md) have today's.
A script that answered one entry's question, and is no longer in `bench/`, is in commit 1145d7c with its runs.

## Current

| | decision |
|---|---|
| **The check** | [One sketch for the check, the fingerprint and the checksum](one-sketch-for-check-and-fingerprint.md) |
| | [One pass after the micro-batch](one-pass-after-the-micro-batch.md), described once and run often |
| | [An idle service and a rarer sample](an-idle-service-and-a-rarer-sample.md), and why the audit still costs over 3% |
| | [The audit's own memory is on the faulty chip too](the-audits-own-memory.md), and a second injector |
| | [Checking every buffer after its last use](after-the-last-use.md) |
| | [The baseline](baseline.md), and why it first named 100% and not 18% |
| | [Measuring 1% on machines that drift by 30%](taking-turns.md) |
| **The inquest** | [Inquests meet on a side channel](inquests-off-the-collectives.md) |
| | [Blaming the right chip for a wrong sum](who-can-be-blamed.md) |
| | [Telling a link's ends apart](telling-a-links-ends-apart.md) |
| | [Name only what replays prove](name-only-what-replays-prove.md): damaged links and damage at rest make a lone suspect |
| | [Cases that outlive their job](cases-that-outlive-their-job.md) |
| **The service** | [From the spool to a verdict](spool-to-verdict.md) |
| | [A checksum on every call](a-checksum-on-every-call.md) |
| | [A judge that any node can take over](a-judge-that-any-node-can-take-over.md) |
| | [No node trusts its disk](no-node-trusts-its-disk.md) |
| | [A ledger node that cannot know does not act](a-node-that-cannot-know-does-not-act.md) |
| | [Are the files still there?](are-the-files-still-there.md) |
| | [Evidence that comes late, or never](late-and-missing-evidence.md) |
| | [Only a clean checkpoint is recommended](only-clean-is-recommended.md) |
| | [Independent reviews for 0.4.0.dev4](independent-reviews-for-0.4.0.dev4.md), and [what its fixes cost](what-the-fixes-of-0.4.0.dev4-cost.md) |
| | [Further reviews for 0.4.0.dev4](further-reviews-for-0.4.0.dev4.md) |
| | [The work that did not land](the-work-that-did-not-land.md), and why CI refused it |
| | [Facts, and one function for a checkpoint's standing](facts-and-standing.md) |
| | [What a naming says of earlier checkpoints](doubting-earlier-steps.md) |
| | [An origin that cannot be followed is in doubt](an-origin-that-cannot-be-followed.md), and a halt is lifted by naming a checkpoint |
| | [Keeping a job off a named chip](keeping-off-named-chips.md), also without the service |
| | [From a verdict to a resumed run](the-operators-side.md) |
| | [Who belongs to a run](who-belongs-to-a-run.md), revocation, and a forgotten `--resume` |
| | [Typed input is cleaned or refused](typed-input.md), and a URL is no path |
| | [A high-water mark outside the disk](a-high-water-mark-outside-the-disk.md) |
| | [Empty disks begin a ledger only with a permit](empty-disks-need-a-permit.md) |
| | [A move changes nothing about halts, and is recorded first](a-move-is-recorded-first.md) |
| | [Silence is not a pass](silence-is-not-a-pass.md) |
| | [Blame needs proof, and doubt does not](blame-and-doubt.md) |
| | [Keeping a way back](keeping-a-way-back.md) |
| | [A supervised job with nowhere to resume from](proving-a-way-on.md) |
| | [Looking back: the command, the ledger and the supervisor](looking-back-under-supervise.md) |
| | [What a clearance claims](what-a-clearance-claims.md) |
| | [Replays of steps that are drawn at random](replays-of-drawn-steps.md) |
| | [Rules in place of guesses: what 0.4.0.dev7 gained, and how it was checked](rules-in-place-of-guesses.md) |
| **Scale** | [Every claim, or a tally](every-claim-or-a-tally.md) |
| | [Raising the load](raising-the-load.md) |
| | [What a large job costs one worker](joining-a-large-job.md) |
| | [Checkpoints that cost a rank the same in any job](checkpoints-at-any-size.md) |
| | [Reads through an election](reads-through-an-election.md) |
| | [Launches as differences](launches-as-differences.md) |
| | [Fifty runs at once](fifty-runs-at-once.md) |
| | [A smaller step log, in fewer files](a-smaller-step-log.md) |
| | [One tree for all of the audit's messages](one-tree-for-all-ranks.md) |
| | [Where the time goes at 4,096 ranks](where-the-time-goes.md) |
| **PyTorch** | [Alarms and samples](alarms-and-samples.md), in place of following every operator |
| | [Run a script again only if that can be undone](reruns-only-if-undoable.md), and hosts that are faulty from the start |
| | [Outliers](outliers.md) |
| | [Comparing hosts by what they compute](comparing-hosts.md) |
| | [Counting coverage from what was seen](counting-coverage.md) |
| | [Four assumptions about a GPU](assumptions-about-a-gpu.md): float8, CUDA graphs and launch configurations |
| | [The plan of a sum](the-plan-of-a-sum.md), and what else NCCL does that gloo does not |
| | [A message is checked when the job waits for it](late-messages.md) |
| | [Whole lists at once](whole-lists-at-once.md), and why the 70B job is still over its limit |
| | [An independent review of alarms and samples](independent-review-of-alarms-and-samples.md) |
| | [Checking products before they are rounded](products-before-rounding.md) |
| | [An injector that does not know why an operator runs](an-injector-that-asks-no-questions.md) |
| | [Finding the state of any optimizer](the-state-of-any-optimizer.md) |
| | [Auditing a job whose framework keeps the loop](frameworks.md) |
| | [Verifying a framework's job](verifying-a-framework.md) |
| | [Record a fact, and do not infer it later](recording-facts.md) |
| | [A start that is unclear or inexact is refused](refusing-unclear-starts.md) |
| | [Voting on shared values](voting-on-shared-values.md), and proving step 0 |
| | [What an update left unchecked](what-an-update-left-unchecked.md): numbers from the host, steps inside the gradient, and placed copies |
| | [Removing the peer](removing-the-peer.md), the int8 layers and the fast Adam |
| | [A refused script's only host](a-refused-scripts-only-host.md) |
| | [Keeping a remote verifier's shell from the run's files](a-view-for-remote-shells.md) |
| | [Comparing what a run leaves](comparing-what-a-run-leaves.md) |
| | [Five lookalikes, tried again](five-lookalikes-tried-again.md) |
| | [Never resume unless asked](never-resume-unless-asked.md) |
| | [A restart is an unbroken job's, or else the framework's own](restarts-are-unbroken-or-the-frameworks.md) |
| | [What a proof may take as given](what-a-proof-may-take.md) |
| | [Jobs that are not deterministic](jobs-that-are-not-deterministic.md) |
| | [Convolutions, other attention, and other libraries' kernels](other-kernels.md) |
| | [Rescuing a step whose update was wrong](rescuing-a-wrong-update.md) |
| **Cost** | [A budget for the checks](a-budget-for-the-checks.md) |
| | [Checksums inside a product's kernel](checksums-inside-a-products-kernel.md) |
| | [Filling new memory](filling-new-memory.md) |
| | [One tally in a step](one-tally-in-a-step.md) |
| | [Planning each call site](planning-each-call-site.md) |
| | [Reading each buffer once](reading-each-buffer-once.md) |
| | [Reading the tally late](reading-the-tally-late.md) |
| | [Sums without twins](sums-without-twins.md) |
| | [The device waits for the host](the-device-waits-for-the-host.md) |
| | [The Python that the audit adds to a step](the-hosts-python.md) |
| | [The last passes, and a sample's memory](the-last-passes-and-a-samples-memory.md) |
| | [The update in each thread's cache](the-update-in-each-threads-cache.md) |
| | [Timing jobs as users have them](timing-jobs-as-users-have-them.md) |
| | [Timing release 0.4](timing-release-0.4.md) |
| | [Timing the cheaper step](timing-the-cheaper-step.md) |
| | [Bringing back the cheaper step: what 0.4.0.dev8 gained, and how it was checked](bringing-back-the-cheaper-step.md) |
| **Recovery** | [Drawn faults under `supervise`](a-campaign-of-recoveries.md) |
| | [All that a step reads and leaves](all-that-a-step-reads-and-leaves.md) |
| | [Looking back where a replica has several ranks](looking-back-in-teams.md) |
| | [Looking back: the log and the replayer](looking-back-log.md) |
| | [Nothing in the log may rest on the chip's word](nothing-on-the-chips-word.md) |
| | [The replay log on each host's own disk](the-log-on-own-disks.md) |
| | [The log's pass, and the heap](the-logs-pass-and-the-heap.md) |
| | [When the replay log is on](when-the-log-is-on.md) |
| **Proof** | [Simulating the judge](simulating-the-judge.md) |
| | [Staging faults without root](staging-faults-without-root.md) |
| | [How `make chaos` gets to a thousand faults](chaos.md) |
| | [Hunting hangs](hunting-hangs.md), and combinations nobody wrote |
| | [What starved cores showed](starved-cores.md) |
| | [An independent review](independent-review.md) |
| | [The device path](the-device-path.md), and a rehearsal of the 70B job |
| | [Ready for a fleet](ready-for-a-fleet.md), and four bugs in the judge |
| | [An independent review of the fixes for faults from outside](independent-review-of-outside-faults.md) |
| | [One test tree](one-test-tree.md), with the reviews' attacks in CI |
| | [A faster CI](a-faster-ci.md) |
| | [Restoring the fault tests](restoring-the-fault-tests.md) that we had loosened, and [an independent review of them](independent-review-of-the-fault-tests.md) |
| | [Reading it as a newcomer](reading-it-as-a-newcomer.md) |
| | [Release 0.2](release-0.2.md): the README, a rehearsal in your own script, the site and the wheel |
| | [An independent review for the release](independent-review-for-the-release.md), also across machines |
| | [An independent review for release 0.3](independent-review-for-release-0.3.md): `verify`, the frameworks, and separate machines |
| | [An independent review of the service's rules](independent-review-of-the-services-rules.md), and of data that an earlier release stored |
| | [An independent review of reruns, time-outs and restarts](independent-review-of-reruns-and-restarts.md) |
| | [An independent review of the tests that the seven rules changed](independent-review-of-the-changed-tests.md) |
| | [An independent review of the tests changed since 25607662](independent-review-of-the-tests-changed-since-25607662.md) |
| | [Independent reviews of the fixes after release 0.3](independent-review-of-the-fixes.md), and [of the later ones](independent-review-of-the-later-fixes.md) |
| | [An independent check of the promises](independent-check-of-the-promises-after-the-rules.md), and a hook that drained a healthy host |
| | [Testers try to break the system](testers-try-to-break-the-system.md) |
| | [A stop that is easy to act on](stops-and-cost.md), and no figure for the cost |
| | [What a restart must check](what-a-restart-must-check.md) |
| | [What is left for operators, and why](what-is-left-for-operators.md) |
| | [Generating jobs, to find what `verify` gets wrong](generated-jobs.md) |
| | [What we assumed of other systems](what-we-assumed-of-other-systems.md) |
| | [The bounds, and what happens past each](the-bounds.md) |
| | [The known bugs of 25607662, and what became of each](the-known-bugs-of-25607662.md) |
| | [Independent reviews for 0.4.0.dev5](independent-reviews-for-0.4.0.dev5.md) |
| | [Independent reviews for 0.4.0.dev6](independent-reviews-for-0.4.0.dev6.md) |
| | [An independent review of looking back and recovery](an-independent-review-of-looking-back-and-recovery.md) |
| | [What the fixes of 0.4.0.dev5 cost](what-the-fixes-of-0.4.0.dev5-cost.md) |
| | [What the fixes of 0.4.0.dev6 cost](what-the-fixes-of-0.4.0.dev6-cost.md) |
| | [What became of the leads on frameworks and restarts](leads-of-the-frameworks-and-restarts.md) |
| | [Leads about the judge and server](leads-about-the-judge-and-server.md) |
| | [The leads of the ledger and the tools](the-leads-of-the-ledger-and-the-tools.md) |
| | [Trying the bugs that had "no fix"](trying-the-bugs-that-had-no-fix.md) |
| | [Do the tests fail without their fixes?](do-the-tests-fail-without-their-fixes.md) |
| | [An independent review of the tests changed since 7bf9c6d6](independent-review-of-the-tests-changed-since-7bf9c6d6.md) |
| | [An independent review of the service's rules](an-independent-review-of-the-services-rules.md) |
| | [An independent review of the PyTorch rules](an-independent-review-of-the-pytorch-rules.md) |
| | [An independent review of plans for call sites](independent-review-of-call-sites.md) |
| | [An independent review of looking back](independent-review-of-looking-back.md) |
| | [An independent review of the cheaper step](independent-review-of-the-cheaper-step.md) |
| | [An independent review of rescued updates, unclear sums and clearances](independent-review-of-the-later-step.md) |
| | [An independent review of the cheaper step and the budget](independent-review-of-the-step-and-the-budget.md) |

## Bugs

One file for each: how it showed, its cause, the fix, the test and the cost. [The README](../README.md#known-issues) lists those that are open.

- [`resume --accept screened` passed over a proved copy of the same step](bug-a-proved-copy-is-passed-over.md)
- [A DDP job restarted with other bits if the audit had the bare model, or within an accumulation](bug-ddp-restarts-with-other-bits.md)
- [A DDP job that made a backward pass before its `Audit` crashed at every restart](bug-a-dry-run-crashes-every-restart.md)
- [A DDP job whose steps cannot be run again restarted with other bits](bug-job-without-reruns-restarts-with-other-bits.md)
- [A DDP whose gradients were dropped counted as not yet trained](bug-a-ddp-with-dropped-gradients-looks-untrained.md)
- [A DeepSpeed checkpoint with a wrongly written buffer was certified](bug-deepspeed-buffers-not-read-back.md)
- [A DeepSpeed job got an earlier experiment's weights](bug-deepspeed-resumes-another-experiment.md)
- [A DeepSpeed restart draws another first batch](bug-a-deepspeed-restart-draws-another-first-batch.md)
- [A DeepSpeed script that loaded nothing started over, and overwrote earlier training](bug-deepspeed-starts-over.md)
- [A failed checksum was excused if an operand was NumPy's](bug-a-failed-checksum-beside-numpy-is-excused.md)
- [A GPU's checks could not be launched for some healthy jobs](bug-a-gpus-checks-cannot-be-launched.md)
- [A Lightning checkpoint that lacked changed weights was certified](bug-lightning-changed-weights-left-out.md)
- [A Lightning job could not restart within an epoch](bug-lightning-restarts-its-epochs-data.md)
- [A Lightning job with `max_steps` could not restart](bug-lightning-with-max-steps-cannot-restart.md)
- [A Lightning proof from a validation's save withdrew a healthy run, or excused a fault](bug-lightning-proof-after-a-validations-save.md)
- [A Lightning proof that began within an epoch withdrew a healthy run](bug-proof-within-an-epoch-withdraws-a-healthy-run.md)
- [A Lightning restart gave `ReduceLROnPlateau` a stale score](bug-lightning-plateau-stale-score.md)
- [A Lightning restart lost a step of `ReduceLROnPlateau`](bug-lightning-restart-loses-a-plateau-step.md)
- [A Lightning restart lost all random state but PyTorch's on the CPU](bug-lightning-restart-loses-numpy-state.md)
- [A Lightning restart skipped batches that its script had skipped already](bug-lightning-skips-batches-twice.md)
- [A Lightning restart skipped twice with persistent workers](bug-persistent-workers-skip-an-own-offset-twice.md)
- [A Lightning run with an object as a key of its hyperparameters could not be proved](bug-an-object-as-a-key-cannot-be-proved.md)
- [A Lightning stream that begins again is refused beside other state](bug-a-stream-beside-other-state-is-refused.md)
- [A Megatron job that was killed just after its first save did not restart by itself](bug-megatron-killed-after-its-first-save.md)
- [A Megatron-Core run that fine-tuned could resume from none of its checkpoints](bug-megatron-fine-tuning-cannot-resume.md)
- [A PEFT adapter with a name of its own lost its checkpoint's marks](bug-a-named-adapter-drops-its-taint.md)
- [A PyTorch job on IPv6 could not start](bug-a-job-on-ipv6-cannot-start.md)
- [A `Watch` called itself fresh too early](bug-watch-is-fresh-too-early.md)
- [A `clean` copy held a best metric that nothing had proved](bug-clean-copy-has-an-unproved-best-metric.md)
- [A `clean` copy held a file that nothing had proved](bug-clean-copy-has-an-unproved-file.md)
- [A `clean` copy held a wrong, infinite best score](bug-infinite-best-score-is-clean.md)
- [A `clean` copy held scores that nothing had proved](bug-clean-copy-has-unproved-scores.md)
- [A `clean` copy held the verifier's wrong `extra`](bug-clean-copy-has-the-verifiers-wrong-extra.md)
- [A `verify` that was killed lost its job's dissent](bug-killed-verify-loses-its-dissent.md)
- [A backup hung on a paused node](bug-backup-hangs-on-a-paused-node.md)
- [A backup replaced a symbolic link](bug-a-backup-replaces-a-link.md)
- [A bad cable shielded a faulty chip (narrowed, and still open)](bug-a-bad-cable-shields-a-faulty-chip.md)
- [A bad cable to a relay got a healthy chip named (narrowed, and still open)](bug-a-bad-cable-to-a-relay-gets-a-healthy-chip-named.md)
- [A batch at an odd address got a healthy chip named](bug-a-batch-at-an-odd-address-names-a-healthy-chip.md)
- [A blind agent hid a deleted checkpoint](bug-blind-agent-hides-a-loss.md)
- [A brief outage hid the proved checkpoint](bug-brief-outage-hides-the-proved-checkpoint.md)
- [A caller with no credential could exhaust a node's memory](bug-no-credential-needed-to-exhaust-a-nodes-memory.md)
- [A case from before a repair barred the repaired chip](bug-old-case-bars-a-repaired-chip.md)
- [A change of service dropped some marks](bug-a-change-of-service-drops-some-marks.md)
- [A change of weights before the gradient was counted to the step before](bug-a-change-before-the-gradient-counts-to-the-step-before.md)
- [A changed frozen weight that a Lightning module's `state_dict` leaves out was not missed](bug-a-weight-that-state-dict-leaves-out.md)
- [A changed hook heard of no standing verdict](bug-changed-hook-hears-of-no-standing-verdict.md)
- [A checkpoint could make the unpickler follow any pointer](bug-the-unpicklers-allow-list-is-not-memory-safe.md)
- [A checkpoint of a folder with the same key destroyed earlier training](bug-a-folder-with-the-same-key-destroys-earlier-training.md)
- [A checkpoint that the script named was swapped for another](bug-a-named-checkpoint-is-swapped.md)
- [A checkpoint that verifiers had refuted stayed on offer](bug-refuted-checkpoint-stays-on-offer.md)
- [A checkpoint that was put back stayed lost](bug-restored-checkpoint-stays-lost.md)
- [A checkpoint with an adapter was certified though it lacked trained weights](bug-an-adapters-checkpoint-lacks-trained-weights.md)
- [A chip that always got one total's checksum wrong was never named](bug-repeatable-checksum-error-blocks-the-job.md)
- [A chip that damaged messages both ways was named late](bug-chip-that-damages-both-ways-is-not-named.md)
- [A chip that damages messages at random was named too late (narrowed, and still open)](bug-random-message-faults-miss-the-deadline.md)
- [A chip that had trained on one host cast no doubt when it was named](bug-a-one-host-chip-casts-no-doubt.md)
- [A chip that spoilt a PyTorch job's checkpoints was never suspected](bug-pytorch-chip-that-corrupts-checkpoints-is-never-named.md)
- [A chip that spoilt every checkpoint was never named](bug-chip-that-corrupts-checkpoints-is-never-named.md)
- [A chip that was named in another run left no doubt](bug-chip-named-in-another-run-leaves-no-doubt.md)
- [A clean step 0 was given in place of what another run's naming had put in doubt](bug-clean-step-0-is-given-for-a-chip-named-elsewhere.md)
- [A cold start lost verdicts though `--cluster` named the replaced machine's successor](bug-cold-start-overlooks-a-listed-successor.md)
- [A collective that failed, or a group that was destroyed, stopped a healthy job](bug-a-failed-collective-stops-a-healthy-job.md)
- [A collective that was never awaited stopped a healthy job](bug-a-collective-that-is-never-awaited-stops-a-healthy-job.md)
- [A command on another machine took a running job's ledger](bug-second-writer-of-an-own-ledger.md)
- [A conviction inside a gap of the ancestry tainted nothing](bug-a-conviction-inside-a-gap-taints-nothing.md)
- [A copy from within an epoch excused a fault that showed on one chip](bug-an-inexact-start-excuses-one-chips-fault.md)
- [A counter in `extra` passed for a setting, and excused a fault](bug-a-counter-passes-for-a-setting.md)
- [A crash after the advised path sent `supervise` back](bug-a-crash-after-the-advised-path-goes-back.md)
- [A crash in the inquest forgot a PyTorch sample that had failed](bug-a-crash-forgets-a-failed-pytorch-sample.md)
- [A crashed job could not restart without the service](bug-a-crashed-job-waits-for-the-service.md)
- [A damaged `secret` made the folder another run](bug-a-damaged-secret-cuts-a-folder-off-from-its-run.md)
- [A damaged call was repeated on the damaged connection](bug-a-damaged-call-is-repeated-on-the-damaged-connection.md)
- [A damaged generator passed through a `clean` copy](bug-an-unproved-generator-becomes-clean.md)
- [A damaged position of a generator passed for further draws](bug-a-generators-position-passes-for-further-draws.md)
- [A dissent in a copy missed the original](bug-a-dissent-in-a-copy-misses-the-original.md)
- [A dissent's note was removed before the service had heard of it](bug-a-dissents-note-is-removed-unheard.md)
- [A failed checksum in the second run after a restart named nobody](bug-an-alarm-in-a-restarts-second-run-is-dropped.md)
- [A failed first save blocks every restart](bug-failed-first-checkpoint-blocks-restarts.md)
- [A failed sample left the corrupt rescue checkpoint on offer](bug-failed-sample-leaves-corrupt-rescue-on-offer.md)
- [A failed sample whose case was still open left no note in the folder](bug-an-open-failed-sample-leaves-no-note.md)
- [A failed start added an error at exit](bug-a-failed-start-adds-an-error-at-exit.md)
- [A failover forgot a member](bug-failover-forgets-a-member.md)
- [A fast clock put a start after a repair](bug-a-fast-clock-puts-a-start-after-a-repair.md)
- [A fault after a restart within an epoch was withdrawn from the wrong step](bug-a-fault-after-an-inexact-restart-is-misplaced.md)
- [A fault hides in a first run that never repeats](bug-fault-hides-in-a-first-run-that-never-repeats.md)
- [A fault in a compiled kernel that only one stage has named nobody](bug-a-fault-in-one-stages-compiled-kernel-names-nobody.md)
- [A fault in a pipeline's first step was seen, and applied](bug-fault-in-a-pipelines-first-step-is-applied.md)
- [A fault in the verifier got a chip of the run named](bug-faulty-verifier-gets-a-healthy-chip-named.md)
- [A fault under ZeRO 3 made every rank a suspect](bug-a-fault-under-zero-3-has-healthy-suspects.md)
- [A faulty chip was taken for the script](bug-faulty-chip-is-taken-for-the-script.md)
- [A faulty switch got healthy chips named](bug-faulty-switch-gets-a-healthy-chip-named.md)
- [A fine-tune of a tainted run's final model was `clean`](bug-a-fine-tune-of-a-tainted-model-is-clean.md)
- [A first run that did one more backward pass through a second network stopped a healthy job](bug-a-first-run-that-does-more-stops-a-job.md)
- [A first try with an inexact start left healthy suspects in a faulty run](bug-a-first-try-leaves-healthy-suspects.md)
- [A flip after a product's rounding was missed on a CPU](bug-fault-tests-that-the-screen-cannot-pass.md)
- [A flip in the audit's copy of the state gave a corrupt `clean` checkpoint](bug-a-state-is-adopted-unchecked.md)
- [A folder that was rolled back in place reused an attempt's number (narrowed, and still open)](bug-folder-rolled-back-in-place-reuses-an-attempt.md)
- [A folder's failed attempt tainted the training that it then took in](bug-heirs-old-attempt-taints-its-training.md)
- [A follower with a larger quota hid a full ledger](bug-larger-quota-hides-a-full-ledger.md)
- [A former agent's credential blocked a service without TLS](bug-leftover-credential-blocks-a-plain-service.md)
- [A framework's job on one misreading host marked every checkpoint as damaged](bug-a-lone-reader-condemns-a-frameworks-checkpoints.md)
- [A framework's proof gave back a checkpoint that it passed without comparing](bug-frameworks-proof-gives-back-what-it-passes.md)
- [A framework's restart took a read error for absence](bug-a-frameworks-restart-takes-a-read-error-for-absence.md)
- [A frozen network that was built in `on_fit_start` tainted a healthy Lightning job](bug-a-late-frozen-network-taints.md)
- [A full disk under the ledger paged nobody](bug-a-full-ledger-disk-pages-nobody.md)
- [A full folder killed rank 0 of a job that repairs, and left the others waiting](bug-full-folder-ends-a-job-that-repairs.md)
- [A full ledger said that all was well](bug-full-ledger-says-all-is-well.md)
- [A full replay missed an error in the sum of the micro-batches](bug-full-replay-misses-the-sum-of-micro-batches.md)
- [A full replay missed micro-batches that were added in mid-run](bug-full-replay-misses-added-micro-batches.md)
- [A function that reads its summed gradient had other bits after a restart](bug-a-restart-keeps-a-run-with-other-buckets.md)
- [A further optimizer whose state began as zeros passed for a saved one](bug-zeros-pass-for-a-saved-optimizer.md)
- [A fused optimizer dropped the fingerprints of gradients that it had yet to read](bug-a-fused-optimizer-drops-gradients-fingerprints.md)
- [A group that was added for weights outside the model made every later checkpoint unusable](bug-an-added-group-makes-checkpoints-unusable.md)
- [A grown cluster became two ledgers after a disk swap](bug-grown-cluster-splits-after-a-disk-swap.md)
- [A halt was lost with its ledger, and a healthy run could not leave one](bug-halt-is-lost-with-its-ledger.md)
- [A hangup or a closed log left the job unwatched](bug-supervise-dies-and-leaves-its-job.md)
- [A healthy `Trainer` run stays withdrawn if an inexact restart's checkpoint is pruned](bug-a-pruned-inexact-restart-cannot-be-proved.md)
- [A healthy pipeline was suspected on an older PyTorch](bug-healthy-pipeline-is-suspected-on-old-pytorch.md)
- [A healthy run lost its checkpoints when its origin's proof was pruned](bug-pruned-proof-doubts-the-heir.md)
- [A healthy step was redone as another step](bug-step-is-redone-with-other-bits.md)
- [A hidden write got a healthy chip named](bug-hidden-write-gets-a-healthy-chip-named.md)
- [A hook's limit was saved up](bug-hook-limit-is-saved-up.md)
- [A host that had filled the ledger could not be revoked](bug-a-full-ledger-refuses-a-revocation.md)
- [A host's certificate can make a node read without end](bug-a-certificate-makes-a-node-read-without-end.md)
- [A job could hang as its audit ended during a background save](bug-a-job-hangs-as-it-ends-during-a-background-save.md)
- [A job crashed on storage without hard links](bug-storage-without-hard-links.md)
- [A job on NCCL could not start if its hosts' names led to loopback](bug-gloo-binds-by-the-hosts-name.md)
- [A job that had ended was shown as silent](bug-last-report-is-lost-after-a-backlog.md)
- [A job trained on a chip that its reopened case had convicted](bug-job-trains-on-a-chip-that-its-reopened-case-convicts.md)
- [A job without a credential could never ask the service](bug-job-without-a-credential-cannot-ask.md)
- [A job's evidence went to the previous job's service](bug-evidence-goes-to-another-jobs-service.md)
- [A job's own service could answer before it had read the evidence that waited](bug-own-service-answers-before-reading-its-spools.md)
- [A job's own service hung commands and restarts](bug-own-service-hangs-commands-and-restarts.md)
- [A job's own service that could not become ready hung its commands](bug-a-jobs-own-service-hangs-commands-and-restarts.md)
- [A kernel's own compiler flags got a healthy chip named](bug-a-kernels-own-flags-get-a-healthy-chip-named.md)
- [A kill in a save sent a report-only job to step 0, or tainted it](bug-a-kill-in-a-save-starts-a-report-only-job-over.md)
- [A kill in the first checkpoint's read-back blocked every restart](bug-kill-in-the-first-read-back-blocks-restarts.md)
- [A kill while a checkpoint was moved aside blocked restarts](bug-kill-while-moving-aside-blocks-restarts.md)
- [A killed `verify` never passed on what its job had refuted, or given back](bug-a-killed-verify-keeps-what-it-refuted.md)
- [A label in an optimizer's group kept a wrong update from naming its chip](bug-a-label-excuses-a-wrong-update.md)
- [A large checkpoint that had lost its files was recommended](bug-large-rotten-checkpoint-is-recommended.md)
- [A late alarm made `resume` give step 0](bug-late-alarm-gives-step-0.md)
- [A late dissent kept a healthy suspect](bug-a-late-dissent-keeps-a-healthy-suspect.md)
- [A late repair cleared a newer suspicion](bug-late-repair-clears-a-newer-suspicion.md)
- [A later dissent, dispute or lone suspect did not reach the run that had gone on from the checkpoint](bug-a-later-dissent-does-not-reach-a-new-run.md)
- [A later doubt did not reach a run with another service](bug-a-later-doubt-does-not-reach-another-service.md)
- [A later proof gave back a checkpoint that a verifier had refuted](bug-later-proof-gives-back-a-refuted-checkpoint.md)
- [A leader sent the pins of its earlier term](bug-a-leader-sends-the-pins-of-its-earlier-term.md)
- [A library that set itself up in a replay was half put back](bug-library-sets-itself-up-in-a-replay.md)
- [A lift that was held up replaced a later choice](bug-late-lift-replaces-a-later-choice.md)
- [A lift trusted the steps that were trained during the halt](bug-lift-trusts-the-steps-of-the-halt.md)
- [A live run that was withdrawn paged nobody](bug-a-withdrawn-live-run-pages-nobody.md)
- [A lone DDP replica failed its first sample](bug-a-lone-ddp-replica-fails-its-first-sample.md)
- [A lone suspect cast no doubt on other runs](bug-a-suspect-casts-no-doubt-on-other-runs.md)
- [A lone suspect's later steps were recommended](bug-kept-suspects-steps-are-recommended.md)
- [A loop that began from another run's `clean` copy could not be proved](bug-an-heir-of-a-clean-copy-cannot-be-proved.md)
- [A loop that changed its optimizer could not be resumed](bug-loop-new-group-cannot-resume.md)
- [A loop that ended by `break` or `zip` dropped a wrong update](bug-break-drops-a-wrong-update.md)
- [A loop that swaps a signal's handler around its update crashed](bug-a-swapped-handler-crashes-a-healthy-job.md)
- [A mark that came later did not reach the run that had gone on from the checkpoint](bug-a-later-mark-does-not-reach-a-new-run.md)
- [A meta tensor in a batch crashed the audit](bug-a-batch-without-memory-crashes.md)
- [A moment that changed just before its call left a wrong weight in the rescue checkpoint](bug-a-moment-that-rots-before-its-call-is-rescued.md)
- [A monitored metric that does not repeat withdrew a healthy run](bug-a-metric-that-does-not-repeat-withdraws.md)
- [A moved checkpoint was taken for a second job](bug-a-moved-checkpoint-is-taken-for-a-second-job.md)
- [A moved run was in doubt again, though its doubt was proved](bug-a-moved-run-is-in-doubt-again.md)
- [A named CPU trains again under another rank](bug-named-cpu-trains-under-another-rank.md)
- [A named chip's earlier error was recommended](bug-named-chips-earlier-error-is-recommended.md)
- [A named chip's new host passed `check`](bug-a-named-chips-new-host-passes-check.md)
- [A named witness hid another chip's error](bug-named-witness-hides-another-chips-error.md)
- [A network that errs on all links made a healthy host the lone suspect](bug-faulty-network-makes-a-healthy-lone-suspect.md)
- [A new leader could judge before it had read of a repair](bug-new-leader-misses-a-repair.md)
- [A new node key stopped a degraded service](bug-a-new-node-key-stops-a-degraded-service.md)
- [A new run lost the mark on another run's checkpoint](bug-new-run-loses-another-runs-mark.md)
- [A node acknowledged entries into a log that had been overwritten](bug-an-overwritten-log-goes-unnoticed.md)
- [A node that may not read a checkpoint called it lost](bug-node-that-may-not-read-calls-checkpoints-lost.md)
- [A node that outlived an override answered from what was lost](bug-a-node-outlives-an-override.md)
- [A node that sees no folders missed a doubt about a run's origin](bug-a-node-that-sees-no-folders-misses-an-origins-note.md)
- [A node that was behind failed a backup](bug-a-node-that-is-behind-fails-a-backup.md)
- [A node that was behind served revoked credentials, and took an override from one](bug-revoked-credential-is-served-by-a-node-that-is-behind.md)
- [A node whose stream head had rotted skipped a verdict, and answered as if current](bug-a-rotten-head-skips-a-verdict.md)
- [A node with an old list of revocations stayed out](bug-a-node-with-an-old-list-stays-out.md)
- [A node without its files stayed in its cluster](bug-a-node-without-files-stays-in-its-cluster.md)
- [A note in the spool gave the agent's key away](bug-a-spools-note-gives-the-agents-key-away.md)
- [A note with a bad checksum read as empty](bug-a-damaged-note-reads-as-empty.md)
- [A one-machine run could not begin from another's checkpoint](bug-a-one-machine-run-cannot-begin-from-another.md)
- [A one-off error outside products goes unseen](bug-one-off-outside-products-goes-unseen.md)
- [A preempted job could not restart, or hung](bug-a-preempted-job-cannot-restart.md)
- [A product that only one rank computes stopped a healthy job](bug-one-ranks-extra-product-stops-a-healthy-job.md)
- [A product that resized its `out` had no checksum](bug-a-product-that-resizes-its-out-has-no-checksum.md)
- [A prolog that could not check its host told nobody](bug-an-unchecked-prolog-is-silent.md)
- [A proof across a change of ranks differed from a healthy run](bug-a-change-of-ranks-withdraws-a-run.md)
- [A proof cleared another save of the same step and name](bug-a-proof-clears-another-save-of-the-same-name.md)
- [A proof from the other save of a restart's step withdrew a healthy Lightning run](bug-proof-from-the-other-save-of-a-restart.md)
- [A proof of an earlier checkpoint gave back a refuted one](bug-earlier-proof-gives-back-a-refuted-checkpoint.md)
- [A proof under a run's own service answered no note under a shared one](bug-former-services-proof-answers-no-note.md)
- [A proof withdrew a healthy run whose hosts add the end of a sum in another order](bug-a-plan-differs-past-the-trials-length.md)
- [A purge of old files stranded a run](bug-purge-strands-a-run.md)
- [A query by root locked the owner out of a run](bug-a-query-by-root-locks-the-owner-out-of-a-run.md)
- [A race in the backward pass stopped a healthy job if it showed late, or in one batch](bug-a-late-race-stops-a-healthy-job.md)
- [A rank with other settings, or a thread's write, got a healthy chip named](bug-a-rank-with-other-settings-is-named.md)
- [A rare augmentation got a healthy chip named](bug-rare-augmentation-gets-a-healthy-chip-named.md)
- [A reader's key stopped a verifier](bug-a-readers-key-stops-a-verifier.md)
- [A reopened vote named a healthy chip](bug-reopened-vote-names-a-healthy-chip.md)
- [A repair counted a step twice in a library's object](bug-repair-counts-twice-in-a-library.md)
- [A repair crashed on a total that was read-only](bug-repair-crashes-on-a-read-only-total.md)
- [A repair kept a gradient that came from damaged weights](bug-repair-keeps-a-gradient-from-damaged-weights.md)
- [A repair trained on the wrong product that a cache had kept](bug-a-repair-trains-on-a-cached-wrong-product.md)
- [A repaired chip could not be a witness](bug-repaired-chip-cannot-witness.md)
- [A repaired chip hid a bad network path](bug-repaired-chip-hides-a-bad-path.md)
- [A repaired chip that was named again stopped no job](bug-chip-that-is-named-again-stops-no-job.md)
- [A repeated `ledger add` said that the node was not running](bug-adding-a-node-twice-fails.md)
- [A repeated `revoke` let a late `--keep` in](bug-a-repeated-revoke-lets-a-late-keep-in.md)
- [A replaced key set a second spool's evidence aside](bug-a-new-key-sets-a-second-spool-aside.md)
- [A replaced machine answered for its successor, and a verdict was lost](bug-replaced-machine-answers-for-its-successor.md)
- [A replaced worker needed a checkpoint that retention had deleted](bug-replaced-worker-needs-a-deleted-checkpoint.md)
- [A report-only job died in a replay](bug-report-only-job-dies-in-a-replay.md)
- [A report-only job sometimes waited for a group that was closed](bug-report-only-job-waits-for-a-closed-group.md)
- [A report-only loop was stopped for skipping a batch](bug-report-only-stops-a-loop-that-skips-a-batch.md)
- [A rerun got a batch that had not yet arrived](bug-a-rerun-gets-a-batch-that-had-not-arrived.md)
- [A rescue became the best model](bug-a-rescue-becomes-the-best-model.md)
- [A rescue checkpoint had the phase of the step that failed](bug-a-rescue-has-the-failed-steps-phase.md)
- [A rescue deleted the checkpoint that the run began from](bug-rescue-deletes-the-checkpoint-that-the-run-began-from.md)
- [A reserved port was held by its own probe](bug-a-reserved-port-is-held-by-its-own-probe.md)
- [A restart and a repair applied a gradient that the script never computes](bug-a-rerun-replaces-a-step-that-it-does-not-repeat.md)
- [A restart asked before the service had heard of a failed sample](bug-restart-outruns-the-evidence.md)
- [A restart changed the bits of a job that zeroes its gradients in place](bug-restart-changes-bits-with-bucket-views.md)
- [A restart doubled a gradient that is added by hand](bug-restart-doubles-a-gradient-that-is-added-by-hand.md)
- [A restart drew the random numbers of the script's set-up twice](bug-loop-restart-draws-twice.md)
- [A restart from a `clean` copy took other data](bug-a-restart-from-a-clean-copy-takes-other-data.md)
- [A restart from a tainted checkpoint overwrote the good one](bug-report-only-restart-overwrites-the-kept-checkpoint.md)
- [A restart from earlier training was forgotten if it was killed before its first checkpoint](bug-a-restart-from-earlier-training-is-forgotten.md)
- [A restart in a script's earlier phase excuses wrong first weights of a later one](bug-a-restarted-phase-excuses-wrong-first-weights.md)
- [A restart or a repair lost a count in the script's own `training_step`](bug-a-kept-rerun-loses-a-trainers-count.md)
- [A restart overwrote training that had no manifest](bug-unaudited-training-is-overwritten.md)
- [A restart took a checkpoint that a verifier had just refuted](bug-restart-outruns-a-verifiers-dissent.md)
- [A restart took a stale answer](bug-restart-takes-a-stale-resume-point.md)
- [A restart's attempts skipped ahead if the service had not heard of its run](bug-unknown-run-counts-as-no-answer.md)
- [A restart's pass of zeros ran hooks on a weight's accumulator](bug-a-restarts-pass-of-zeros-runs-hooks.md)
- [A restart's second run went on without enough memory](bug-restart-is-run-again-without-enough-memory.md)
- [A restore lost a dissent](bug-a-restore-loses-a-dissent.md)
- [A restore shut out the nodes whose keys were newer than the backup](bug-a-restore-shuts-out-newer-keys.md)
- [A restored folder reused an attempt's number](bug-restored-folder-reuses-an-attempt.md)
- [A retry after running out of memory stopped a healthy job](bug-retry-after-out-of-memory-stops-a-healthy-job.md)
- [A retry obeyed its order again](bug-a-retry-obeys-its-order-again.md)
- [A retry still obeyed a spent order in three cases](bug-a-retry-obeys-a-spent-order.md)
- [A revocation called healthy nodes silent](bug-a-revocation-calls-healthy-nodes-silent.md)
- [A revoked node is still believed when another dials it](bug-a-revoked-node-is-still-believed-when-dialled.md)
- [A revoked node went on leading](bug-revoked-node-goes-on-leading.md)
- [A ring that keeps a receive posted was stopped, or hung in a sample](bug-a-ring-with-a-receive-posted-is-stopped-or-hangs.md)
- [A rotten list of members split the cluster](bug-a-rotten-member-list-splits-the-cluster.md)
- [A run could begin from a rotten checkpoint, and certify it](bug-a-rotten-origin-is-certified.md)
- [A run could not move to a service with TLS](bug-move-to-a-tls-service-is-refused.md)
- [A run from the export of a wrong update was `screened`](bug-export-of-a-wrong-update-is-screened.md)
- [A run that began from a tainted PEFT adapter was certified clean](bug-a-peft-adapter-drops-its-taint.md)
- [A run that began from a tainted checkpoint's weights was recommended](bug-initial-load-drops-taint.md)
- [A run that changed its service lost what the other one knew](bug-a-change-of-service-loses-what-the-other-knew.md)
- [A run that has saved nothing trains over unaudited checkpoints](bug-begun-run-trains-over-unaudited-checkpoints.md)
- [A run that took weights forgot when one host had trained them](bug-weights-forget-when-one-host-trained-them.md)
- [A run that was given more steps, or other arguments, was withdrawn for good](bug-an-extended-run-is-withdrawn.md)
- [A run that was moved lost an origin that the service had never heard of](bug-a-moved-run-loses-an-unheard-origin.md)
- [A run that was refused after one move was accepted after two](bug-a-second-move-loses-the-mark.md)
- [A run under another service forgot its halts and disputes](bug-new-service-forgets-halts-and-disputes.md)
- [A run with weights of two runs heard of only one](bug-only-one-of-several-sources-counts.md)
- [A run's checkpoint of step 0 hid a doubt about its weights](bug-step-0-hides-a-doubt-about-its-weights.md)
- [A run's former own service hid what its shared one knew](bug-a-former-own-service-hides-a-doubt.md)
- [A run's former service said that all was well](bug-a-former-service-says-all-is-well.md)
- [A sample added its gradient to a sharded second network](bug-sample-adds-to-a-sharded-second-network.md)
- [A sample added to counts behind hooks and caches](bug-sample-adds-to-counts-behind-hooks-and-caches.md)
- [A sample advanced counts that the script keeps](bug-sample-advances-the-scripts-own-counts.md)
- [A sample ran a Lightning callback, and so changed a healthy job](bug-a-sample-runs-lightning-callbacks.md)
- [A sample silently changed a healthy job](bug-sample-silently-changes-a-healthy-job.md)
- [A sample undid what a thread or a signal's handler had written](bug-a-sample-undoes-other-writers.md)
- [A save after Lightning's `fit` destroyed the certified checkpoint](bug-a-save-after-fit-destroys-the-certified-checkpoint.md)
- [A save on an exception left no resume point](bug-save-on-exception-leaves-no-resume-point.md)
- [A score that ranks shared by chance withdrew a healthy run](bug-score-shared-by-chance-withdraws-a-healthy-run.md)
- [A script that sets `fp32_precision` crashed the convicted rank](bug-a-backends-precision-crashes-the-convicted-rank.md)
- [A script that sets a layer after `Audit(...)` got only its first proof](bug-a-script-that-sets-a-layer-gets-only-one-proof.md)
- [A script's exports were deleted with an old checkpoint](bug-a-scripts-exports-are-pruned.md)
- [A script's second model was replaced by its first](bug-second-fit-takes-the-first-ones-weights.md)
- [A script's second phase could not be proved](bug-a-second-phase-cannot-be-proved.md)
- [A second Lightning experiment went on from the first one's weights](bug-lightning-resumes-another-experiment.md)
- [A second `supervise` started a second job in the same folder](bug-two-supervisors-run-two-jobs.md)
- [A second attempt from step 0 lost the origin of its weights](bug-a-second-attempt-at-step-0-loses-its-origin.md)
- [A second chip's miss was lifted with the first](bug-second-miss-is-lifted-with-the-first.md)
- [A second experiment in one output folder got the first one's weights](bug-a-second-experiment-gets-the-first-ones-weights.md)
- [A second model in one script got the first one's weights](bug-a-second-model-gets-the-first-ones-weights.md)
- [A second network that joined in late stopped a healthy job](bug-a-second-network-that-joins-late-stops-a-job.md)
- [A second new node key stopped the service](bug-a-second-new-node-key-stops-the-service.md)
- [A second phase of one script forgot the first one's taint](bug-a-second-phase-forgets-the-first-ones-taint.md)
- [A second proof said `clean`, but its copy was unusable](bug-second-proof-says-clean-but-is-unusable.md)
- [A second spool was never shipped if the disk was full at the start](bug-second-spool-is-never-shipped.md)
- [A second spool went to the earlier job's service](bug-second-spool-goes-to-the-earlier-jobs-service.md)
- [A set of objects now and then tainted a healthy checkpoint](bug-a-set-of-objects-taints-now-and-then.md)
- [A signal handler's write got a healthy chip named](bug-a-handlers-write-names-a-healthy-chip.md)
- [A slower verifier destroyed the clean copy](bug-slower-verifier-destroys-the-clean-copy.md)
- [A small error in a sum was never seen](bug-small-error-in-a-sum-is-never-seen.md)
- [A sparse, nested or quantized batch crashed the job](bug-an-unusual-batch-crashes-the-job.md)
- [A stale node exported a resume point](bug-a-stale-node-exports-a-resume-point.md)
- [A standing agent never saw a PyTorch job's evidence](bug-standing-agent-never-sees-a-pytorch-jobs-spool.md)
- [A start at step 0 destroyed a framework's earlier checkpoints](bug-starting-again-destroys-a-frameworks-checkpoints.md)
- [A start at step 0 trained over what lay behind a bad save](bug-step-0-trains-over-what-lies-behind-a-bad-save.md)
- [A start on too few hosts closed an open case for good](bug-too-few-hosts-close-an-open-case.md)
- [A stateful loader inside another object was started early](bug-a-nested-loader-is-started-early.md)
- [A step that was redone without enough memory had other bits](bug-step-is-redone-without-enough-memory.md)
- [A step's second checkpoint was compared with its first](bug-second-save-of-a-step-is-compared-with-the-first.md)
- [A stopped job's corrupt rescue checkpoint was recommended](bug-job-is-stopped-and-its-corrupt-rescue-is-recommended.md)
- [A subclass of `ModelCheckpoint` got a healthy run withdrawn](bug-a-savers-subclass-withdraws-a-run.md)
- [A sum that only some ranks watch crashes a healthy job](bug-a-sum-that-only-some-ranks-watch.md)
- [A supervised PyTorch job ignored the path that `supervise` had advised](bug-a-supervised-job-ignores-the-advised-path.md)
- [A supervised verifier trained a second job](bug-supervised-verifier-trains-a-second-job.md)
- [A supervisor of release 0.3 started over once the service was upgraded](bug-an-old-supervisor-starts-over.md)
- [A supervisor without `--folder` got past one with it](bug-a-supervisor-without-a-folder-gets-past-the-lock.md)
- [A suspect escaped by a new host name](bug-renamed-suspect-casts-no-doubt.md)
- [A suspect in a compiled job ran its products only once](bug-a-compiled-suspects-products-run-once.md)
- [A suspect in a host's second slot passed `check`](bug-suspect-in-a-hosts-second-slot-passes-a-check.md)
- [A suspect whose fault outlasted two runs of a call was never named](bug-a-suspect-whose-fault-outlasts-two-runs-is-never-named.md)
- [A suspect's new host name passed `check`](bug-a-suspects-new-host-name-passes-check.md)
- [A taint was lost after 64 attempts](bug-taint-is-lost-after-64-attempts.md)
- [A tainted model could be saved without its note](bug-an-export-can-lack-its-note.md)
- [A test raced with its own timer](bug-a-test-raced-with-its-own-timer.md)
- [A thousand restarts put a sound run in doubt](bug-many-restarts-put-a-run-in-doubt.md)
- [A thread that drew from `random` tainted a healthy Lightning job](bug-a-threads-draw-taints-a-lightning-job.md)
- [A verifier could delete the run's files if the spool's folder held them](bug-verifier-writes-through-a-spool-that-holds-the-run.md)
- [A verifier could not use a spool that only its script names](bug-verifier-cannot-use-the-scripts-spool.md)
- [A verifier ended a healthy run's checkpoints for good](bug-verifier-ends-a-healthy-runs-checkpoints.md)
- [A verifier from step 0 saw the run's checkpoints](bug-a-verifier-sees-the-runs-checkpoints.md)
- [A verifier on another machine could overwrite the run's files](bug-a-remote-verifier-writes-before-its-import.md)
- [A verifier on one host got no certificate, and blocked the next try](bug-verifier-on-one-host-gets-no-certificate.md)
- [A verifier overwrote the script's own files](bug-verifier-overwrites-the-scripts-own-files.md)
- [A verifier that was started by hand left no note of its dissent](bug-hand-started-verifier-leaves-no-note.md)
- [A verifier trained if its script passed an empty `verify`](bug-script-takes-a-verifiers-order-away.md)
- [A verifier with other settings was refused only once a step differed](bug-other-settings-are-refused-late.md)
- [A verifier without the launcher trained over the run](bug-verify-without-the-launcher-trains-over-the-run.md)
- [A verifier's dissent did not reach a run with another service](bug-a-dissent-does-not-reach-another-service.md)
- [A verifier's job outlived its command](bug-a-verifiers-job-outlives-its-command.md)
- [A verifier's own wrong update or sum withdrew a healthy run](bug-a-verifiers-own-wrong-update-withdraws.md)
- [A verifier's script could write in the audit's folder](bug-verifier-writes-in-the-audits-folder.md)
- [A verifier's workers outlived `supervise --verify`](bug-a-verifier-outlives-its-supervisor.md)
- [A wait for any earlier message costs a step that changes its batch its reruns](bug-any-earlier-wait-costs-a-changed-batch-its-reruns.md)
- [A witness's later error in another run cleared the accused](bug-later-error-of-a-witness-clears-the-accused.md)
- [A write that moves no version stops a job which waits in the next step](bug-a-write-without-a-version-stops-a-late-wait.md)
- [A wrong fingerprint stopped or tainted a sound job](bug-wrong-fingerprint-stops-or-taints-a-sound-job.md)
- [A wrong product in a compiled graph only made a suspect](bug-compiled-products-buffer-hides-the-faulty-chip.md)
- [A wrong sum that the gradient only returned was seen, and applied](bug-a-wrong-sum-that-is-only-returned-is-applied.md)
- [A wrong sum was seen and applied](bug-wrong-sum-is-seen-and-applied.md)
- [After 256 cases, a late alarm held nothing back](bug-flood-hides-a-late-alarm.md)
- [After 256 cases, a lone suspect was not recorded](bug-flood-hides-a-lone-suspect.md)
- [After 64 attempts, findings no longer reached their descendants](bug-ancestry-ends-after-64-attempts.md)
- [After `ledger restore`, a run went back to step 0](bug-a-restore-goes-back-to-step-0.md)
- [After a halt, `resume` gave the checkpoint that the operator had left](bug-a-halted-run-offers-what-was-left.md)
- [After a restart of the service, a tainted run was shown as clean](bug-status-forgets-taint-after-restart.md)
- [After a restore, `supervise` silently went back to the backup's last checkpoint](bug-supervise-goes-back-after-a-restore.md)
- [After a retry, a framework's sound checkpoints stayed withdrawn](bug-a-proof-gives-back-only-its-target.md)
- [After a rollback, `verify --follow` proved one checkpoint and deleted its copy, for ever](bug-a-follower-proves-and-deletes-for-ever.md)
- [After a stall, some ranks stopped and the rest waited an hour to rejoin them](bug-ranks-wait-to-rejoin-a-job-that-has-ended.md)
- [After an outage, a chip of a racy job was named](bug-outage-names-a-chip-of-a-racy-job.md)
- [After an outage, a run recommended what descended from another run's refuted checkpoint](bug-an-outage-cuts-a-run-off-from-its-origin.md)
- [An agent forgot the named chips](bug-agent-forgets-the-named-chips.md)
- [An agent shipped no new run after 256 dead ones](bug-an-agent-ships-no-new-run-after-256-dead-ones.md)
- [An agent that a job had started kept a revoked key](bug-a-jobs-agent-keeps-a-revoked-key.md)
- [An agent that a verifier had started reported sound checkpoints as lost](bug-verifiers-agent-reports-sound-checkpoints-lost.md)
- [An answer that lacked the verdict cleared a convicted chip](bug-service-without-the-verdict-clears-a-convicted-chip.md)
- [An argument such as a `BlockMask` ended the job](bug-an-odd-argument-ends-the-job.md)
- [An empty NumPy array tainted a Lightning checkpoint](bug-an-empty-array-taints-a-checkpoint.md)
- [An empty `--data` or `--spool` meant the current folder](bug-an-empty-folder-meant-the-current-one.md)
- [An empty mount point made every checkpoint count as deleted](bug-empty-mount-point-loses-every-checkpoint.md)
- [An error in a second network was taken for harmless](bug-an-error-in-a-second-network-is-excused.md)
- [An evaluation stopped a healthy FSDP2 job](bug-an-uneven-evaluation-makes-a-suspect.md)
- [An exact run that began through a symbolic link skipped the other run's marks](bug-an-exact-run-through-a-link-skips-marks.md)
- [An exact trainer that is given no path begins at step 0 beside its checkpoints](bug-exact-trainer-starts-over-without-a-path.md)
- [An heir was offered though nobody saw its origin's folder](bug-an-heir-is-offered-though-nobody-sees-its-origin.md)
- [An heir's folder of pins shut out the run's owner](bug-heirs-pins-shut-out-their-runs-owner.md)
- [An inquest left a healthy job's gradients in buckets that DDP had given up](bug-inquest-leaves-gradients-in-old-buckets.md)
- [An inquest that ran out of memory excused a fault](bug-inquest-without-memory-excuses-a-fault.md)
- [An older node ignored `lift-halt --trust`](bug-old-node-ignores-trust.md)
- [An older run that changed its schedule could not be proved from a copy](bug-an-older-runs-changed-schedule-is-refused.md)
- [An older version's Lightning run could not be proved past a restart](bug-an-older-lightning-restart-cannot-be-proved.md)
- [An operator's trust stopped at a gap that was filled later](bug-trust-stops-at-a-gap.md)
- [An outage at a run's first start lost the chips that it inherits](bug-an-outage-loses-inherited-chips.md)
- [An outage before a halt tainted the sound checkpoints](bug-outage-and-halt-taint-sound-checkpoints.md)
- [An outage could lose the list of a start's chips](bug-an-outage-loses-a-starts-chips.md)
- [An outage of the storage lost checkpoints for good](bug-storage-outage-loses-checkpoints-for-good.md)
- [An outsider could pose as a moved run, and a copy's dissent reached nobody](bug-an-outsider-poses-as-a-moved-run.md)
- [An override shut out a newer node key](bug-an-override-shuts-out-a-newer-node-key.md)
- [An unfinished collective hid every wrong message of its step](bug-an-unfinished-collective-hides-wrong-messages.md)
- [An unreadable record of training passed for none](bug-an-unreadable-record-of-training-passes-for-none.md)
- [An upgrade ended a job's agent at its next key](bug-an-upgrade-ends-an-agent-at-its-next-key.md)
- [An upgrade ended all proofs of a running follower](bug-an-upgrade-ends-a-followers-proofs.md)
- [Another folder's checkpoint destroyed earlier training](bug-another-folders-checkpoint-destroys-earlier-training.md)
- [Another run's finding misses some starts](bug-a-naming-misses-some-starts.md)
- [Another run's old repair cleared a new conviction](bug-old-repair-clears-a-new-conviction.md)
- [Another tool's `manifest.json` tainted a run](bug-another-tools-manifest-taints-a-run.md)
- [Another user's run stopped retention](bug-another-users-heir-stops-retention.md)
- [Any host could stall a node with the origins of its own runs](bug-origins-can-stall-a-node.md)
- [Any thread, even an idle one, kept a wrong update from naming its chip](bug-an-idle-thread-excuses-a-wrong-update.md)
- [Any user of the machine controlled a job's own service](bug-another-user-controls-a-jobs-own-service.md)
- [At the quota, `status` and `checkpoints` were not stale](bug-status-is-fresh-at-the-quota.md)
- [Caps hid a halt, or the case that stopped a job](bug-caps-hide-a-halt-or-a-stop.md)
- [Caps on doubts changed answers](bug-caps-on-doubts-change-answers.md)
- [Checkpoints kept an order of buckets that no longer fitted](bug-a-stale-order-of-buckets.md)
- [Clocks decided which steps belonged to a halt](bug-clocks-place-the-steps-of-a-halt.md)
- [Closing the audit's group could cut any other connection of the job](bug-closing-the-group-cuts-other-connections.md)
- [Commands exited with 0 for what they had not understood](bug-commands-succeed-without-understanding.md)
- [Commands took what they could not read, or a stale answer, for nothing](bug-unreadable-is-taken-for-absent-by-commands.md)
- [Damaged notes were taken for absent](bug-damaged-notes-are-taken-for-absent.md)
- [DeepSpeed restarts without its random state](bug-deepspeed-restarts-without-its-random-state.md)
- [DeepSpeed's ZeRO 1 with float32 sums was refused](bug-deepspeed-with-float32-sums-is-refused.md)
- [Exit code 0, though nothing was done](bug-exit-code-0-though-nothing-was-done.md)
- [FSDP2 over tensor parallelism was refused on PyTorch 2.11](bug-fsdp2-over-tensor-parallelism-is-refused-on-pytorch-2-11.md)
- [Failed saves pushed out the second good checkpoint](bug-failed-saves-push-out-good-checkpoints.md)
- [Faults from before its repair got a healthy chip named](bug-old-faults-name-a-repaired-chip.md)
- [Five limits of the exact library that we looked at again (open)](bug-limits-of-the-exact-library.md)
- [Four small gaps in frameworks' starts and restarts](bug-small-gaps-in-frameworks-starts.md)
- [Full spools hid the service's feedback](bug-full-spools-hide-the-feedback.md)
- [Generating kernels for witnesses could end a healthy job](bug-generating-kernels-ends-a-healthy-job.md)
- [Gloo aborts a job that has ended well](bug-gloo-aborts-a-job-at-its-exit.md)
- [Healthy Trainer jobs with some adapters had no usable checkpoint](bug-healthy-jobs-with-adapters-have-no-checkpoint.md)
- [Healthy jobs deadlocked now and then on PyTorch 2.11](bug-healthy-jobs-deadlock-on-pytorch-2-11.md)
- [Hidden state that reruns agree on changed a job](bug-hidden-state-that-reruns-agree-on.md)
- [Hooks missed a suspect's new host name](bug-hooks-miss-a-suspects-new-host-name.md)
- [Lightning deleted the newest certified checkpoint to make a link](bug-lightning-link-deletes-last.md)
- [Lightning experiments that differ only in `version_N` look like a restart](bug-lightning-versions-look-like-a-restart.md)
- [Lightning resumed from a withdrawn `last.ckpt`](bug-lightning-resumes-from-withdrawn-last-ckpt.md)
- [Lightning saved a wrong update as weights, and deleted the good ones](bug-lightning-saves-a-wrong-update-as-weights.md)
- [Lightning's hooks tainted every checkpoint of a healthy job](bug-lightning-hooks-taint-every-checkpoint.md)
- [Logging a step's time made every chip a suspect](bug-logging-a-step-time-makes-every-chip-a-suspect.md)
- [Megatron's asynchronous save lost all training](bug-megatron-async-save-loses-all-training.md)
- [Moving a node lost the quorum](bug-moving-a-node-loses-the-quorum.md)
- [NFS could hide a new note from a restart](bug-nfs-hides-a-new-note-from-a-restart.md)
- [News of a lift that a restore had undone counted for the next one](bug-news-of-an-undone-lift-counts-for-the-next.md)
- [No alert fired for a lone suspect](bug-lone-suspect-fires-no-alert.md)
- [No checkpoint could be trusted after a move](bug-no-trust-after-a-move.md)
- [No rescue was written after a spoilt checkpoint](bug-no-rescue-after-a-spoilt-checkpoint.md)
- [Nodes acknowledged entries without their databases](bug-nodes-acknowledge-without-their-databases.md)
- [NumPy arrays, and what a Lightning hook saves, were not read back](bug-arrays-and-hook-state-not-read-back.md)
- [Odd sums crashed a healthy job](bug-odd-sums-crash-a-healthy-job.md)
- [Old disks could start without nodes that were added again](bug-old-disks-start-without-nodes-added-again.md)
- [Old hosts confirmed a folder that was rolled back](bug-hosts-confirm-a-rolled-back-folder.md)
- [On NCCL, a tally waited behind a posted receive](bug-a-tally-waits-behind-a-posted-receive.md)
- [On Python 3.11.2 every sharded checkpoint of a framework was tainted](bug-debians-python-taints-sharded-checkpoints.md)
- [On a GPU, a healthy job's products failed their checksums](bug-healthy-products-fail-their-checksums-on-a-gpu.md)
- [On a GPU, two streams could lose a term of a sum's check](bug-two-streams-lose-a-term-of-a-sums-check.md)
- [On one host, retention deleted the only good checkpoint](bug-one-host-prune-deletes-the-only-good-checkpoint.md)
- [Once a run was moved, nothing that was found there reached the runs that had begun from it](bug-a-moved-origin-is-refuted-unheard.md)
- [One agent's backlog tainted a sound run](bug-backlog-taints-a-sound-run.md)
- [One failed write of a step log ended all proofs](bug-one-failed-write-ends-all-proofs.md)
- [One fast clock made a repaired chip immune](bug-fast-clock-makes-a-chip-immune.md)
- [One flipped bit between two nodes damaged the ledger on every disk](bug-damaged-proposal-ruins-every-disk.md)
- [One full disk blocked the cold start](bug-one-full-disk-blocks-the-cold-start.md)
- [One host that misread files got every checkpoint marked as damaged](bug-one-bad-reader-condemns-every-checkpoint.md)
- [One host's credential could stall every node](bug-one-outsider-stalls-every-node-and-cannot-be-revoked.md)
- [One node with an old list of revocations stopped the cluster](bug-an-old-list-of-revocations-stops-the-cluster.md)
- [One old disk erased the other two](bug-one-old-disk-erases-the-other-two.md)
- [One outsider can have its path given for another job's name](bug-one-outsider-has-its-path-given-for-anothers-run-name.md)
- [One rank's lost step log ended all later proofs](bug-a-lost-step-log-ends-all-proofs.md)
- [One rotten bit under a running node cut a backup short](bug-a-rotten-key-cuts-a-backup-short.md)
- [One run's folder could take a node's memory, and make `status` doubt other runs](bug-one-folder-takes-a-nodes-memory.md)
- [One run's recovery deleted `agent.error` while another's calls failed](bug-another-runs-recovery-deletes-agent-error.md)
- [Open: a bad switch port gets its host's chip named](bug-a-bad-switch-port-gets-its-hosts-chip-named.md)
- [Open: a crafted call reaches a witness's other memory](bug-a-crafted-call-reaches-other-memory.md)
- [Open: a fault in a kernel that witnesses cannot generate names nobody](bug-a-fault-in-a-kernel-that-witnesses-cannot-generate-names-nobody.md)
- [Other services missed a halt's unreported steps](bug-other-services-miss-a-halts-unreported-steps.md)
- [Outsiders can fail `check` for a host that has not trained](bug-outsiders-fail-check-for-a-host-that-has-not-trained.md)
- [Past 524,288 chips, a run forgot the oldest](bug-a-run-forgets-its-oldest-chips.md)
- [Persistent loader workers gave a restart or a proof other dropout](bug-persistent-workers-shift-the-generator.md)
- [Probes got a healthy chip named more often](bug-probes-get-a-healthy-chip-named-more-often.md)
- [Putting back hidden state broke healthy jobs](bug-putting-back-breaks-a-healthy-job.md)
- [PyTorch 2.11 spills an infinite operand into another row](bug-an-old-kernel-spills-infinity.md)
- [Ranks could write to one page of `.metadata`](bug-ranks-share-a-large-page-of-metadata.md)
- [Ranks were left waiting after a refusal for a damaged note](bug-first-rank-exits-before-others-hear-of-failing-storage.md)
- [Records under a wrong host name blocked a run for good](bug-misnamed-records-block-a-run.md)
- [Repeated deliveries held up a new verdict](bug-repeated-deliveries-hold-up-a-verdict.md)
- [Replacing a key could shut out good holders, or let a revoked one back in](bug-replacing-keys-shuts-out-good-holders.md)
- [Replays advanced state that was not put back](bug-replays-advance-state-that-is-not-put-back.md)
- [Replays of a V-shaped pipeline counted a gradient twice](bug-replays-of-a-v-shaped-pipeline-count-a-gradient-twice.md)
- [Replicas on one host passed each other's samples](bug-replicas-on-one-host-pass-each-others-samples.md)
- [Reruns changed a context variable, and so the job](bug-reruns-change-a-context-variable.md)
- [Reruns repeated a child process's work](bug-reruns-repeat-a-child-process.md)
- [Retention broke an archived checkpoint through its link](bug-retention-follows-a-link.md)
- [Retention deleted a pin after a restart by another path](bug-retention-deletes-a-pin-after-a-restart-by-another-path.md)
- [Retention deleted checkpoints during a halt that it had not heard of](bug-retention-deletes-during-a-halt.md)
- [Retention deleted what an open case or another run needed](bug-retention-deletes-what-a-case-or-an-heir-needs.md)
- [Retention stopped when a job repaired every step](bug-retention-stops-under-repair.md)
- [Revoking the credential that the nodes share stops the cluster](bug-revoking-the-charts-node-credential-stops-the-cluster.md)
- [SIGTERM put Lightning's ranks out of step](bug-sigterm-hangs-lightning.md)
- [Saving under one name overwrote the pinned checkpoint](bug-one-name-overwrites-the-pinned-checkpoint.md)
- [Serials that look like a CPU's got healthy hosts refused](bug-serials-like-a-cpus-refuse-healthy-hosts.md)
- [Settling an old case brought back abandoned training](bug-settling-brings-back-earlier-training.md)
- [Slow storage kept a job from restarting](bug-slow-storage-makes-resume-stale.md)
- [Some exports of a tainted run had no note, or a stale one](bug-some-exports-have-no-note.md)
- [Some exports of a tainted run were taken as given](bug-odd-exports-lose-their-taint.md)
- [Some loads escaped the check of grade and doubts](bug-loads-escape-the-check-of-grade-and-doubts.md)
- [Steps that one host trained alone became `clean`](bug-one-hosts-steps-become-clean.md)
- [Stock options kept a framework's healthy run from being proved](bug-stock-options-fail-a-frameworks-proof.md)
- [Sums after the optimizer's step kept their buffers](bug-sums-after-the-step-keep-their-buffers.md)
- [The Helm chart could not cordon a node](bug-the-chart-cannot-cordon.md)
- [The PyTorch audit costs more than 5% (open)](bug-the-pytorch-audit-costs-more-than-5-percent.md)
- [The `verify` command in a job's log did not work](bug-the-logged-verify-command-fails.md)
- [The advice for a damaged or unaudited checkpoint led nowhere](bug-advice-for-a-bad-checkpoint-leads-nowhere.md)
- [The audit ended report-only DeepSpeed jobs](bug-the-audit-ends-a-report-only-deepspeed-job.md)
- [The audit's own reading changed the job](bug-the-audits-own-reading-changes-the-job.md)
- [The backup of an emptied ledger replaced a damaged one that had the verdicts](bug-a-damaged-backup-is-replaced.md)
- [The backup of an emptied ledger replaced the good one](bug-backup-of-an-emptied-ledger-replaces-the-good-one.md)
- [The best model was loaded from a tainted checkpoint](bug-best-model-is-loaded-from-a-tainted-checkpoint.md)
- [The dashboard showed "Repaired" over a fresh suspicion](bug-the-dashboard-shows-repaired-over-a-fresh-suspicion.md)
- [The dashboard showed one run's answer under another's name](bug-the-dashboard-shows-another-runs-answer.md)
- [The dashboard showed six untrue things](bug-the-dashboard-shows-outdated-answers.md)
- [The default spool could belong to another user](bug-default-spool-can-belong-to-another-user.md)
- [The launcher left FlashAttention and Transformer Engine free to race](bug-attention-libraries-are-not-deterministic.md)
- [The ledger's quota had no alert](bug-the-quota-has-no-alert.md)
- [The library took notes that it could not read for none](bug-unreadable-notes-pass-for-none-in-the-library.md)
- [The note of a failed save condemned later files of that name](bug-a-failed-saves-note-condemns-later-files.md)
- [The order to resume made equal arguments differ, which excused a fault](bug-the-order-to-resume-excuses-a-fault.md)
- [The prolog ran a systemd file as a script](bug-the-prolog-runs-a-systemd-file-as-a-script.md)
- [The proofs that give checkpoints back began where the first try had failed](bug-giving-back-begins-at-a-failed-start.md)
- [The rehearsal crashed on PyTorch 2.11](bug-rehearsal-crashes-on-pytorch-2-11.md)
- [The runbook shipped a second spool unchecked](bug-runbook-ships-a-second-spool-unchecked.md)
- [The side channel stopped accepting, or accepted another's callers](bug-side-channel-stops-accepting.md)
- [The stand-in's workers waited an hour for a dead coordinator](bug-rendezvous-waits-for-dead-coordinator.md)
- [The wrong result of a sum was blamed on the script](bug-wrong-result-of-a-sum-is-blamed-on-the-script.md)
- [Three damaged messages name nobody after a damaged probe (open)](bug-three-damaged-messages-name-nobody-after-a-probe.md)
- [Three more caps changed an answer](bug-three-caps-change-an-answer.md)
- [Too many open alarms tainted a sound run](bug-too-many-open-alarms-taint-a-sound-run.md)
- [TorchTitan deleted certified checkpoints that it took for abandoned](bug-titan-deletes-what-it-takes-for-abandoned.md)
- [TorchTitan's `async_with_pinned_mem` was refused](bug-titans-pinned-memory-saves-are-refused.md)
- [Trainer's checkpoint on SIGTERM destroyed the certified one](bug-sigterm-checkpoint-destroys-the-certified-one.md)
- [Training from a refuted checkpoint was given back](bug-training-from-a-refuted-checkpoint-is-given-back.md)
- [Two chips that damage messages among four hosts are seldom named (open)](bug-two-chips-that-damage-messages-among-four-hosts-are-never-named.md)
- [Two commands at once on a job's folder failed](bug-two-commands-at-once-fail.md)
- [Two kinds of note about suspects had one name](bug-two-notes-of-suspects-share-a-name.md)
- [Two kinds of right sum look wrong, and stop a healthy job](bug-sums-that-look-wrong-stop-a-healthy-job.md)
- [Two late findings missed an answer](bug-two-late-findings-miss-an-answer.md)
- [Two ranks that scaled their own gradients were stopped as suspects](bug-two-ranks-with-their-own-numbers-are-stopped.md)
- [Two verifiers' word got a host drained](bug-verifiers-get-a-host-drained.md)
- [Under `supervise`, torchrun's own restart went back to the launch](bug-supervise-with-max-restarts-goes-back-to-step-0.md)
- [Weights that a framework's hook loaded lost their taint](bug-a-hook-loads-tainted-weights.md)
- [Weights that a script loaded after `Audit(...)` lost their run's marks](bug-weights-that-are-loaded-late-lose-their-marks.md)
- [Weights that a script saved with `torch.save` lost their run's taint](bug-a-bare-export-loses-its-taint.md)
- [Weights that were set between `Audit(...)` and the loop made suspects, or undid training](bug-weights-that-are-set-before-the-loop.md)
- [Who was named depended on the order in which evidence arrived](bug-storm-loses-a-case.md)
- [Who was named depended on when a witness's own naming arrived (narrowed, and still open)](bug-a-late-naming-lets-a-barred-witness-count.md)
- [With TLS, a named host whose agent was down passed `check`](bug-named-host-without-an-agent-passes-check.md)
- [With TLS, a run refused its repaired chip in another host](bug-repaired-chip-in-another-host-is-refused.md)
- [With `--insecure` beyond loopback, a web page could reach a node](bug-an-insecure-node-accepts-any-host-name.md)
- [With `REPLAYAUDIT_SERVICE` set, commands did not find a run that has its own service](bug-variable-hides-a-runs-own-service.md)
- [With an empty host name, nothing was certified and nothing said so](bug-an-empty-host-name-silently-certifies-nothing.md)
- [With standing agents a framework deleted what awaited a certificate](bug-standing-agents-let-a-framework-delete-what-awaits-a-certificate.md)
- [Without a quorum the Slurm prolog passed a named host](bug-the-prolog-passes-a-named-host.md)
- [Without root, a verifier could not write beneath another group's folder](bug-a-verifier-cannot-write-beneath-another-groups-folder.md)
- [Workers still barred a repaired chip as a witness](bug-workers-bar-a-repaired-witness.md)
- [`Audit(verify=...)` got no private view of the files](bug-verify-as-an-option-gets-no-view.md)
- [`Machine` cleared a host in a run that it did not know](bug-machine-in-an-unknown-run.md)
- [`REPLAYAUDIT_DIR` was ignored in silence](bug-other-words-for-a-variable-are-ignored.md)
- [`REPLAYAUDIT_REPORT_ONLY=false` turned report-only mode on](bug-report-only-false-turns-report-only-on.md)
- [`REPLAYAUDIT_RESUME` loaded a doubtful checkpoint with only a warning](bug-an-order-overrides-a-doubt.md)
- [`agent --shared` set a dead host's evidence aside](bug-shared-agent-sets-a-dead-hosts-evidence-aside.md)
- [`agent --shared` with the wrong credential threw a second spool out](bug-wrong-credential-discards-a-second-spool.md)
- [`check` did not know a host that had trained](bug-check-does-not-know-a-host.md)
- [`check` passed an accused host that had never called](bug-check-passes-an-accused-host-that-never-called.md)
- [`doctor` called a local disk shared](bug-doctor-calls-a-local-disk-shared.md)
- [`doctor` passed a host without its agent](bug-doctor-passes-without-an-agent.md)
- [`end` did not end a run whose last start was never heard](bug-end-does-not-end-a-silent-run.md)
- [`export` gave the vendor the run's paths](bug-export-gives-the-vendor-the-runs-paths.md)
- [`export` ran code that a host had chosen](bug-export-runs-code-from-a-saved-call.md)
- [`ledger backup` replaced a backup that it could not read](bug-backup-replaces-what-it-cannot-read.md)
- [`ledger members` missed an old address in a node's `--cluster`](bug-ledger-members-misses-an-old-address.md)
- [`lift-halt` could not trust an unlisted checkpoint](bug-lift-halt-cannot-trust-an-unlisted-checkpoint.md)
- [`lift-halt` said that it trusted one checkpoint, and trusted another](bug-lift-halt-says-it-trusts-another.md)
- [`push_to_hub` published the run's secret, its ledger and real training inputs](bug-push-to-hub-publishes-the-runs-secret.md)
- [`resume` gave step 0 for a job with convolutions](bug-resume-gives-step-0-for-a-convolutional-job.md)
- [`resume` gave step 0 in place of a lone checkpoint that the service lacked](bug-step-0-in-place-of-a-lone-checkpoint.md)
- [`resume` gave the training that was given up](bug-resume-gives-the-training-that-was-given-up.md)
- [`resume` passed over an I/O error of a checkpoint's folder](bug-resume-passes-over-an-io-error-of-a-checkpoints-folder.md)
- [`resume` recommended a large checkpoint that had rotted](bug-resume-does-not-hash-a-large-checkpoint.md)
- [`resume` trusted a ledger that had lost a halt](bug-resume-trusts-a-ledger-that-lost-a-halt.md)
- [`status` advised a proof that had just failed](bug-status-advises-a-proof-that-has-failed.md)
- [`status` missed records that were set aside in a second spool](bug-status-misses-records-set-aside-in-a-second-spool.md)
- [`supervise --verify` passed a corrupt final model](bug-verify-passes-a-last-save-without-a-grade.md)
- [`supervise --verify` succeeded without a clean last checkpoint](bug-supervise-succeeds-without-a-clean-last-checkpoint.md)
- [`supervise --verify` tainted a healthy run and dropped a healthy host](bug-supervise-rolls-back-a-healthy-run.md)
- [`supervise` began at step 0 directly below a bare mount point](bug-supervise-starts-over-in-a-bare-mount-point.md)
- [`supervise` began at step 0 while the storage was away](bug-supervise-starts-over-without-its-storage.md)
- [`supervise` called a doubtful result a success](bug-supervise-calls-a-doubtful-result-a-success.md)
- [`supervise` called a job that it never heard of a success](bug-supervise-calls-an-unheard-job-a-success.md)
- [`supervise` can exit with 0 for a bad result](bug-supervise-succeeds-though-the-result-is-bad.md)
- [`supervise` changed the grade that a job accepts](bug-supervise-changes-the-accepted-grade.md)
- [`supervise` could not see its run, and did not say so](bug-supervise-goes-blind.md)
- [`supervise` did not wait for a run's first evidence](bug-supervise-waits-for-no-first-evidence.md)
- [`supervise` dropped the checkpoint that a run was to begin from](bug-supervise-drops-the-checkpoint-to-begin-from.md)
- [`supervise` exited with 0 though the run was halted, or its last save was tainted](bug-supervise-succeeds-with-a-halt-or-a-tainted-save.md)
- [`supervise` gave up before a bad network path was singled out](bug-supervise-gives-up-before-a-path-is-singled-out.md)
- [`supervise` gives its verifier other arguments](bug-supervise-gives-its-verifier-other-arguments.md)
- [`supervise` gives up on a job that saves under one name](bug-supervise-gives-up-on-a-job-that-advances.md)
- [`supervise` kept a chip that another run had named](bug-supervise-keeps-a-chip-that-another-run-named.md)
- [`supervise` kept a lone suspect with spares idle](bug-supervise-keeps-a-lone-suspect.md)
- [`supervise` kept a named chip's new host](bug-supervise-keeps-a-named-chips-new-host.md)
- [`supervise` left the old job training](bug-supervise-leaves-the-old-job-training.md)
- [`supervise` restarted a broken job for ever](bug-supervise-restarts-a-broken-job-for-ever.md)
- [`supervise` retried a chip that only the run's folder convicts](bug-supervise-retries-a-chip-that-only-the-folder-convicts.md)
- [`supervise` started over among checkpoints](bug-supervise-starts-over-and-destroys-checkpoints.md)
- [`supervise` starts over if the run's folder lies directly in a mount point that is bare](bug-supervise-starts-over-below-a-bare-mount-point.md)
- [`supervise` succeeded for a last checkpoint that had no grade, or was in doubt](bug-supervise-succeeds-on-one-hosts-report.md)
- [`supervise` trained on beside another run's suspect or verdict](bug-supervise-ignores-other-runs.md)
- [`supervise` trained on though two verifiers agreed against the run](bug-supervise-trains-on-though-two-verifiers-agree.md)
- [`supervise` trained over a run whose checkpoints were all withdrawn](bug-supervise-restarts-a-withdrawn-run-from-step-0.md)
- [`supervise` went blind once its credential had expired](bug-supervise-is-blind-once-its-key-expires.md)
- [`torch.compile` crashed the job](bug-torch-compile-crashes-the-job.md)
- [`verify --follow` crossed a restart whose checkpoint was pruned](bug-follow-crosses-a-pruned-restart.md)
- [`verify --follow` deleted the clean copies of earlier training](bug-follow-deletes-earlier-training.md)
- [`verify --follow` deleted the clean copy that another run began from](bug-follow-deletes-another-runs-origin.md)
- [`verify --follow` deleted the only usable clean copy](bug-follow-deletes-the-only-usable-clean-copy.md)
- [`verify --follow` hung once the job's own service ended](bug-follow-hangs-once-the-jobs-own-service-ends.md)
- [`verify --follow` never got past a restart](bug-follow-never-gets-past-a-restart.md)
- [`verify --follow` proved nothing beside `save_last=True`](bug-follow-proves-nothing-beside-save-last.md)
- [`verify` and `end` answered from a run's former service](bug-verify-answers-from-a-former-service.md)
- [`verify` called a checkpoint the newest on a stale answer](bug-verify-takes-a-stale-answer.md)
- [`verify` deleted files that were not its own, and took unreadable ones for none](bug-proofs-delete-what-they-did-not-write.md)
- [`verify` failed if the output path had two dots](bug-verify-fails-if-the-output-path-has-two-dots.md)
- [`verify` hid an input that the run wrote again](bug-verify-hides-the-scripts-inputs.md)
- [`verify` named a healthy chip after a file was edited](bug-verify-names-a-healthy-chip.md)
- [`verify` proved the training that had been given up](bug-verify-proves-abandoned-training.md)
- [`verify` took its own start, or its own error, for a fault of the run](bug-verify-takes-every-difference-for-a-fault.md)
- [`verify` was offered where no proof could pass](bug-verify-is-offered-where-no-proof-can-pass.md)
- [`verify` withdraws a healthy run whose second DDP joins just after a proved checkpoint](bug-a-late-second-ddp-fails-its-proof.md)
- [`verify` withdrew a `Trainer` run that evaluates by epochs](bug-verify-withdraws-a-trainer-that-evaluates-by-epochs.md)
- [`verify` withdrew a healthy run whose script is not seeded](bug-an-unseeded-run-is-withdrawn.md)
- [`~` in an option became a local folder](bug-tilde-becomes-a-local-folder.md)
- [A halt was lost with its spools](bug-a-halt-is-lost-with-its-spools.md)
- [A halt missed some heirs](bug-a-halt-misses-some-heirs.md)
- [Two guesses about a Lightning loader lost batches](bug-a-look-at-lightnings-loader-loses-batches.md)
- [A lost note refuses unrelated weights](bug-a-lost-note-refuses-unrelated-weights.md)
- [A new run hid that an origin's folder was gone](bug-a-new-run-hides-that-an-origins-folder-is-gone.md)
- [A generator's position that moved after a save was proved](bug-a-position-that-moves-after-a-save-is-proved.md)
- [A report-only Lightning restart has other bits than an unaudited one](bug-a-report-only-lightning-restart-has-other-bits.md)
- [The new run after a lost secret forgot its past](bug-a-run-after-a-lost-secret-forgets-its-past.md)
- [A second experiment gets the weights of an old release's run](bug-a-second-experiment-gets-an-old-releases-weights.md)
- [A second Lightning restart begins its epoch again](bug-a-second-lightning-restart-begins-its-epoch-again.md)
- [A leader that woke from a pause sent old pins](bug-a-woken-leader-sends-old-pins.md)
- [`verify` withdrew a healthy run that an older release had restarted](bug-an-older-releases-restart-is-withdrawn.md)
- [`doctor` and `check` ignored what the workers call their host](bug-commands-ignore-the-workers-host-name.md)
- [Hosts that a hook always refused took all of its places](bug-failing-hosts-take-all-of-a-hooks-places.md)
- [Limits of the service that stay](bug-limits-of-the-service-that-stay.md)
- [Retention deleted what a moved run, or a halted heir, still needed](bug-retention-forgets-a-folders-former-run.md)
- [ZeRO 3 forgot the origin of weights that were loaded late](bug-zero-3-forgets-weights-that-are-loaded-late.md)
- [A damaged cached normal number is proved](bug-a-damaged-cached-normal-is-proved.md)
- [A Lightning restart that augments its rows is refused](bug-a-lightning-restart-that-augments-is-refused.md)
- [Weights that are loaded late, or by way of another model, lose their origin](bug-late-or-copied-weights-lose-their-origin.md)
- [`verify` passes over a copy that a restart needs](bug-verify-passes-over-a-copy-that-a-restart-needs.md)
- [The campaign deleted a folder that an agent still wrote in](bug-the-campaign-deletes-a-folder-that-an-agent-writes-in.md)
- [A coarse clock misleads a DDP job's restart](bug-a-coarse-clock-misleads-a-ddp-restart.md)
- [A halt hid behind another name or a later attempt](bug-a-halt-hides-behind-another-name-or-attempt.md)
- [A test of the ledger panicked when one append took 5 s](bug-a-ledger-test-panics-at-a-slow-append.md)
- [A miss on two hosts halted nothing](bug-a-miss-on-two-hosts-halts-nothing.md)
- [A moved run deleted its fallback, or a framework its better checkpoint](bug-a-moved-run-deletes-its-fallback.md)
- [`verify` withdrew a restart from an old release's accumulation](bug-a-restart-from-an-old-accumulation-is-withdrawn.md)
- [`verify` withdrew a restart whose callback evaluates first](bug-a-restart-whose-callback-evaluates-first-is-withdrawn.md)
- [A second halt was lost with its spools](bug-a-second-halt-is-lost-with-its-spools.md)
- [A verifier dies in the code after its target's save](bug-a-verifier-dies-in-the-code-after-its-save.md)
- [Another run's halt put sound heirs in doubt for good](bug-another-runs-halt-condemns-heirs.md)
- [What was found just after a move missed the run's heirs](bug-findings-just-after-a-move-miss-its-heirs.md)
- [A Lightning restart with persistent workers got another shuffle](bug-persistent-workers-get-another-shuffle.md)
- [An heir's pin failed, or made its folder again](bug-pins-of-heirs-fail.md)
- [A Lightning restart took random crops for a loader that had resumed itself](bug-random-crops-look-like-a-resumed-loader.md)
- [Tests called a starved job hung](bug-starved-jobs-are-called-hung.md)
- [A file from given-up steps blocks a healthy run's proof](bug-a-file-from-given-up-steps-blocks-a-proof.md)
- [A moved run that began from another's copy could not be verified](bug-a-moved-heir-cannot-be-verified.md)
- [A job that kept its checkpoints got slower with each one](bug-kept-checkpoints-slow-a-job-down.md)

## Replaced

These describe code that is gone.

| replaced by | decision |
|---|---|
| [Alarms and samples](alarms-and-samples.md) | [Making the shadow cheap](making-the-shadow-cheap.md) |
| | [Witnesses play a tape](witnesses-play-a-tape.md) |
| | [Checking one call at a time](one-call-at-a-time.md) |
| | [What a tape cannot show](what-a-tape-cannot-show.md), and one protocol for both kinds of job |
| | [Faulty chips that still went unnamed](chips-that-went-unnamed.md), and repairs that stick |
| | [Screening floating point](screening-floating-point.md) |
| | [What `verify` may hold against a chip](what-verify-may-hold-against-a-chip.md) |
| | [Following every value to an output](following-every-value.md) |
| | [What the whole PyTorch audit costs](the-whole-pytorch-audit.md) |
| | [An independent review of the shadow engine](independent-review-of-the-shadow.md) |
| | [An independent review of the speed work](independent-review-of-the-speed-work.md) |
| | [An independent review of the PyTorch path](independent-review-of-pytorch.md), and [of its later checks](independent-review-of-the-pytorch-checks.md) |
| [Removing the peer](removing-the-peer.md) | [Linear layers in int8](linear-layers-in-int8.md), and what their audit costs |
| | [A peer that redoes every call](a-peer-that-redoes-every-call.md), and [making it cheaper](making-the-peer-cheap.md) |
| | [An independent review of `clean` with a peer](independent-review-of-clean.md) |
| | [Naming the chip that damages messages in a PyTorch job](links-in-a-collective.md) |
| [One pass after the micro-batch](one-pass-after-the-micro-batch.md), for the most part | [Making the checks cheap](making-the-checks-cheap.md) |
