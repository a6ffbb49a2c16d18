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

[What a tape cannot show](what-a-tape-cannot-show.md) tells of the later fixes, which this review has not seen.

## Wrong guesses

The reviewer first said that gloo hides nothing about a damaged copy. It does: the last rank to forward
the sum could be the culprit, so dissent alone must not name a chip.

Not tried: a GPU, long runs, wide models under faults, partitions, and the operator's commands while nodes fail.
