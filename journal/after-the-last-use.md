# Checking every buffer after its last use

**The problem.** An independent review flipped one bit of a saved ReLU output that was 0.0, after the forward pass. The gate opened and
the gradient changed. Of 96 such flips, 42 ended on a wrong state with no alarm, and `resume` said clean.

We had read each buffer just after it was *written*, while it was in cache, and argued that a later change must break Freivalds' check on
the product that uses it. But a flipped 0.0 is a denormal. A float32 product rounds it away, and `gate > 0` does not. Our injector could not
find this, because it struck only what had just been written. Our test could not either, because it added 1.0, which no product rounds away.

## Finding its neighbours

We wrote [the sweep](../tests/exact/sweep.py) first, and ran it on the old checks: every buffer, moment and bit, on a model of width 19.
It takes what is read and written from the trainer's kernels, and not from our argument. A change that another replica's vote would show
counted as caught. Of 187,480 trials, 6,722 were misses:

| buffer | wrong state | read, and rounded away | what the check had leant on |
|---|---|---|---|
| activation | 364 | 215 | the weight gradient's product |
| batch, errors | | 551 | a later product |
| weights as used | | 4,531 | a later product |
| the scales' exponents | 47 | 18 | the shifts that come of them, which clamp one exponent and ignore another |
| the total's statistics | | 996 | they were read before their use, and then only compared with thresholds |

Reading the code found one more, which that model could not show. The old momentum was left to the vote. Its decay rounds away
some changes of 1, and a job without the feature `momentum` reads it only to multiply it by zero.

The second column does no harm to the state. We closed it anyway. It is a faulty chip that goes unnamed, and the argument that it is harmless
is of the same kind as the one that had just failed. The rule is now one sentence, with a table (`docs/self-check.md` at 9d861bf),
and the sweep fails on any changed value that the trainer reads unnoticed.

## What it costs

The new readings are mostly from memory, at 11 GB/s, where one in cache makes 20. We timed a step of `scenarios/overhead.toml` in one
process with its products stubbed out, 25 steps of each version in turn, on a busy Xeon. A whole step there takes 4,900 ms.

| | gradient | update | ms added to the unaudited step |
|---|---|---|---|
| unaudited | 257 | 38 | |
| 8223030, with the gaps | 362 | 67 | 134 |
| 47380fc: read everything again | 391 | 89 | 186 |
| **3c5d195: read the weights just before they are overwritten** | 375 | 90 | **167** |

- **The order of the backward pass.** Each weight gradient now comes before the layer below. So the gate is the activation's last use,
  and the second reading finds it in cache.
- **The batch is read once and not twice.** It is held to the dataset's checksums, and its projections are not needed until the end.
- **The momentum is no longer updated in place,** since the old one must outlast its use. We guessed that this was free: it moves as
  many bytes as streaming a copy aside did. It cost about 18 ms, because a store into a cold buffer first fetches it.
- **So the next momentum goes where the weights as used were,** and their last reading does that fetch. The price is that there is no second
  look at them. Each tile is compared on its own, and read twice if it differs, so that a slip in the sketch still taints nothing.

With eight workers on EPYC cores, the gradient and the update together add 28 ms a step more than before, with the seal on the keys
included. Whole rounds of `make bench` (`docs/measurements.md` at 9d861bf) read 3.6%, beside 3.9% before, which shows only
that they cannot resolve 0.3%.

**Not built.** The errors could be read just before the next micro-batch overwrites them, for perhaps 9 ms. But a micro-batch's outcome would
then wait for the next one. Reading the old momentum just *before* the update would cost least, and would leave exactly the kind of gap that
we were closing.

## A right result can be evidence

An update's claim was a digest of the next state. A chip whose damaged momentum decayed to the right value therefore failed its check, agreed
with everyone, and was cleared. The claim now also covers any damage that the update found in what it read (`Update.damage`). Under
`continue`, such a step is tainted although its numbers are right, like a flipped product that its rounding hides.

## The injector at rest

`when = "at_rest"` strikes just before a drawn one of the trainer's reads. A moment that is uniform in time would have to know when the
last read comes, and two moments with no read between them are the same to the trainer. The sweep covers the moments between the checks' own kernels.
