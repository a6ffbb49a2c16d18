# An injector that does not know why an operator runs

## The problem

The first PyTorch injector counted operators from the start of each run of a step, and the audit told it which runs were
re-checks, so that it could spare them. A permanent fault therefore looked transient to exactly the code that decides
whether it is. It also saw nothing inside compiled code, struck the update only after it had ended, and had no way to
damage a value that was lying in memory. An audit that runs each operator twice would have moved every draw.

## What we chose

**Work is known by its bits.** A piece of work's key is a hash of the operator's name, without overload, and of its inputs.
A fault draws among a step's distinct keys and strikes the first execution. Any later execution with that key follows
`on_recompute`. The key is on disk, so a restart changes nothing. Hashing added 55 ms to a step of 140 ms at width 512,
so it is done only in the three steps up to a fault, and afterwards only for the struck operator.

We first thought of limiting repeats to the step in which the fault struck. That would again rest on the audit's word,
so we did not. The price: a repeating fault in work that every step does alike, such as the rotary table, strikes in every step.

**Values at rest.** "Between the last write and the last read" needs the future. Two ways to get it:

| | |
|---|---|
| strike just before a drawn read | needs no history, but the damage is never older than one operator, so an audit that checks between layers is never tested. Not built |
| take each buffer's lifetime from the step before | kept. Time counts distinct work only, so a second run of anything does not stretch a lifetime |

**Compiled code.** Each generated C++ kernel is wrapped where Inductor loads it, and its signature says which buffers it reads and
writes. An output that the kernel itself reads back is mostly scratch space, so it is not drawn.

## What we got wrong

- The audit asks for a product's float32 sums and rounds them where no dispatch mode can see. The sums are never read again, so at
  first no product could be drawn at rest, which would have flattered the audit. The rounded buffer is now recognised by its first bytes when something reads it.
- A tally was drawn among those of the steps before. A step without a checkpoint has fewer, so the fault never came. It now takes the first.
- A pipeline's first step runs its layers once more to learn their shapes, so a moment drawn from it could lie past the end of a later step.

## What honesty showed

Four tests of the engine of 8223030 failed at once, all with `on_recompute = "identical"` in a fingerprint. That engine took
the best of three fingerprints, and had passed only because the injector never repeated a fault within one run.

## Counting flips

A new `Audit` for each trial would spend most of its time starting. So `make screen-flips` forks a running one-rank job between two
steps, lets the fork take one flip, and ends it at the first alarm. The unforked job supplies the right gradient and state.
Products and attention get trials of their own, which the row "all" leaves out. `sdcguard` gets the same distribution of flips, not the same flips.

The engine of 8223030, measured at 471d3f5, where its checks were unchanged: width 512, bfloat16, eager, its default level. Each cell is the share
caught of the flips that changed the gradient or the state, and their number. That engine refuses compiled jobs.

| | dense, audit | float8, audit | moe, audit | dense, sdcguard | float8, sdcguard | moe, sdcguard |
|---|---|---|---|---|---|---|
| all | 71.7% (322) | 49.7% (195) | 67.1% (228) | 3.6% (56) | 0.0% (156) | 8.3% (24) |
| all, as written | 93.2% (161) | 65.2% (92) | 90.9% (110) | 4.5% (22) | 0.0% (83) | 7.1% (14) |
| all, at rest | 50.3% (161) | 35.9% (103) | 44.9% (118) | 2.9% (34) | 0.0% (73) | 10.0% (10) |
| products | 37.8% (98) | 1.7% (58) | 32.9% (70) | 24.4% (78) | 0.0% (52) | 33.3% (51) |
| attention | 3.9% (76) | 7.9% (38) | 2.1% (48) | 0.0% (70) | 0.0% (39) | 0.0% (46) |
| update | 97.9% (94) | 96.9% (32) | 100.0% (55) | 0.0% (12) | 0.0% (32) | 0.0% (7) |

Every kind is in `bench/results/flips-old-engine-471d3f5.jsonl`. In `make python-time` it added 243 ms of processor time for each layer, to 13 ms, on a machine
loaded three times over; an earlier run there gave 195 ms.
