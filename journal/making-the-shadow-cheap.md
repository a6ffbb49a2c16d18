# Making the shadow cheap

**The problem.** The engine that checks each call as it is made had to add at most 5% to a step at width 8,192, and at most 25 ms
(eager) or 10 ms (compiled) of Python to each layer. `docs/pytorch-cost.md` at 9d861bf has where it ended.

Unless it says otherwise, a figure here is processor time on a Xeon with three times as many busy threads as cores.
There one core reads 7 GB/s, and takes page faults at 1.5 GB/s, so fresh memory costs more than the arithmetic that fills it.

## The first pass: what was kept

These came with the engine, and were not timed one by one: splitting large pointwise calls so that their checks run in the cache,
huge pages for copies, folding a sum over ranks in C, hashing a call by numbers instead of `repr`, and letting the replicas' vote stand
for a shadow inside `torch.optim` optimizers. With them a layer took 48 ms eager and 26 ms compiled, against the old engine's 243.

**A copy is checked against its source.** FSDP2 copies every weight three times in a step, and every gradient once. Each copy had a shadow,
which wrote a layer's worth of fresh memory and read it back. Its copies were 0.8 s of the 17 s of a step at width 2,048. Now the fingerprint
that the output should have is taken from the pieces of the source, in one pass and with no memory (`check/copying.py`).

**A large pointwise call that cannot be split gets huge pages for its shadow,** through the operator's `out=` form. The job's own
output keeps the pages that it would have had unaudited.

**The memory of small copies is used again.** The C library sometimes gave parts of 8 MiB back to the system after each call, depending on how its heap lay.

| ms for 64 M bfloat16 values, one thread, parts of 8 MiB | unaudited | before, in two processes | after |
|---|---|---|---|
| `copy_` | 33 | 90, 95 | 66 |
| FSDP2's copy out of its buffer | 33 | 172, 157 | 105 |
| FSDP2's copy into it | 32 | 111, 120 | 75 |
| `mul` by a row | 106 | 265, 239 | 185 |
| `float()` | 165 | 432, 514 | 283 |
| `lerp_` | 42 | 256, 168 | 143 |

We have no whole step at width 8,192 from before these, so their effect on it is unknown.

The first two shortcuts can only pass a call. If one disagrees, the call gets its ordinary shadow, and only that raises an alarm. So a mistake in a
shortcut, or an `out=` kernel that rounds differently, costs time and cannot name a healthy chip.

## The first pass: wrong guesses

- **That the float32 sums were a much slower kernel.** A profile showed them taking as long as a whole unaudited step. Side by side on one
  thread, 1,024 × 4,096 × 4,096 in bfloat16, the best of three took 471 ms plain and 492 checked going forward, 495 and 558 for the input's
  gradient, and 535 and 579 for the weight's. That includes the checksums, whose share falls with size. The first call of each shape takes
  three to five times as long, because it is probed.
- **That the copies for in-place calls needed no pool.** The first trial took no page faults. Another process, with the same code, took 65,000 in each call.
- **That the shadow was the main cost.** At width 8,192 it is 0.6 to 1.4 s of a step, and fingerprints are 2.7 to 4.9 s. Start with those.
- **That small savings in Python would show.** We cut some views, clones and set look-ups from each call. The same command gave 37 ms a layer before
  and 41 after, so the noise is larger than the gain. A layer makes 65,000 calls of functions, the job's own included, and no function
  of the audit has a tenth of the time. Another factor of two needs the path of one call written in C++.
- **That a quiet machine would be like ours.** The first one that we got had no bfloat16 instructions. No bfloat16 step at width 8,192 ended
  there within three minutes, nor one product within 80 s, so its figures are for float32.

## The second pass

The first pass left 19.3% (DDP, eager) and 16.4% (FSDP2, compiled), and 47.5 and 38 ms of Python. This time we began with an account of one step at width 8,192,
by part and by operator, on the 32-core EPYC that the figures come from. Only the whole was measured there afterwards, so a change's own gain is
known only where a number is given.

**The fingerprint was slow with AVX2.** GCC splits a 64-byte vector badly, and did a full 64-bit multiplication for a 32-bit one. With vectors of
each instruction set's own width one core hashes 38 GB/s in its cache, up from 15.5, and the fingerprints are the same. From memory it
went only from 8.9 to 9.7 GB/s. A rank on the EPYC reads about 45 GB/s with all its 16 cores, so from here on only fewer bytes help.

**Adam is one call for each weight** (`check/adam.py`). It was 100 of a layer's 255 calls, and 20 fingerprint passes over the weights. The options:

| | |
|---|---|
| Leave the update to the replicas' vote, with no calls at all | A shard has no replica, and a vote on states alone gives a suspect, not a verdict |
| Write Adam out ourselves | Its bits would drift from those of the user's PyTorch |
| Call PyTorch's function as the unit | A script that patches a `Tensor` method on one rank would then be "PyTorch's own code", and could get a chip named |
| **Trace PyTorch's function on stand-ins, and run the list of operators** | Chosen. The call is only operators and constants, like any other evidence |

It took a layer from 45.3 to 35.2 ms (eager) and from 36.2 to 26.8 (compiled), the job's own 7 ms included. A large weight is cut into parts, and all eight
operators run on a part while it is in the cache. **That makes the job's own update faster than it is unaudited,** which hides some of the audit's other
costs. So the benchmark now times the update apart. None of this applies to a GPU, whose optimizers are fused or work on lists.

Three things went wrong with it.

- A test flipped the lowest bit of a value between two of those operators, and rounding absorbed it. The state was right, but a faulty chip went unnoticed
  that had been named before. For weights up to 256 KiB the values in between are now an output of the call. For larger ones we accept that loss.
- A dispatch mode above ours, such as a FLOP counter on rank 0, must see each operator. That rank then makes other calls than its replicas, and the vote on
  calls would have stopped a healthy job. The tally now says whether all ran Adam in the same way.
- **It gave a wrong `clean`.** An independent review flipped a bit in the stand-in for the step count, which no check saw, and the peer faithfully replayed
  the wrong program. Now the counts come from checked calls, and the program is traced with a plain number. We had treated the trace as bookkeeping, and it was arithmetic.

**OpenMP's threads fell asleep under FSDP2.** The same operator on the same 8 MiB took 715 µs under FSDP2 and 232 under DDP. Gloo's own threads copy
each all-gather's result with OpenMP teams of their own. Once GNU OpenMP has more threads than the process has processors, it stops spinning, and every
parallel loop must wake its threads. With five threads a small loop took 30 µs alone, 200 to 245 beside an idle second team, and 25 once that team was released.
So a callback releases it after each all-gather. The job itself makes few loops, and the checks make thousands.

**The check of a sum waited for a lock.** It read 5 GB in 0.79 s on 16 threads, more slowly than on two. Every 2 MiB each thread added 64 KiB
to totals that all shared. Each now keeps its own.

**A product's result is read once less,** by fingerprinting it before its checksum is taken, so that nothing needs to show that it was unchanged in between.
That does not apply to results that are rounded from float32 sums.

**A compiled graph's new buffer is zeroed inside the call that first writes it,** so it is neither scanned nor copied first, and a product's is not zeroed at all.

**The path of one call is shorter,** with fewer comprehensions and wrappers: a `mul` went from 61 to 52 µs in a tight loop, and from 116 to 88 inside a step.

**Where it ended.** DDP in eager mode pays 8.1% (6.5, 11.5 and 6.5), of which the faster update hides 3.5 points. FSDP2 was not timed again, so the
gains that are meant for it are unproved at this width. The limit of 5% is still missed, and so are both limits on Python time.

## The second pass: wrong guesses

- **That the unaudited update took 3.5 s,** which would have brought DDP near the limit. It takes 2.56.
- **That checking in the cache is nearly free.** A part of 8 MiB costs about 1 ms in Python and in starting loops, which is about what the passes over memory
  would. We halved the parts for a few minutes, until the account showed that this would double the larger cost.
- **That the slow sums were badly vectorised.** We rewrote their loop for AVX2 first, and they went from 0.59 to 0.79 s. It was the lock.
- **That the copies under FSDP2 were slow because of page faults.** Their rate, 8 GB/s, was that of page faults by coincidence.

## Not done

The savings are estimates, from bytes at 45 GB/s.

| | would save | why not |
|---|---|---|
| Not reading the state again after the update | 0.2 s | That read covers the time between steps, and finds damage while a replica can still repair it |
| Checking an input only after its last use | 0.2 s | Eager code does not say which use is the last, and a call's evidence needs its inputs as it found them |
| Fingerprinting a product's operands inside its checksum | 0.3 s | The checksum goes by tiles, and a fingerprint by blocks of 64 KiB |
| Checking a copy from its source's stored fingerprints, or in one pass | 0.3 to 0.6 s under FSDP2 | Its pieces seldom begin on a block. A fingerprint that could be shifted would remove most of FSDP2's passes, and is the next thing to try |
| A second, inlined path for small calls that write no argument | 4 ms a layer, eager only | The rules on naming would then be written twice |
| Leaving out the shadow of products under 2 MFLOP | 1 ms a layer | No real product is that small, so only the benchmark would gain |
| Giving the job's own buffers huge pages | seconds | The unaudited job could have them too |
