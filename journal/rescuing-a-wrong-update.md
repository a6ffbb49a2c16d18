# Rescuing a step whose update was wrong

**Problem.** `make look-back-campaign` failed. In 11 of its 50 runs the chip was caught at once, in the update, and the job went back to its last checkpoint although the chip had not erred before.
An update overwrites the last good state, so there was nothing to rescue.

| option | result |
|---|---|
| Keep the old state until the update's tally | A copy of all weights and moments in every sound step. No |
| Undo the update | Not exact in floating point |
| Patch the call's output after the inquest | Later calls have read it. Under clipping, so have all other ranks |
| **Outvoted replicas take the others' state, as a repair does** | Chosen. It works on any device. A job that stops needs no proof against the chip for this, so a lone suspect is rescued too |
| **A third run decides between a call's two results** | Chosen, on a CPU, where the difference is known at once. A GPU would have to be waited for after every call |

Neither costs a sound step anything. The chip that makes the third run is the one in doubt, so its choice counts only if witnesses get the very outputs that were used.
That also rescues a GPU's step if only its second run erred. If its first did, and no replica has that state, the job still goes back to its last checkpoint.
So does a framework's job whose wrong update comes just before its own save, since no rescue can be written inside that.

## What went wrong

- If the second and third runs share an error, the first claim is right, and the case looks harmless although the update went on with the wrong outputs. So any replaced output spoils the step until witnesses confirm it.
- The job first reported that it trained on the convicted chip, as a repair does. No look back answers that, so `supervise` had nowhere to resume from, in 13 of 50 runs. The small tests had all passed.

## The time to restart

Four restarts of the campaign had seemed 16 to 22 s slow. In the one that we traced, the look back had found an earlier error before the restarted job's first step, so the time was to a third start. Such runs are no longer timed.
A profile of a busy run put about 0.3 s between the verdict and the script's exit, 2.5 s in Python's and torchrun's own ending, and the rest in the start. An unaudited restart has that ending too.
The supervisor could skip it by killing the job once its rescue is graded, but that would also kill the script's own handlers. It was left alone.
On idle cores, in three runs, the verdict was 0.3 s less to 0.5 s more from the first step than an unaudited job's failure was, and 2.3 to 2.8 s more than its launch.

With these fixes and [that of an abort at exit](bugs/gloo-aborts-a-job-at-its-exit.md), all 50 seeds of the campaign held. They ran in three batches, as the first ran out of time.
A job of 64 ranks and 2,000 steps did not finish in eight minutes on 32 idle cores, so clearing was measured on 64 steps. That is only two tasks, which says nothing of eight replayers.

## What the script has made of the wrong weights

An independent review found that the replicas' state was not enough. A script evaluated the wrong weights, and kept the loss in `extra`. The rescue had right weights and that wrong number, and was offered. A repair had always had the same hole.

Reads cannot be seen once the optimizer has stepped, so the rule is cautious. Replicas mend nothing if a product has run since, if the state was written, or if any value has changed that could have come from the weights. Schedules that count steps, loaders and scalers cannot. **The cost:** a job with a counter of its own in `extra` now stops, even with `on_error="repair"`. A framework's job that stops gets no such rescue, since its scores are out of sight.
A third run needs none of this, as the script never sees the wrong values.

The same review found an older hole. A script that broadcasts or averages the weights after the step made the replicas equal before their vote, and the update had run only once. The tally now also compares the optimizer's own outputs.
If those differ though the inputs were equal, the vote names the chip. If the inputs differ too, as when replicas average steps of their own, their updates run twice from then on. A start's first update always does.

## When there is a rescue, in 0.4.0

A wrong update stops the job by the end of the next gradient. It has overwritten the step before, so its own step is rescued instead, if replicas have the right state or a third run of the call has put it right.
There is no rescue otherwise, or if the script may have used the wrong state that replicas would replace: it has evaluated or written the weights, changed a value of `extra` that is no schedule, `DataLoader`, sampler or scaler, or set a rate by hand, or a framework runs it. Nor is there one if the script changed a weight just before that gradient.
