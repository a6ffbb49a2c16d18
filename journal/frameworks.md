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

Megatron-Core has no loop. To run a step again we would have to draw its batches ahead, but only the script knows how many it takes for a micro-batch. So the first run notes
each batch as it is drawn, and a rerun is handed those (`draw`), with the random state that the loader left. Two things in the engine were wrong for Megatron: its gradients are in `main_grad`, which the state did not list, and its
tensor-parallel shards are plain tensors of one name, which were refused as copies that differ.

We first expected any fault in a weight's gradient to taint what follows. One was named, and all later checkpoints were still `screened`. Their files
were byte for byte the fault-free ones, so the fault had not reached training. That test now compares the weights, and demands the grade that follows from them.

Without Transformer Engine or Apex, Megatron-Core 0.16 cannot resume its distributed optimizer: it asserts that Adam has stepped. The tests patch that.

### Running a Megatron-Core step again

The adapter at first used `begin_gradient`, and so had no samples. Now the forward-backward function is one micro-batch. What that took:

| problem | choice |
|---|---|
| Gradients add up in one buffer, which a rerun must find as it was | Copying it in every step is dear, so a rerun zeroes it, and a script that does not is refused. Only a sample or an inquest copies it |
| The script may change gradients before `optimizer.step`, which a repair would lose | The gradient ends as the function returns, and the rest counts as the update |
| After the sum over replicas, stages exchange tied gradients, whose bits depend on who had which batch | That part is `unclaimed`: only its collectives are checked |
| Dropout uses generators of Megatron's own | They are part of the random state |
| Every stage calls its first layer `layers.0` | The audit's names begin with the stage |

Two things showed only in a run. Two stages that overlap their messages talk through the world's group, so all ranks were taken for one replica, and samples quietly
fell back to single calls. And Megatron's embedding is no `nn.Embedding`, so it counted as an unchecked matrix, and a first stage was only `sampled`.

`begin_gradient` stays, for DeepSpeed, nanoGPT, and a Megatron script that sums its gradients itself.

Besides the tests, seven layouts ran once at `replay_share=1` with one flip in attention's backward pass: tensor, pipeline, both, interleaved, and with overlapped sums, recomputation or tied embeddings. Each redid the step and ended on the unaudited bits.

## `Trainer` with FSDP2

Each rank lists its shards, which are found in the gathered files or the sharded ones. A gathered checkpoint has the weights twice, and two hosts compare those copies.
It also ran once with bfloat16 and activation checkpointing, with evaluation, with Mixtral and with LoRA, in both forms. All ended on the unaudited bits, but for one:
a sharded checkpoint keeps an arbitrary rank's copy of a buffer, so one that differs between ranks taints it.

A model that is sharded as it loads stays refused, since `Trainer` itself cannot resume it.

## TorchTitan's tensor, pipeline and expert parallelism

We lifted the refusal and ran each on four ranks. Tensor parallelism needed nothing. The others showed these things.

- **A pipeline makes a trial run to learn its shapes,** within its first step and again after each validation. The claim was then longer than any replay's,
  and the inquest crashed in a healthy job. Running the first step twice, as for DDP, would miss the steps after a validation. Pausing the recorder inside PyTorch's schedule would mean
  patching a private method. TorchTitan has a function that makes the trial run ahead, for CUDA graphs, so the adapter calls that before the step.
  In a loop of one's own the trial run stayed in the claim, until that was found to [hide a fault](bugs/fault-in-a-pipelines-first-step-is-applied.md).
- **`verify` could not go on from a checkpoint of a model with experts.** The router counts tokens in a buffer that is never saved, so the verifier's count began at 0.
  A framework's proof now compares only the buffers that a `state_dict` has. Any other matters only if it reaches those or the weights, where it still shows.
- Its zero-bubble schedule fails with activation recomputation, audited or not, and without it gives the last norm no gradient. Saving then gave that weight optimizer state after the vote,
  and the audit crashed. The adapter now has all state made before the first step.
- gloo's `all_to_all` takes only pieces of one size, so the tests pad them. Replacing it by `all_to_all_single` would have tested another operator than a GPU runs.

Tried once by hand, with the unaudited bits: interleaved 1F1B, validation between steps, the experts' load-balancing bias, and the three kinds together on eight ranks.
At `replay_share=1`, under each kind, a stuck lane named its chip in its first step, and a one-off made a suspect of that chip alone.

DeepEP, HybridEP, Dist-MoE and asynchronous tensor parallelism send activations without PyTorch's collectives. A claim would then lack what the rank received,
and the rule that a chip does not answer for a wrong message could not protect it. They are refused, and need a GPU anyway. Context parallelism was not tried.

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

`make framework-overhead` runs each framework without the launcher and then with it, at the default settings. The model is one Llama-like layer
of width 1,024 with a vocabulary of 2,048. Each of 3 ranks takes 2,048 tokens a step, in two micro-batches. A figure is the mean processor time
of steps 3 to 6 over all ranks. **The machine was busy,** with a load of 63 to 192 on 32 cores, so these are rough. These are all the rounds, at 9d930af.

| seconds a step, unaudited and audited | dtype | round 1 | round 2 | round 3 |
|---|---|---|---|---|
| `Trainer`, DDP | float32 | 2.04, 3.79: **86%** | 2.19, 4.08: **86%** | 2.13, 3.48: **63%** |
| Lightning, DDP | float32 | 2.22, 4.62: **108%** | 2.22, 4.49: **102%** | 2.16, 4.13: **91%** |
| TorchTitan, FSDP2 | bfloat16 | 4.42, 6.89: **56%** | 4.25, 6.43: **51%** | 4.23, 6.68: **58%** |
| DeepSpeed, ZeRO 2 | bfloat16 | 3.49, 4.77: **37%** | 3.81, 5.42: **42%** | 3.58, 5.21: **45%** |
| Megatron-Core, DDP | bfloat16 | 4.16, 5.65: **36%** | 3.45, 5.34: **55%** | 3.80, 5.40: **42%** |

- **The bfloat16 rows do not show cheaper adapters.** Their unaudited steps are nearly twice as slow on this CPU. The audit adds
  1.3 to 2.5 s a step in every row, and that is a smaller share of a slower step.
- Lightning cost more than `Trainer` in every round, on the same model. We do not know why, and have not separated an adapter's part from the checks'.
- Processor time leaves out waiting for other ranks, and the service's own process. No checkpoint is written, so reading one back is not counted.
- The models differ a little. TorchTitan recomputes activations, and attends under a mask over a whole micro-batch.
  Megatron-Core's layer has LayerNorm and learned positions.

At width 2,048 (`ARGS='trainer --width 2048'`), one round of `Trainer` took 7.09 s and 10.81 s: **52%** more. An earlier build and benchmark, with
one micro-batch, a vocabulary of 1,024 and rank 0's median step, gave 7.11 s and 9.21 s (30%), and 6.53 s and 9.52 s (46%). Its `audit_time_share` was 22 and 23%,
where those overheads would be shares of 23 and 31%. The other frameworks have not been measured at that width.

DeepSpeed's first run never began to train and was stopped. It compiles an extension in a cache that other checkouts were rebuilding, and probably
waited for them. The three rounds had a `TORCH_EXTENSIONS_DIR` of their own.
