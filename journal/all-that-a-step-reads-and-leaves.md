# All that a step reads and leaves

**The problem.** The first replayer compared gradients, persistent buffers and what was sent. Independent reviews got it to clear a chip that had erred in a cached table, in a returned loss and in a count of experts' tokens.
They also got idle spares to send a healthy run back: the function read a variable that the replayer had at its first value, and that mattered only to one rank's batch, so the control matched.

## What it leaves

| option | result |
|---|---|
| Add each kind as it is found | Three kinds had been found, and arguments and broadcasts turned up while this was written |
| Log all that a sample compares | Samples walk all that the function can reach. That walk is two thirds of a small Llama's replay |
| **Log what is near, and have the replayer look for any other write** | Chosen. The job takes `left_by_a_run` without the walk. The replayer runs the same code, undoes what was compared, and asks `Reach` whether anything still differs |

Values are compared as changes, so the replay must begin with the same ones. The log therefore has the variables' values too.
A timer can never match. Three runs that give three values, while every tensor stays the same, show that a number has no right value. Tensors are never excused so, or a flaky replayer could excuse a loss.
A cache that a library fills looks like any other write. A second run would tell the two apart, except for `best = min(best, loss)`. So it keeps the doubt.

A script may skip its counting while `audit.replaying`. A replayer tells it what the job did, which is False unless the job went on with a rerun.

## What it reads

To restore every logged value would copy the chip's errors into the replay, and a rank's own place in the job too.

- A tensor is restored if a logged step made it, or another host had the same. Any other keeps the replayer's own value. That needs no flag: a match shows that the value was right or unused.
- A variable is restored once the job has changed it, or if another host has the same. The second rule is for restarts, where a job begins with a value that step 0 did not have.

A difference counts only if the values that the run began with have the logged hash, and its operators and compiled kernels are the job's. The script must also name no library's object, clock, file or environment.
That errs on the safe side at little cost. The other steps are still cleared, and the job repeats from the last checkpoint before the step either way. It loses only the idle spares' early warning.
A list of names missed `numpy.loadtxt`, and a healthy run was sent back three times. So the replayer also hears Python's audit events for files, sockets and processes. It still misses native code that reads a file by itself.

## What no step computes

A later review got three more steps cleared: with a batch from an encoder on the chip, an evaluation that set the rate, and a shard that the chip had drawn wrongly.

| option | result |
|---|---|
| Keep the doubt after any product between steps | The first evaluation would end every look back |
| Trace which values such work leads to | Every operator between steps would go through Python, and a branch on a score would still be missed |
| **Keep it if such work precedes two steps in a row, or the script has `ReduceLROnPlateau`** | Chosen. It is a guess about the script, and misses rollouts that come now and then |

An error in a change of sharded weights after the optimizer's step was cleared too. The log now compares their fingerprints as the optimizer left them with those of the next step, which it has anyway.
If they differ, both steps keep their doubt. Version counters would miss `weight.data.clamp_`. That still misses a single change just before a step that is not logged, and one in a job with master weights.

A replayer draws the chip's shard anyway. To demand the same bits would bar every job without a seed, so only a weight that is mostly the same counts.

## Wrong guesses

- We expected to need a flag for inputs that rest on the chip's word. Leaving them out of the replay is simpler, and clears more.
- Lightning's adapter returned its metrics' totals, which no lone step can repeat. It now returns only what a scheduler goes by.
- A control could not match if the chip was the root of a broadcast, since the replayer poses as that root. Controls now take the logged result.

## Cost

In the job, for a Llama of 80 layers and 1,047 modules, the first version took 72 ms of the host in each step of one micro-batch. Most went on one configuration, which it opened again for each module that has it.
Opening that once cut 7,546 values to 3,172, and the time to 32 ms. Both are the best of 15 runs on a busy machine, whose load differed. The log's forecast does not count this time.

A replayer could keep its walk from step to step, and would then be up to three times as fast on a small model. It was not built, since [the target](../docs/results.md#looking-back) is met without it.

## What a replayer compares, in 0.4.0

- The gradients, and all that the rank sent to other ranks.
- The function's result, and what it wrote in its arguments.
- What it wrote in the model's buffers and attributes, and in the variables that it names. A plain number that differs in every run, such as a timer, is left out.
- The weights and the optimizer's state after the update, and all that the update sent. Unless a replica on another host made the same update by itself, it is repeated from its operators and summed gradients: by the replayer, or in a large job by a neighbour as the job runs.
- What the script computed on the chip between steps, once a batch, the state or Python gets the result: up to 256 operators and 4 MiB.

Larger work between steps, such as any pass of a model, is not replayed. It keeps the doubt if its result reaches a batch, a variable of the function, a weight or a rate.
A number that leaves it through `item()` is followed through your script's source, and may end only in arithmetic, a message or a saved file. So an evaluation that is only logged costs no clearance, and one that sets the rate, picks the data or may stop the loop does.

A replay begins with the step's weights, batch, random state, buffers and variables. It takes a buffer or another tensor from the log only if a logged step made it, or if another host had the same. So a table that the faulty chip got wrong earlier cannot match itself.
Each record is checked against what the other ranks tallied in that step. A log that is cut, damaged or another run's clears nothing.

- **Work that the audit cannot see:** before it starts, on other threads (but for products), in a kernel that bypasses PyTorch's dispatcher, and plain copies of over 512 KiB.
- **First weights.** Step 1 stays in doubt if the replayer's script makes a shard that differs in only a few values. Weights from no seed, or from another rank, cannot be judged.
