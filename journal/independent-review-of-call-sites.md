# An independent review of plans for call sites

It asked whether [those plans](planning-each-call-site.md), [the last passes](the-last-passes-and-a-samples-memory.md) or the work for many ranks had bought a wrong answer.

## Found and mended

- **The audit's own copy could spoil a gradient.** An accumulated product took both its result and its checksum from a copy of the sum so far. An error of 10,000 in that copy was applied with no alarm. Before, copies fed only the second run.
  The original and the copy now have their fingerprints compared. That is about 2% of such a product's time with 1,024 tokens on one core, and three launches on a GPU.
- **A rerun could undo a change that the script had made between steps.** A module's kept picture compared its `dict`s' items as one list. So it missed one that moved from the end of a `dict` to the start of the next. It now has their lengths too.
- The changelog did not say what the accumulated product's checksum and the late operands give up. The results gave the medians of Python time without saying so; the means are 0.7 to 2.1 ms higher.

## Tried, and sound

| what | result |
|---|---|
| 178 updates: four optimizers, fused, on lists or plain; odd lengths; three types; 1 to 5 threads, which change between steps | The same bits, no alarm, and every spare right |
| 2,480 products at sites that come again, with other addresses, threads, scales, autocast, infinities and NaN | The same bits, and no alarm |
| One replica's closure changes its learning rate, a gradient, or a weight through NumPy; or a bit flips at rest there | A suspect each time, and no name |
| A wrong update after a closure, or on the rank that writes `Trainer`'s checkpoints: before a save, at one, and in the last step | Named. A restart or a repair of `Trainer` ends on the right weights |
| A recomputed product's operand changes as the call begins; or its result is wrong | A suspect; a name. Neither step is applied |
| The lowest bits of FSDP2's terms flip as a sum or its twin begins, in a sample or at `full` | Never applied |
| Each of 4 ranks is killed or paused at a random post or fetch, 16 times in all | No hang, and the right weights in the end |
| `make recall ARGS='--tokens 256 --seed 41'` for 17 minutes on one core | 46 of 46 in products, and 67 of 81 in all. Its job accumulates no product in place |

## Left as it is

- A twin that is negated in place shares any damage to its sum's terms. Only the fingerprint after the launch sees that, so it relies on Gloo's having copied the terms by then.
- The main benchmark charges a save for two steps, and takes off the unaudited job's first, cold `async_save`. Both may flatter it. We did not measure by how much; the charge is divided by the steps between checkpoints.
- The frameworks' figures are for jobs with no step hook of their own. With one, every update runs twice.
