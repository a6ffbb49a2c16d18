# Outliers

**The problem.** A one-off error in the backward pass, outside a product, has no alarm. Most are harmless. Those that change the gradient by a
quarter of its norm should be caught, and the only cheap sign is a gradient that is too large. A false sign costs a whole sample.

**First guess: twice the weight's recent maximum, unless most ranks say so.** A Llama of width 1,024 trained from scratch had 2 such samples in 6 timed steps,
which would cost more than everything else together. Two things were wrong.

- Early training has spikes that all ranks share, and that cross the bar on only one. Now the worst gradient of the job must also exceed the bar
  times the mean growth of that weight's gradient on the other ranks. That takes a second tally, but only after a rank has crossed the bar.
- The bar was far too low. We trained nothing, and drew batches of 512 tokens of prose and code for SmolLM2-135M, each once sound and once with an
  exponent bit flipped in attention or another operator of the backward pass. The figure is the largest ratio of any weight's gradient to its record.

| statistic | 286 sound steps: median, 97%, largest | of 101 faults over a quarter of the norm, above 6 |
|---|---|---|
| largest magnitude | 1.9, 4.2, 5.4 | 97 |
| Euclidean norm | 1.5, 2.9, 5.0 | 85 |

So the statistic is the largest magnitude, and the bar starts at 6.

**At 4,096 ranks** some sound rank crosses any fixed bar in every step. So each false alarm doubles the bar, and it halves over 200 steps. That holds false samples to
1 in 200 steps whatever the tail is, and each takes the place of the next drawn sample. An outlier is never an inquest by itself. The price is that a large job's bar settles
higher than 6, where it catches fewer errors; we have no measurement of how much higher.
