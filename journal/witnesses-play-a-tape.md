# How a witness redoes a PyTorch chip's work

## The problem

In the exact job every worker holds the whole model, so a witness just computes another rank's batch.
A large model is sharded. Under tensor or pipeline parallelism no other rank holds the accused's
weights, or even its code, and its bad value reaches its neighbours within the step. A fault may also
never recur, so the evidence has to be about the first run.

## Options

Only the last was built; the others were ruled out on paper.

| option | why not |
|---|---|
| A witness calls the job's function with the accused's batch | Works for DDP, and for FSDP2 if all ranks do it at once. It has nothing for tensor or pipeline parallelism, and needs a hook for each wrapper |
| Swap roles, and run the step again | Mesh coordinates and stages are fixed when the model is built |
| Keep the failing operator's inputs, and redo that operator | The screen learns of a failure only at the step's one wait, when the inputs are gone. It also cannot name a chip for an error that the screen misses, which `verify` must. We [later added it](what-a-tape-cannot-show.md) beside the tape, for CPUs |
| **Fingerprint what crosses the chip's edge; on an alarm, run again and record a tape** | |

The first run costs a fingerprint of each collective's input and output. The tape is plain operators on
numbered storages, so one mechanism serves all five kinds of parallelism, sampled replay, the sharded
update and `verify`. The Llama workload ended bit-identical to its unaudited run under all of them.

The price: the job's gradient must be a function that can be called again; a tape holds every weight
that its chip used; and the witnesses get their program from the accused. The last is sound while the
job runs, since a chip that spoils its own tape is faulty either way. Under `verify` it is not, because
the tape is another chip's. There a third host first checks every operator on it.

## Ways to name a healthy chip, and what closes each

| way | closed by |
|---|---|
| It was fed a bad value | It answers only for what it made before its inputs first differ between the runs |
| A kernel outside the dispatcher is missing from the tape, so witnesses agree on a wrong result | Tapes fingerprint operators' inputs too. If an input differs first, nobody is named |
| The function is not repeatable | The preflight runs it until two runs agree; later, a digest of its operators and constants must match |
| Its kernels differ | The preflight compares set-ups, and refuses a first step on which two chips each repeat their own result |
| The job edits its weights after the step | A mode that raises on such a write. Version counters were our first idea, but `.data` passes them |
| It switches kernels, such as TF32, inside a step | Tapes watch those switches, and raise |
| It carries gradients into the step | They are copied for the second run. At first we zeroed them, and saw only on rereading that this would convict a healthy stage |
| `verify` runs changed code or data | The script's digest, the batch's print, and no naming if most chips differ |

## What we got wrong

- Gloo's reduce-scatter copies its result into place inside `wait()`, as an ordinary operator. We take a
  result's print when it is first touched, which would have been before it arrived. We saw it in a trace
  of FSDP2's operators, and let that one copy through.
- The test of differing kernels named the odd chip at first. The check that an auditor repeats its own
  result compared a raw fingerprint with a claim's, which is a digest of it, so no auditor ever repeated.
- We took bit 30 for a large error in bfloat16. Scaled to that type it is the sign, and under tensor
  parallelism the screen missed it. The checkpoint was still tainted, by accident: the ranks' copies of
  the unsplit weights had drifted apart, and reading back saw that. `verify` names the chip, and a test
  keeps that case.
- DDP sums its first step in other buckets than later ones, which changes bits. So step 1 cannot be run
  again to compare, and is taped as it happens. A resumed job throws away trial runs until the buckets
  have settled, and so matches an unbroken run.
- At first nothing was spooled before a hearing ended. An independent review killed a witness, and the
  culprit stayed in the job. A claim names its tape by digest, so the next attempt can record that tape
  again, on any chip, and know that it is the same.
- The stand-in's exchange on gloo was an all-reduce, so a chip that kept spoiling its own copy of the sum was
  never named. We tried naming a sole dissenter, and dropped that: in a ring, the last to pass a value on may
  be at fault. Two direct all-to-alls have known sources, and name a wrong sum's chip as well.
- We filed a sharded update's tape under the kind `update`, where every claim counts as a replica's. A
  review's drill then named a bad auditor on one replay and the original. The chip was guilty, but that
  breaks the first promise. Such tapes are now filed like any other replayed work.
- Seven more set-ups were tried by hand against their unaudited runs. Five matched and verified: bucket
  views, unused parameters, reentrant checkpointing, fused AdamW, and FSDP2 over sequence and loss
  parallelism. `static_graph` ended with other bits, presumably as it changes its buckets a step later.
  Stages that reused names lost weights in the checkpoint, which reading back caught. Both are now refused.

## How it held up

Five drills, one for each kind of parallelism, gave one chip of four 326 corruptions in 250 steps: flips,
zeros and swaps, in any operator, the exchange and the state, some repeating and some not. Four more gave it
75 wrong fingerprints. That chip was named in all nine, and no other. Twelve cases of the first five stayed
unresolved. The four that we looked at were two errors inside a collective, and two steps in which the chip
erred differently when it ran again. Wrong fingerprints left 32 more: one of what a chip received looks just
like a bad exchange, so it costs a stop although training was right.

Folding a gradient for the check of sums took 4.6 ns an element in float32 and 6.8 in bfloat16, mostly for
the temporary of `abs`. `vector_norm` in its place took 1.7 and 5.7. Chunks that stay in the cache take 0.9
and 0.8, so we kept those. A fingerprint takes 0.5 and 0.14.

## Other decisions

- **The update is judged a step late.** Stopping before a bad update needs a wait after the gradient,
  and there is only one. The state's print at the next tally also covers damage while it sat in memory.
- **A proof is a new folder.** Certificates never change, and one is keyed by point, path and state. A
  new attempt would have sorted after the live job's checkpoints, and made retention delete them.
- **Checkpoint 0 is `screened`,** like all that such a job reports while it runs. Proofs start from it
  all the same, so a fault while the weights were drawn is not covered.
