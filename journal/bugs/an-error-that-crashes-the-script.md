# An error that made the script raise was held against no chip

**How it showed.** One of 429 drawn chips went unnamed. Its error sent a token to another expert in one of a layer's two runs, and PyTorch raised `CheckpointError` before the tally.

**Cause.** Only a tally read the alarms. The other ranks wait in a collective, so none can follow a crash.

| option | outcome |
|---|---|
| Swallow the error, and go on to the tally | Not built. The backward kernels would get tensors of the wrong shapes |
| The rank reports itself | The service closes no case on one host's word. And a script that changes its ways would make every host a lone suspect |
| **It first asks two other ranks, which then pass its case on** | Chosen |

**Fix.** After any error in a gradient, a rank reads its own checks. A failed product is kept for witnesses at the next start. A recomputation that differs makes it the lone suspect, if both others recompute the same layer rightly.
If one differs too, or has failed, the script is the likely cause, and nobody is suspected. Ranks that exchange activations with it are suspects as well, and so is one that has not got that far in 10 s.

**Test.** `test_an_error_that_changes_the_routing_of_a_recomputed_layer_leaves_a_suspect` and the next, in `tests/torch/test_shed_checks.py`.

**Cost.** Such a crash takes about a second longer. A script whose recomputation changes on one rank alone looks like a faulty chip.
