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
| | [One function decides whether a checkpoint may be used](one-function-decides-on-a-checkpoint.md) |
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
| | [What the brief's run loses at 4,096 ranks](what-the-briefs-run-loses.md) |
| | [Old step logs are packed, and deleted only behind proofs](old-step-logs.md) |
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
| | [The wait in a quiet step](the-wait-in-a-quiet-step.md) |
| | [A restart in few rounds](a-restart-in-few-rounds.md) |
| | [Sums without twins](sums-without-twins.md) |
| | [The device waits for the host](the-device-waits-for-the-host.md) |
| | [The Python that the audit adds to a step](the-hosts-python.md) |
| | [The host's Python, again](the-hosts-python-again.md) |
| | [The last passes, and a sample's memory](the-last-passes-and-a-samples-memory.md) |
| | [The update in each thread's cache](the-update-in-each-threads-cache.md) |
| | [Timing jobs as users have them](timing-jobs-as-users-have-them.md) |
| | [Timing release 0.4](timing-release-0.4.md) |
| | [Timing the cheaper step](timing-the-cheaper-step.md) |
| | [Bringing back the cheaper step: what 0.4.0.dev8 gained, and how it was checked](bringing-back-the-cheaper-step.md) |
| | [One glance says that the audit is on, what it covers and what it costs](one-glance.md) |
| | [Loops on Accelerate, and `Trainer` with DeepSpeed](accelerate-and-trainer-with-deepspeed.md) |
| | [Overlapped gathers, and context parallelism](overlapped-gathers-and-context-parallelism.md) |
| | [The whole story at 4,096 ranks and beyond](the-whole-story-at-scale.md) |
| | [What a sample and a first step wait for](what-a-sample-waits-for.md) |
| | [A supervised PyTorch job under Slurm, Kubernetes and `ft_launcher`](a-pytorch-job-under-a-scheduler.md) |
| | [A rehearsal against a lab's own service](a-rehearsal-on-a-shared-service.md) |
| | [Delivering a model with its certificate](delivering-a-model.md) |
| | [Hosts from a command](hosts-from-a-command.md) |
| | [Restarting on other ranks, and proving it in stretches](restarting-on-other-ranks.md) |
| | [Replaying updates](replaying-updates.md) |
| | [Changes, build by build, up to 0.4.0.dev8](changes-build-by-build.md) |
| | [What a step pays for](what-a-step-pays-for.md) |
| | [The costs that were still unmeasured](the-costs-that-were-unmeasured.md) |
| | [Forty days of restarts](forty-days-of-restarts.md) |
| | [Saving in the background](saving-in-the-background.md), [in two rounds](a-save-in-two-rounds.md), and [training that waits for no file](training-waits-for-no-file.md) |
| | [Leads after 0.4.0](leads-after-0.4.0.md), [after 0.4.0.dev10](leads-after-0.4.0.dev10.md) and [after 0.4.0.dev11](leads-after-0.4.0.dev11.md) |
| **Recovery** | [Drawn faults under `supervise`](a-campaign-of-recoveries.md) |
| | Not in the product: [a run on an object store](object-stores.md), [its checkpoints](checkpoints-on-a-store.md) |
| | [Object stores in Go](object-stores-in-go.md) |
| | [Proofs and looking back on an object store](proofs-on-a-store.md) |
| | [All that a step reads and leaves](all-that-a-step-reads-and-leaves.md) |
| | [Looking back where a replica has several ranks](looking-back-in-teams.md) |
| | [Looking back: the log and the replayer](looking-back-log.md) |
| | [Nothing in the log may rest on the chip's word](nothing-on-the-chips-word.md) |
| | [The replay log on each host's own disk](the-log-on-own-disks.md) |
| | [The replay log in blocks of ranks](logging-in-blocks.md) |
| | [The log's pass, and the heap](the-logs-pass-and-the-heap.md) |
| | [When the replay log is on](when-the-log-is-on.md) |
| | [What the replay log costs](what-the-log-costs.md) |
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
| | [What an import replaces, and what reads old runs](what-an-import-replaces.md) |
| | [Restoring the fault tests](restoring-the-fault-tests.md) that we had loosened, and [an independent review of them](independent-review-of-the-fault-tests.md) |
| | [Reading it as a newcomer](reading-it-as-a-newcomer.md) |
| | [A manual of 20,000 words](a-short-manual.md), and [earlier results](earlier-results.md) |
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
| | [An independent review of background saves, other ranks and delivery](independent-review-of-background-saves.md) |
| | [An independent review of replayed updates](independent-review-of-replayed-updates.md) |
| | [An independent review for 0.4.0](independent-review-for-0.4.0.md) |
| | [A check of the tests that the fixes for 0.4.0.dev10 changed](a-check-of-the-tests-changed-for-0.4.0.dev10.md) |
| | [A check of the tests that changed for 0.4.0.dev11](a-check-of-the-tests-changed-for-0.4.0.dev11.md) |

## Bugs

They have [a folder of their own](bugs/README.md).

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
