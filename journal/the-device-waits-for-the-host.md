# The device waits for the host

**The problem.** `replayaudit estimate` predicted 23.3% for the 70B job: 9.9 points of the device's work, 12.3 of its idling, and the samples. The limit is 8%, and it is still **missed**.
A profile of just the moments with an empty queue showed one stretch: from the tally's wait to the next gradient's first kernels. During the gradient the host is twice as fast as the device.

With 16 layers that stretch took 166 ms: the update's calls 82, the tally and the update's start 36, and the next step's start 19. Most of the rest is the job's own Python, which an unaudited job hides behind its backward pass.
That alone is about 2 points, so no faster bookkeeping brings the idling to 0.

## Each change by itself

The machine had a load of 60 to 110, and its speed varied by 40% from run to run. So the last column divides the stretch by the host's time in the rest of the same steps.
Each row is one run of six steps with 16 layers, and includes the rows above it. The counts are of one step.

| change | Python frames | calls of C | ms: median (range) | share of the rest |
|---|---|---|---|---|
| Before | 86,956 | 197,032 | 204 (188 to 223) | 0.277 |
| A call on lists looks each tensor up once, keeps its inputs in one buffer, and makes evidence and rechecks only after a mismatch | 64,349 | 128,693 | 134 (117 to 142) | 0.228 |
| `resolve` works out where each number goes, and frees the slots, before it waits | 64,349 | 120,276 | 173 (140 to 196) | 0.206 |
| Cheaper slots and tables for a scan of many tensors; plain weak references for the host's numbers; an early end for `hold` | 52,516 | 103,186 | 150 (124 to 165) | 0.206 |

Scaled by the last column, the idling would fall from 12 points to 9. The estimate of all 80 layers was not run again. The device's work is unchanged.

**A wrong guess.** We expected the first change to make the update's checks four times as fast, and got 1.3. The profile is flat, and its highest lines are those that first touch a tensor, so cache misses seem to count for more than the interpreter.
The third change shows in the counts, and not on the clock.

## Not built

- **Launching the update before the tally** would hide nearly all of the stretch. Spares can undo the tensors, but not the script, which has by then logged the wrong loss, stepped its scheduler, or raised on a norm that is not finite. Any read from the device would have to start an inquest in the middle of an optimizer's step.
- **Holding the gradients before the wait** saves 4 ms of the 166. A collective that the job has not waited for may still be writing them.
- **Checking the update later, on the spares,** saves about a fifth, by the profile. The new state must still be fingerprinted and flagged at once.

The estimate's queue has no end, where CUDA's holds a limited number of launches. That matters to any design that moves much more work before the wait.
