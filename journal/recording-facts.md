# Record a fact, and do not infer it later

**The problem.** Four wrong answers had one shape. The audit knew something while the job ran, let it go, and later guessed it from what was left. Where the guess could not tell, it said that all was well.

| let go | guessed from | the wrong answer |
|---|---|---|
| whether a weight beside an adapter had changed | whether it was trainable at the start or at a save | a `clean` checkpoint without a trained weight |
| the order of a DDP's first gradients | its buckets, which it rebuilds only in its second step | a restart with other rounding, and a proof that withdrew it |
| what an odd value pickles to | nothing: it was only hashed once written | damage on the way to the disk was certified |
| the scores that Lightning had ranked | the ranking, and rules for which gaps are healthy | a `clean` copy with the wrong best model |

Each had been patched two or three times, by making the guess finer.

## Weights beside an adapter

Every weight is now fingerprinted at the start and at each save. One that has changed must be in the checkpoint.

The first trial only widened that list. Reading the code showed that this was half of it: a weight that no optimizer has was excused in another place, so one that a callback changes by hand was still lost. Now `Framework.needed` overrules both excuses. The same holds for the two other ways to leave a weight out: a model's `_keys_to_ignore_on_save`, and ZeRO 3's `exclude_frozen_parameters`.

**Cost.** One more pass of the fingerprint over the base at the start and in each save, on the ranks that list the model. None in a step.

## DDP's order

| option | result |
|---|---|
| A hook on each weight notes when its gradient arrives | Passed the test in a trial. But it runs Python for each weight in every step, and it covered only `Audit` |
| Have DDP rebuild its buckets early | Not tried: it would move gradients between the gradient and the update |
| Sort the weights by `get_backward_stats`, the nanosecond that DDP notes for each gradient | Chosen. It needs no hook, is read once, and also reaches the record that a framework's restart uses |

If two times are equal, as on a coarse clock, or the script has frozen a weight since it made its DDP, the order counts as unknown, as before. A DDP with `static_graph` is refused at the start. One that got it later, by `_set_static_graph`, slipped past, and a restart from step 1 had other bits at step 3. It is now refused after its first gradient.

## Odd values

The writer pickles each value that is not plain, loads it again in memory, and expects that of the file. Before, it left out whatever made this hard. Now nothing is left out:

- A mapping that is no `dict`, or that has an address in a key's text, is compared whole, and only by the writer. Reading OmegaConf's values on another host had tainted a healthy job.
- A sparse tensor is compared by its indices and values, so it is never made dense. A quantized one is compared with its scales.
- An object that pickles differently each time has nothing to be compared with, so its checkpoint is tainted, and the log names it.

These have a fingerprint of their own. To change `whole_fingerprint` would have made proofs refute the step logs of older runs.

**Cost.** Such values are pickled and loaded twice more in a save. A job that saves a time-stamped object gets no certificate until it saves the value.

## Lightning's scores

A checkpoint has every score that each rank has had ranked, and the verifier must get each one. The rules for gaps are gone: which savers are timely, which scores are shared, which beat which on every rank, and what a restart empties.

A trial gathered the scores of all ranks at each ranking. A saver that goes by the clock ranks at other moments in a verifier, which must then note every candidate, also between micro-batches, where a collective would change the step's claim. So each rank keeps its own, and they are gathered only in a save.

We expected most of `lightning_scores.py` to go. The guessing did, but the file is as long as before, since three facts need code:

- A copy may be saved before its step is scored, so a proof still leaves its last scores for the next one.
- A mean over a restarted epoch is not an unbroken job's. It is recorded as such, and a proof that differs there refuses.
- An older checkpoint has no record. It is proved only if its ranking lacks no score that beats one in it.

**Cost.** About 200 bytes for each rank and ranked score in every checkpoint, and two small collectives in a save. An older run whose ranking has a healthy gap, as after a restart in a new folder, can no longer be proved.

The fifth bug of this kind, `status` on a node that sees no folders, is the service's.
