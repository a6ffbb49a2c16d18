# An independent review of the PyTorch path

The reviewer wrote none of the system, worked from the documents and the code, and had 20 minutes. The
aim was a healthy chip named, a bad checkpoint called `clean`, or a legal scenario that cannot run.

## What was run

- **41 hand-written drills** of 5 to 16 steps (80 to 120 for the stand-in on gloo), on 2 to 4 hosts. They
  cover all five kinds of parallelism in both types, every `output`, each `on_named`, `audit` and `accept`,
  odd sizes, bad auditors, two bad chips, odd data, crashes, a stall, a rollback and a rotten checkpoint.
  That is a spread, not the cross product. `review/run.py` judged each history, and compared each
  untainted end with the sha256 of an unaudited, fault-free run.
- **`verify`, five times.** A lowest-bit flip in a product (tp, bfloat16) or a weight gradient (fsdp,
  float32) got its chip named. One in a sum (ddp) was unresolved. No later checkpoint was offered. A
  verifier with a lowest-bit fault of its own got nobody named and spoiled nothing. A sound pipeline became `clean`.
- **`supervise`, `check` and `repair`** by hand on one node, with the example and with bad arguments.
  All did as documented.

No chip without a fault was named, and nothing was wrongly called `clean`.

## Findings

| finding | now |
|---|---|
| **Promise 1 broke.** A bad auditor of a sharded update was named on one replay: the original's claim counted as a witness, as it rightly does for replicas | Fixed in cba94e8; the drill keeps the promise |
| A Llama drill refused `evidence`, `tally` and `checkpoint` | Fixed; drills of each ran |
| An `evidence` fault in step 2 got its chip named for step 1, which the drill calls a broken promise | Fixed; run again |
| Widths 100 and 640 crashed the Llama | Fixed in 967e417; run again |
| An auditor that errs alike from step 1 made the preflight refuse the job | Fixed in 8ab5104; `llama-bad-auditor-from-start` |
| On gloo, a stand-in chip that kept damaging its own copy of the sum was never named, and the run was given up | Fixed in 8ab5104; `gloo-own-copy` |
| Repairing DDP's step 1 ended on other bits than a fault-free run | Fixed in cba94e8; `llama-repair-first-step` |
| A PyTorch job ignored the supervisor's `REPLAYAUDIT_RESUME` (found by reading) | Changed in 8ab5104; not tried by the review |
| On three hosts, a chip with the same low-bit error in training and replays from step 1 is refused as another kernel. Nobody is named, and the drill exits with 2 | Fixed in 7340d05, unless it errs on all numbers |
| A chip that keeps spoiling its own fingerprints alike (tp, `audit = "replay"`, `repair`) stops the job until it is given up, and is not named | Fixed in 7340d05 |
| Under `continue`, such faults leave unresolved cases, so sound checkpoints go uncertified | Fixed in 7340d05 |
| Of two chips that err in one tensor-parallel step, only the first was named | Fixed in 7340d05 on a CPU; open on a GPU |
| `reduction_sum` on gloo, and `grad_after_evidence` in a DDP Llama, named nobody | A wrong sum is documented as unresolved, and DDP sums in place. FSDP2 and tensor parallelism now name the chip |
| In bfloat16 a scenario's bit 30 is the sign, not the top of the exponent. One such flip passed the screen | Bits are scaled in proportion, so most bfloat16 drills here flipped signs. That flip was within the tolerance; a vote now sees it |

[What a tape cannot show](what-a-tape-cannot-show.md) tells of the later fixes, which the second review read.

## Wrong guesses

The reviewer first said that gloo hides nothing about a damaged copy. It does: the last rank to forward
the sum could be the culprit, so dissent alone must not name a chip.

Not tried: a GPU, long runs, wide models under faults, partitions, and the operator's commands while nodes fail.

# The second review

Another reviewer, who wrote none of the system, read what had changed since 4778dfb and ran what is now
`make review-pytorch`, at 62bcefd, on one busy machine. A drill trains one Llama on like hosts, so it
cannot show what a *healthy* host does when the job or the fleet is odd. Most of the new cases
([`review/torch_cases`](../tests/adversarial/pytorch/cases)) are therefore small jobs of their own, judged by a real service.

## What held

- Eight new Llama drills on three service nodes, with 80 reads a second, while the ledger crashed, lost
  power or disks, or was cut off. Each chip that spoilt training was named, no healthy one was, no checkpoint of any
  grade was offered after a corruption, and each untainted job ended on the unaudited bits.
- Batch norm with validation, bucket views with unused weights, FSDP2 in mixed precision, and wide autocast
  gave the same bits with the audit, and after a restart, and were then proved.
- `verify` found low bits in a gradient and in a shard's update, after a restart on other hosts. A faulty verifier
  named nobody. Nothing was wrongly called `clean`.
- The faster screen saw every large fault at the edges of its tiles and blocks, in three layouts.

## What broke

[What `verify` may hold against a chip](what-verify-may-hold-against-a-chip.md) tells how the cases of the batch and of `verify` were fixed.

| case | finding | at 4778dfb |
|---|---|---|
| `DataChangedInDataclass` | A batch that is a dataclass was not fingerprinted. One edited row made `verify` **name a healthy chip** | the same |
| `DataclassEditedInPlace` | Nor was it copied for a second run. One chip's fault got **a healthy one named** beside it, in training | not run |
| `LibraryChangedBetweenProofs` | A string argument changed in one stage of two ranks. `verify` **named both** | not run |
| `VerifierHasOtherKernel` | The verifiers had another build of a kernel that step 5 first used. **A healthy chip was named** | the same |
| `OtherKernelInReplicasUpdate` | The replicas' vote never compares kernels, so **a host with another build was named** in step 1 | the same |
| `OtherKernelInOneStage` | One auditor's match vetted a kernel for all. **The next auditor, of another build, was named** | not run |
| `OtherKernelAfterRouter` | Moving the numbers broke an `==`, so both kernels got only NaN and agreed. **A healthy host was named** | refused, rightly |
| `OneHostFlushesDenormals` | The comparison of set-ups missed that switch. **The host was named** when a softmax underflowed | the same |
| `OneShardIsEditedThroughNumpy` | A hidden write in one shard alone **named its chip**, where the preflight should refuse the job | refused, rightly |
| `VerifierSumsWronglyOnce`, and `…InUpdate` | One wrong sum of the *verifier's*, in step 1 or in an update, tainted a sound run | step 1: the same |
| `ProofIsWrittenWrongly` | A proof whose files were spoilt was rightly tainted, but every later proof started from it and failed | not run |
| `screen_edges.py` | A false alarm for a bfloat16 `mul` with a float32 `out=`. A job that has one still ran | not run |

## After the fixes

0a7ff36 and 796e3c4 mended every case above, and none was weakened. New cases aimed at those fixes found two that
still **name a healthy chip**, and that fail at 796e3c4:

| case | finding |
|---|---|
| `OtherKernelIdleAtFirst` | The replicas' vote trusts an operator after two updates that agreed. If it got only zeros in those, another build is named in the third. [Since fixed](what-a-tape-cannot-show.md) |
| `TableChangedBeforeProof` | A tensor that is no argument, weight or buffer is not fingerprinted. If a rare row of it is edited, `verify` names the chip that read it. [Since fixed](what-verify-may-hold-against-a-chip.md) |

`llamas.py 201-230` passed at 2984776. In two of those drills a flipped sign or top bit of an exponent, in attention's output, was followed by
a `screened` checkpoint. The default level checks one attention call in four, so that is allowed.

## The review's own mistakes

At first all cases shared one service and the same names of hosts. Two cases then once failed to name their culprit,
probably because their witnesses had been named in other cases. That could have hidden a finding too. Each case now has its own service.

`HiddenFlipAfterRestart` first flipped a bit that later rounding hid. The run ended on the fault-free state,
and `verify` called it clean: it compares what a chip hands on, and not each operator. The case now
checks that its flip changed the state. It also expected the grade to become `tainted`. A grade that is on
record stays, and the checkpoint is no longer offered; the case now asks `resume`.

`check.py` holds only `clean` to promise 2, and `llamas.py` excuses every chip that is not named. So neither
would notice a wrong `screened`. [`screened.py`](../tests/adversarial/drills/list_screen_misses.py) lists those for a person to judge.

Not tried: a GPU, separate machines, the screen's compiled checks at the edges, and long runs.

# The check after the last fixes

The findings of three later reviews, and their fixes, are in [following every value](following-every-value.md). A reviewer who wrote none of the
system then checked 8c54db2, on six busy cores of one machine.

## What held

- `make review-pytorch`: 12 of 12 drills, 123 of 124 jobs, and all of `screen_edges.py`. The failures are [below](#three-tests-that-were-wrong).
- `llamas.py 7310-7319 8000-8004`: three drills of each kind of parallelism, on three nodes that crashed, stalled, lost power or filled their disks. The last five
  had 80 reads a second. All kept the promises. Each kind named a faulty chip, and none a healthy one. One chip went unnamed, in a job without the screen. Four drills
  had no fault in training, and ended on the unaudited bits.
- `lowest_bits.py`: under each kind, `verify` found the lowest bit of 64 values of a product and named the chip. It found one bit of a sum, and named nobody. Nothing later was `clean` or offered.
- FSDP2 over tensor parallelism, and HSDP with micro-batches, came back from a proved checkpoint with the same bits.

## What broke

| case | finding | how likely | at c55d00c |
|---|---|---|---|
| `VerifiersGradientRots`, `VerifiersMomentRots` | A bit changed in a verifier's memory during the tally. **A healthy chip was named**, and a sound checkpoint tainted | any job, but only in that short time | fixed |
| `OwnersKeepTheMoments` | Replicas that each keep part of the moments stopped with "the replicas' states differ", and were not refused | distributed Muon does this | refused |
| `SplitReachesTheStateAsANumber` | A replica's wrong norm went through `item()`, reached all alike, and was `screened` | clipping by hand | fixed |
| `SplitUpdateAndSwappedAverage` | A job with a split update died at its first swap of weights. 8c54db2 brought that in | Muon with an average | fixed |
| `MemoryThat…` | A buffer that had been expanded, dropped or widened came back otherwise from a `clean` checkpoint, and what followed was proved too | rare | fixed |
| `SplitBeginsLate` | The first split update is not checked if it comes late | one step in an attempt | a stated limit; the case now asks that it is never proved |

The review's own advice for the swap opened a new gap in c55d00c. A split update is not done again if the script changes weights after
it, so a large error in it was `screened` (`SplitAndThenClamped`). And `verify` stops at a wrong split update, but names nobody, records nothing, and
blames the job's data (`HiddenFlipInSplitUpdate`). Both fail at c55d00c.

## Again at c55d00c

The screen's checks, `lowest_bits.py`, seed 48 and all jobs but those two passed. Two of the 12 drills failed, each on a stated limit that the run's random key decides. They are unchanged, and were not run again.

| drill | what happened |
|---|---|
| *tp-bad-witness-power-cut* | Its flip, of the top of an exponent, lands in attention, of which the default checks one call in 16. It went unseen, and the job finished `screened`. At 8c54db2 only a sample had caught it |
| *kept-tape-rolled-back* | The first replay, and so the rollback, came 9 ms after the alarm, probably from a sample in that step. No case was left open, and the chip was not named |

## Three tests that were wrong

| test | why | what it asks now |
|---|---|---|
| `PendingGradientsInsideFsdp` | Only running step 1 shows it, and checkpoint 0 holds nothing but the start | every rank is refused before the script's first update |
| `screen_scales.py` | The promise is for errors above the reported tolerance, and at 10²² the report gives none | a miss passes only if squares overflow and the report says so. It also tries 10¹⁶. The documented limit of 10¹⁹ was too high, and is corrected |
| `llamas.py 48` | A shard that changes in step 1 cannot be told from a write through NumPy | a job may fail to finish only if every attempt was refused over the one faulty chip, and saved nothing |

b2489a7 only narrows the excuses of `llamas.py`, and keeps the draws of seeds below 1,000. Seed 48's history loses its excuse if its alarms are
removed, if the job goes on, or if the fault is moved to another chip.

## Wrong guesses

`lowest_bits.py` first failed 7 of its 9 cases. In three, `verify` proved a run with one flipped bit: it had been rounded away, and the final state was the
fault-free one, which the check now demands. In four the wrong sum was in a proof's first step, where `verify` stops but records nothing, as documented.

Not tried: a GPU, separate machines, partitions, and `verify` while nodes fail.

# The repeat, on the final code

Another reviewer, who wrote none of the code or tests, checked b6405fa on 20 busy cores of one machine. Each run below was made once, and none failed.
The two jobs and two drills that failed at c55d00c pass, one of the drills after a change.

| run | passed |
|---|---|
| `make review-pytorch`: drills; jobs; `screen_edges.py`; `screen_scales.py`; `lowest_bits.py` | 13, 139, 654, 576 and 12, all |
| `llamas.py 8100-8109 48`, the new ten with readers, and nodes that failed in seven | 11 of 11 |
| `run.py`: all 54 scenarios, and `9100-9106 c9100-9103 p9100-9103` | 69 of 69 |
| `misreads.py 1 120` | 120 of 120 |

No healthy chip was named, no wrong checkpoint was `clean`, and no verdict was lost. Three draws passed on stated limits: 8102 (a wrong sum, without the screen) and
8107 (lowest bits) offered a spoilt checkpoint as `sampled` and `screened`, and 8109 (a pipeline's message, wrong in each attempt) named nobody and never finished.
`WeightsBroadcastAfterUpdate` passes on the two ranks that are refused. The harness keeps those alive, and the other two still waited after 400 s.

**The last fix.** Thirteen throwaway jobs tried to make `verify` blame a healthy source whose receivers differ from their first turn: with a verifier that errs once or always,
rotten memory, and other data, code or kernels. None named a chip or tainted a run. But a sample is now kept without the rule that spares a step in which most chips are accused.
With a fault on four chips of four, and a crash after two had kept their tapes, the next job named those two. Before the fix it named nobody. They were faulty, and we found
no way for a healthy chip both to fail its screen and to play its own tape differently.

| changed test | against the one before |
|---|---|
| *tp-bad-witness-power-cut* | The same demands, of an easier fault. The old one did strike attention, which the default does not promise to see. At level `full` it passes. No drill in its place asks for attention |
| *kept-sample-rolled-back* | New. It failed 2 of 2 times without the fix |
| `PendingGradientsInsideFsdp` | Looser in allowing checkpoint 0, and stricter in all else |
| `screen_scales.py` | **Looser** where squares overflow and the report admits it. The stated range shrank too |
| `llamas.py 48` | **Looser**: a job that never starts is excused. What may be named or offered is unchanged |
| `SplitBeginsLate` | **Looser.** The old one asked that the wrong update is not offered, and training still misses it. The new one would also pass if `verify` named nobody, though it names the chip |
| `lowest_bits.py` | **Looser.** All three of its single flips in a product were rounded away and proved, so it shows `verify` finding only 64 at once. Its sums avoid a proof's first step |
| `misreads.py` | **Looser**: it excuses a real miss. Only seed 47 of 120 needs that, and only naming is excused, in jobs without the self-check |

So we flipped one lowest bit of a product in step 3 of seven other Llamas, under all five kinds of parallelism. `verify` named the chip in six. In the seventh the flip
was rounded away, and the fault-free state became `clean`. One bit of a sum in step 1 stopped the proof, but the spoilt checkpoint was still offered as `screened`.

Not tried: a GPU, separate machines, and `verify` while nodes fail.
