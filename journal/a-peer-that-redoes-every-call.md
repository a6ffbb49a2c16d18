# A peer that redoes every call

**Problem.** A real model got `clean` only by running everything again afterwards. A shadow on the same chip cannot
give it, since a chip can repeat its error. So another host has to redo the work while the job runs, and must not
faithfully reproduce a value that was damaged before it got there. `docs/clean.md` at 9d861bf has the result.

## Run the neighbour's step, or play its tape?

| | X: call the gradient function again, with the neighbour's batch | Y: play the neighbour's stream of calls |
|---|---|---|
| trusts | only the batch | the batch, and the script's operators and Python numbers |
| the update and the clipping | are outside that function, so they need Y anyway for shards | the same mechanism |
| FSDP2 | the second run gathers and scatters again, and lands on shards of another size | messages are values on the tape |
| the script | runs twice in every step, with its side effects | runs once |
| evidence for a dispute | needs a third run | the peer stops with the call's inputs in hand |

We built only Y, on this reasoning and without measuring X. It turned out to need nothing for any kind of parallelism:
the first run of DDP, FSDP2, HSDP, tensor and expert parallelism, eager and compiled, was `clean` and had the unaudited
bits. Its safety does not rest on the tape being complete. The peer's values are a function of the tape and of what was
sent by value, so only the values that are sent need an argument.

## Tensors that no call made

Masks, tables, DDP's bucket layout and a rewound buffer all reach a step from outside. Refusing them refuses every job,
and trusting them is a hole. The rule is that the peer's own job made the same bytes, which two hosts then vouch for.
It went wrong twice on paper. What a spoiled step leaves behind may be wrong on all ranks alike, so it vouches for
nothing. And a value that was right a step ago would let a stale one pass, so vouching expires.

## The exchange

Fixed-point sums would be exact in any order, but change the recipe, and a wrong one still names nobody. An all-to-all
and a local sum in a fixed order make the sum an ordinary call, and needed no new kind of hearing. They also free DDP's
bits from its buckets, so step 1 can be repaired. The price is that collectives no longer overlap with computing.

## Wrong guesses

- **"Between steps only writes to the state matter."** An independent review got three wrong `clean`s within minutes: a
  loss that rotted before the script set its rate by it, a recurrent state copied between steps and passed back as data,
  and a damaged random generator. Now every storage has an origin, calls that go on from the model's values are taped
  wherever they are made, and a draw must begin where another ended.
- **`tolist` is no operator.** A mixture of experts reads its group sizes that way, and they come back as constants, which
  the peer takes as given. The tensor is now held to the peer's copy after it is read.
- **A repair may run the wrong call and overwrite its output.** The state was right, but the campaign's history showed a
  fault in the ancestry of a clean checkpoint, and nobody outside could tell that it was harmless. The call is now skipped.
- **A wrong update of a shard must stop the job.** About a third of all calls are in the update. The peer already has the
  right state, and only what it computed alone needs a third chip.
- **The audit's own tallies were invisible to it.** They went through the ordered sum, and counted as the script's collectives.
- **A gap is always the script's.** A flip from outside hit the copy from which a buffer is rewound. The run was rightly not
  `clean`, but went on as `sampled`. A gap that only a second run has now fails that run.
- **A message in flight only makes the chips differ.** With an `irecv` still filling a tensor, the peer had the old bytes and
  the chip the new, under one work number, and a healthy chip was named. Such calls now name nobody, and other collectives are waited for.
- **The peer's own fingerprints of its inputs are a large part of its cost.** Sparing them (f79f218) cut hashing from 1.9 to
  1.6 s of processor time in three steps at width 1,024, and the peer's 4.0 s not at all, on a loaded machine. It was removed.

## Left

- The tape is played once for each half of a step, so a step's products are all held at once. Playing it in pieces needs
  back pressure that cannot deadlock against a collective.
- The cost is far over its limit; see [Making the peer cheaper](making-the-peer-cheap.md). `docs/int8.md` at 9d861bf has the cost.
