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
| | [Cases that outlive their job](cases-that-outlive-their-job.md) |
| **The service** | [From the spool to a verdict](spool-to-verdict.md) |
| | [A checksum on every call](a-checksum-on-every-call.md) |
| | [A judge that any node can take over](a-judge-that-any-node-can-take-over.md) |
| | [No node trusts its disk](no-node-trusts-its-disk.md) |
| | [Are the files still there?](are-the-files-still-there.md) |
| | [Evidence that comes late, or never](late-and-missing-evidence.md) |
| | [What a naming says of earlier checkpoints](doubting-earlier-steps.md) |
| | [Keeping a job off a named chip](keeping-off-named-chips.md), also without the service |
| | [From a verdict to a resumed run](the-operators-side.md) |
| | [Who belongs to a run](who-belongs-to-a-run.md), revocation, and a forgotten `--resume` |
| **Scale** | [Every claim, or a tally](every-claim-or-a-tally.md) |
| | [Raising the load](raising-the-load.md) |
| | [What a large job costs one worker](joining-a-large-job.md) |
| | [Checkpoints that cost a rank the same in any job](checkpoints-at-any-size.md) |
| | [Reads through an election](reads-through-an-election.md) |
| **PyTorch** | [Alarms and samples](alarms-and-samples.md), in place of following every operator |
| | [Outliers](outliers.md) |
| | [Whole lists at once](whole-lists-at-once.md), and why the 70B job is still over its limit |
| | [An independent review of alarms and samples](independent-review-of-alarms-and-samples.md) |
| | [Checking products before they are rounded](products-before-rounding.md) |
| | [An injector that does not know why an operator runs](an-injector-that-asks-no-questions.md) |
| | [Finding the state of any optimizer](the-state-of-any-optimizer.md) |
| | [Auditing a job whose framework keeps the loop](frameworks.md) |
| | [Verifying a framework's job](verifying-a-framework.md) |
| | [Voting on shared values](voting-on-shared-values.md), and proving step 0 |
| | [Removing the peer](removing-the-peer.md), the int8 layers and the fast Adam |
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
| | [Restoring the fault tests](restoring-the-fault-tests.md) that we had loosened, and [an independent review of them](independent-review-of-the-fault-tests.md) |
| | [Reading it as a newcomer](reading-it-as-a-newcomer.md) |
| | [Release 0.2](release-0.2.md): the README, a rehearsal in your own script, the site and the wheel |
| | [An independent review for the release](independent-review-for-the-release.md), also across machines |
| | [An independent review for release 0.3](independent-review-for-release-0.3.md): `verify`, the frameworks, and separate machines |
| | [A stop that is easy to act on](stops-and-cost.md), and no figure for the cost |
| | [What a restart must check](what-a-restart-must-check.md) |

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
| | [An independent review of the PyTorch path](independent-review-of-pytorch.md) |
| [Removing the peer](removing-the-peer.md) | [Linear layers in int8](linear-layers-in-int8.md), and what their audit costs |
| | [A peer that redoes every call](a-peer-that-redoes-every-call.md), and [making it cheaper](making-the-peer-cheap.md) |
| | [An independent review of `clean` with a peer](independent-review-of-clean.md) |
| | [Naming the chip that damages messages in a PyTorch job](links-in-a-collective.md) |
| [One pass after the micro-batch](one-pass-after-the-micro-batch.md), for the most part | [Making the checks cheap](making-the-checks-cheap.md) |
