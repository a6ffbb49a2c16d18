# Removing the peer, the int8 layers and the fast Adam

All three were last in commit **9d861bf**, with `docs/clean.md`, `docs/int8.md` and their benchmarks. The figures are from independent reviews of that commit.

## The problem

[The peer](a-peer-that-redoes-every-call.md) was a chip on another host that redid each of a chip's calls, so that a PyTorch job earned `clean` as it ran.

- **It certified corrupt checkpoints as `clean`,** after one wrong operator in any of six places: a running mean of the loss, an EMA's counter, a token count,
  a teacher's pass, generated rollouts, and the RoPE table at start-up. It saw the gradient and the update, and took the rest of the script as given.
- It named nobody under activation checkpointing.
- It was **1.4 to 2.0 times slower than computing everything twice.**

[The int8 layers](linear-layers-in-int8.md) existed so that the peer could check a product without redoing it. Their audit still cost 131%.

The fast Adam ran the update of one weight as a single call, and so never checked the values in between of a large weight.
**It hid 6 of 116 flips; without it 0 of 116 were hidden.** It was also faster than the unaudited job's Adam, which flattered the overhead: 8.1% with that credit, and 11.6% without.

## Options

| | |
|---|---|
| Close the six holes | [An earlier review](independent-review-of-clean.md) had found several at the same boundary, and we had closed those one by one. Our guess that few were left was wrong: a script can compute anything between two steps. The cost would stay |
| Keep the peer, and grade it `screened` | It would cost more than running the job twice, for the grade that the screen already earns |
| **Remove it** | `verify` runs the script itself again on other chips, so it has no such boundary. It is now the only way to `clean` for PyTorch |

## What went with them

Sums in a fixed order (`OrderedSums`), the tracing of a PyTorch job's messages, the `peer_shadow` field of certificates, and three scenarios: about 2,700 lines of the library.
The loss is real: in a PyTorch job a wrong sum or a damaged message again names nobody, and the lowest bit of a sum is found only by `verify`.

Attacks that were written for the peer, but say something without it, stayed. Those on values that steer the next step (`cases/steering.py`) now attack `verify`.
The damage to a live job's memory now attacks the screen, whose checkpoints must equal a fault-free run's. The campaign (`make pytorch-campaign`) still fails if a healthy chip is named.
