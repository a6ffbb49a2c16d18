# Auditing a job whose framework keeps the loop and the checkpoints

## The problem

Tried by hand, each framework took up to 30 lines against its internals, and then something was quietly wrong. Under
`Trainer` the audit resumed at step 7 from its own checkpoint while the framework fed step 0's data, and the result was
certified. Under Lightning, calling the step again made the logged loss 4.54 for 4.12. The cause was the same:
the audit wanted to own the loop and the checkpoints, and so did the framework.

## Steps: who calls whom

The engine used to call the job's gradient function. A framework calls its micro-batches one at a time, with callbacks
between them, so the first run is now inverted: the job calls `micro_batch`, and the audit only notes the function, its
arguments and the random state. It calls them itself only if the step must be run again. The other way was to run all
micro-batches at the first call and hand out stored losses. That needs no change to the engine, but it moves every
callback between micro-batches, and works only where the framework draws all batches ahead. It was not built.

nanoGPT's micro-batches are in no function. Moving them into one changes about 13 lines. `begin_gradient` takes 8 in all,
and gives up running the step again. That also gave up the second run that makes DDP's first step after a restart
sum like an unbroken job's. So the order of DDP's buckets is now saved, and a backward pass of zeros teaches it to a restarted job.

## Reading back a format that is not ours

These were weighed on paper:

| way | why not |
|---|---|
| Hard-link the files into our own folder | Retention would need no adapter. But the path would not be the framework's, and a file that it rewrites in place changes both |
| Search the files for each voted tensor's bytes | No parser, but every rank would read everything |
| Compare a sum of hashes of all elements | It survives any resharding, and for that very reason misses two blocks that changed places |
| Let the framework load the checkpoint, and vote again | It destroys the live state if the files are wrong, and the reader is the writer |
| **The adapter gives what it is about to save, and a reader** | chosen. It is about 25 lines for `Trainer` |

The audit never learns which rank wrote which file: under DDP rank 0 writes everything, and under FSDP2 each rank its own. Having two
hosts read each part makes that irrelevant, for twice the reading.

An adapter could list too little, and so have anything certified. So each voted tensor must be among what it lists,
by fingerprint, unless the adapter says by name that it is saved in another form.

## The data's position

We cannot read a loader's position, but we do fingerprint every batch. The batch after a checkpoint is noted, and a restart must
draw the same. A difference on one host only is a warning, since the chip that took the earlier fingerprint may be the faulty one, and that
must not block every restart.

## The first run

The embedded service keeps its ledger and its spools in the run's folder, and has no life of its own: a job or a
command starts it, and it reads what is waiting in the spools before it answers. A command that has to start it took 1.1 s.
A daemon at the default address would have let `replayaudit status` work without a folder, but its ledger would
vanish with the container, and the checkpoints' grades with it.

## TorchTitan and Megatron-Core

TorchTitan has one function that runs all of a step's micro-batches, made so that its own replayer can call it twice. The adapter
gives that one to `micro_batch`. The method around it would also cover the attention metadata, but it counts the tokens seen, and clears the
gradients only after the audit has looked for stale ones. Its last checkpoint has only weights by default. Certifying that would make it
the recommended one, from which no job can resume, so it is written after `finish` and has no grade.

Megatron-Core has no loop. To run a step again we would have to draw its batches ahead, but only the script knows how many it takes for a micro-batch. So the adapter notes
each batch as it is drawn, and gives up repair. Two things in the engine were wrong for Megatron: its gradients are in `main_grad`, which the state did not list, and its
tensor-parallel shards are plain tensors of one name, which were refused as copies that differ.

We first expected any fault in a weight's gradient to taint what follows. One was named, and all later checkpoints were still `screened`. Their files
were byte for byte the fault-free ones, so the fault had not reached training. That test now compares the weights, and demands the grade that follows from them.

Without Transformer Engine or Apex, Megatron-Core 0.16 cannot resume its distributed optimizer: it asserts that Adam has stepped. The tests patch that.

## Lightning and DeepSpeed

Lightning runs a micro-batch in a closure, which is just what `micro_batch` wants. Muting `self.log` in a replay would have kept a wrong loss after a repair. So the totals of
all metrics are put back instead, and the replay logs in place of the first run. Lightning saves no random state, so a restart shuffled anew, which the check of the data's position would refuse. We add that state to its checkpoint.

Given DeepSpeed's optimizer as it is, the audit went wrong twice. Its scratch tensors counted as state, which no checkpoint holds. Worse, the update would have ended with the inner Adam's step, before the new
weights are rounded and gathered, and that gather would have gone unchecked. The adapter therefore gives the audit an optimizer of its own, with only the master weights and their moments.

ZeRO 3 then crashed in gloo's threads. It gathers weights as it saves, several at once from one buffer, and two threads cleared that buffer's [copy-on-write flag](one-call-at-a-time.md#a-change-at-rest-the-chip-or-the-script) together.
Now the saving thread clears it first.

## What we got wrong, and what we found

- The judge tainted all that one host reported, and that rule also kept one member of a large job from posing as a job on one host.
  Simply lifting it for `screened` would have let that member have any path certified, until the run's first real certificate. The run's first report now decides.
- We assumed that a framework can resume from what it writes. `Trainer` 5.27 saves Mixtral's experts under their old
  names, and resumes **without the experts and the router**, with a warning. The audit refused that restart, since the state was not the voted one.
  The adapter now loads those weights itself.
- The embedded service at first ignored `REPLAYAUDIT_SPOOL`, and so took the evidence of jobs whose spools others were to ship.
- One process with a thread for each core seemed to hang on a busy machine. It was only OpenMP's threads waiting for each other.

## Cost

`python bench/trainer.py`: one float32 Llama layer of width 2,048, 2,048 tokens a rank, DDP on 3 ranks, in processor time.
The machine had four times as much work as cores, so these are rough.

| round | unaudited | audited | more | `audit_time_share` |
|---|---|---|---|---|
| 1 | 7.11 s | 9.21 s | 30% | 22% |
| 2 | 6.53 s | 9.52 s | 46% | 23% |

The logged share is of the audited time, so 30 and 46% more would be shares of 23 and 31%. We have not separated the
adapter's part from the checks'.
