# Reading the tally late

**The problem.** A tally makes every rank wait for the slowest, and a GPU's host wait for its device. The aim was to read it a step later, and still undo a wrong step before anything of it is saved.

**The outcome.** Neither kind of job reads it a whole step late. The stand-in goes on with its next step meanwhile, which hides most of the wait and needs no memory. A PyTorch job could take it after its update. That option [has since been deleted](the-wait-in-a-quiet-step.md), and 11fc7396 has its code.

## The stand-in

On 64 machines a rank spent 0.38 s of a step of 8.7 s in the tally (`machines.jsonl`), mostly since ranks leave the exchange at uneven times.

| option | work that it has to fill the wait with | memory | |
|---|---|---|---|
| Cast the next weights, as before | About 1% of a step | none | Too little |
| **Also take the first micro-batch forward and back** | 3 of a step's 20 products, with 2 layers and 4 micro-batches | The biases' rows | Chosen |
| The whole first micro-batch | 5 of 20 | One more gradient, as the old momentum lies in that buffer: 12% of a worker's peak | Not built |
| The whole next gradient, with the tally read before its exchange | 20 of 20 | Two more, as the old gradient is evidence | Not built |

The weights' gradients are the only products that need a large buffer, so they now come after the whole backward chain. The step is still committed only after its tally, and no inquest changes.
The work is checked with the gradient that it belongs to. A worker with an injected fault pending does none, so only `make bitflips` and `test_working_ahead.py` damage it.

A rank in the middle of a product cannot pass a tally on, and the tree has five hops on 512 ranks. So from 2²⁵ terms in a product the tally has a thread. Smaller models poll between pieces.

`bench/tally_wait.py` has 16 ranks whose products sleep for 40 ms, so that a busy machine hardly matters. **It times the waiting, and not the checks.** Each round has its own delays, which are the same for all variants, and the order turns round. All reached the same weights.

| a message's delay | mean lateness, before and after the exchange | unaudited step | added if idle at the tally | added if working ahead |
|---|---|---|---|---|
| 1 ms | 15 ms | 0.89 s | 3.1, 5.7, 2.7% | 0.4, 2.5, 0.6% |
| 10 ms | 15 ms | 0.93 s | 6.0, 8.5, 5.1% | 0.6, 2.6, 0.2% |
| 1 ms | 60 ms | 1.1 s | 8.6, 13.2, 6.9% | 2.0, 5.1, 0.8% |

Only the second round's key draws a sample, which is 1.25% of twenty steps. The gain has not been measured on separate machines, or with real products.

**What failed.** The biases' gradients first went to a small buffer of their own. A test found that the injector could not reach it. They now go where they did, and the old momentum's few rows are kept aside.

## PyTorch

### Where the wait is

On a CPU the tally follows a collective, which has lined the ranks up. Twelve FSDP2 ranks on a busy machine spent this long in it, as the mean of their medians:

| | ms, in three runs |
|---|---|
| As it is | 19, 15, 15 |
| Each rank 50 ms late on average, between steps | 20, 14, 18 |
| Each message delayed by 1 ms | 17, 14, 21 |
| By 10 ms | 43, 40, 47 |

So uneven ranks cost nothing there, and the tree's hops do. But on 4,096 real ranks the tally took [0.38 s](where-the-time-goes.md), far more than its hops. We take that for ranks that leave a large collective at uneven times. **That wait remains.**

In `replayaudit estimate` the 70B job's device idles for about 305 ms of 6.8 s. From the wait on, in ms: the tally and its books 42, the update's start 13, clipping 57, the optimizer 105, between steps 22, the next gradient's start 60.

| the tally is taken | hides | what stands in the way |
|---|---|---|
| As the gradient ends, by default | nothing | |
| **As the optimizer's step ends** | 175 ms | Built, as `late_tally`. See below |
| As the loop's body ends | a few ms more | An inquest, and the sample that an outlier gets, run the gradient again. By then the script has stepped its scaler, its schedules and its teachers, which nothing can put back. A healthy job's spike would stop it |
| Within the next gradient | all, and the wait for slow ranks | The same. And a framework has counted the step, so there could be no rescue |
| Never, with a flag on the device that gates the update | all | Only fused optimizers have such a flag, and the tally would run on the chips that it judges |

### Taking an update back

The gradient's checks are queued as before, but not read. The state and the gradients are copied, the update runs, and its post-hook takes the tally. If any field that may lead to an inquest or a rerun is not 0, the copies go back first, with their old fingerprints.
So no inquest knows that an update had run. If the step then stands, and the state and gradients are still the very ones that were copied, the update's results go back. Otherwise the job stops, with its rescue. A field that the rule does not know counts as an alarm.

Only a step that could never be redone is late: not a sample, and not in a job that repairs. A rerun must also find the script as the gradient left it. We first overlooked `with autocast(): gradient()`, which has ended by the optimizer's step.
So a job is late only while no rank has left a block, read a tensor or, in a sample, changed what the gradient reaches. Ranks learn of that by the tally, since they must all agree. A first version let each rank decide one of those conditions alone, which would have hung the job.

| `estimate`, in three runs by turns on a busy machine | tally first | tally late |
|---|---|---|
| The device waits for the host | 3.6, 3.1, 4.4% | 2.0, 1.5, 1.4% |
| Added with every check | 14.0, 13.4, 14.8% | 12.3, 11.8, 11.7% |
| Added with the budget | 10.4, 8.5, 10.0% | 6.9, 7.1, 7.0% |

**These are predictions.** The device's work and the peak memory came out the same. On a CPU nothing is hidden, and the copies cost time.

With it forced on for CPUs, 18 files of fault tests gave their usual results, but for one test whose binary was being rebuilt. They took 836 late tallies, and 166 updates back, counted by rank.
With an outlier forced in late steps too, 147 tests of healthy jobs passed. Two failed, and did so too with that outlier and the tally first: their gradients cannot be sampled.

### What is left

- It has not run on a GPU, as none could be had. `bench/late_tally.py` is ready for one, and passes its rehearsal on a CPU.
- A script that first changes what its gradient reads in the very step that has a false alarm is refused, and all its hosts are suspects. One that skips the optimizer on only some ranks without having read a tensor, and then starts a collective, hangs until its timeout. An independent review reproduced both.
- Frameworks keep counts of their own, so each needs its own look. A rank with more state than `max_spare_bytes` is never late.
- The 130 ms after the wait. Most of it is the next step's snapshot of the modules, and two lookups of all held tensors.
