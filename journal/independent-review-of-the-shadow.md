# An independent review of the shadow engine

The reviewer wrote none of the engine, fixed none of it, and had 50 minutes, beginning at b18b998.
Nothing ran on a GPU.

## The promises, and how each was tried

| promise | from | tried with |
|---|---|---|
| No script gets a healthy chip named | promise 1; `replay/disputes.py` | `torch_cases/{pointers,switches,overlaps}.py`, `operators.py`, `odd_scripts.py` |
| The checkpoint on offer is from before any error that the checks can see, at rest too | promise 2; `check/memory.py` | `torch_cases/{blind_spots,rot}.py`: resume from it, and compare with an unaudited job |
| `clean` holds no error | promise 2; `peer/tape.py` | `torch_cases/peers.py`, and the other cases with `PEER=1` |
| A faulty chip is named, and never those downstream | promise 3 | `rot.py`, `llamas.py` from seed 20000, `llama-scenarios/` |
| Verdicts outlast failing nodes | promise 4 | the same drills, with 3 nodes that fail and 8 readers, judged by `check.py` |
| `verify` withdraws what it finds spoilt | `replay/verify.py` | `faulty_chips.py`, `blind_spots.py`, `lowest_bits.py` |
| Nothing is skipped in silence | `check/levels.py` | work in NumPy, on another thread, in a C++ wrapper |
| The job keeps its bits, or is refused; it never crashes | `preflight.py` | every operator and module in PyTorch's own test suite |

## The first engine's cases

Of the 139 in `review/torch_jobs.py`, 128 passed unchanged, and none named a healthy chip.

- **Three were real regressions.** `WrongNormSpreads` and `RepairOfAdaptedRate` left a wrong state on
  offer, and an LSTM raised a false alarm. All are fixed.
- **Eight leaned on the first engine.** Three looked for a `.tape` file, and one for a wording. Three
  spoilt a verifier's first sum, which is now a trial that is thrown away, so they spoil the second. One
  expected an unresolved case where the chip is now named, and now demands that.

## What new attacks found

| what went wrong | cases | now |
|---|---|---|
| Healthy chip named: a write through a pointer from before the audit, from inside a custom operator, or from a thread during a call | `pointers.py` | fixed |
| Healthy chip named: threads, the compiler's flags or the default type changed for a while | `switches.py` | fixed |
| Healthy chip named: a collective or a thread fills one half of a buffer while a call writes the other | `SumOverlapsTheUpdate`, `ThreadFillsTheOtherHalf` | fixed |
| Wrong `screened`: buffers, pending gradients and `extra` were saved without a check; the batch had no seal until it was read | `...Rots...` in `blind_spots.py` | fixed |
| Wrong `screened`: integer sums and maxima had no check; calls were left to a vote that never took place | `MaximumTakenWrongly`, `SplitInEverySecondUpdate` | fixed |
| Spoilt and still offered after `verify`: activation checkpointing overwrote the wrong result in the trail | `HiddenFlipInWorkThatIsDoneTwice` | fixed; it is now an alarm |
| `screened` with no call checked | `BackwardOnAnotherThread`, `Unwatched` | fixed |
| Crashes: double backward, `cpp_wrapper`, lazy modules | `odd_scripts.py`, `overlaps.py` | fixed |
| A witness alone replays a custom operator that holds a collective, and the job hangs or dies | `CollectiveInsideACustomOperator` | fixed after the review |
| `verify` proves a step whose sum was wrong, if the update rounded that away. The state is right, but the first engine stopped | `lowest_bits.py`, 4 of 12 | fixed after the review |
| Wrong `clean`: a value that is computed between steps and then read or passed in; the random state | `peers.py` | fixed |
| A job with a peer and buffers of its own cannot resume | `PEER=1 BufferRotsBeforeARescue` | fixed |
| Memory that fails by more than one bit of an element names nobody | `LineOfA...IsZeroed`, seeds 20001, 20007 and 20017 | [fixed after the review](one-call-at-a-time.md#a-change-at-rest-the-chip-or-the-script) |
| After a repair with the witnesses' result, the history shows a fault in the last attempt | seed 20002 | fixed: the call is skipped |
| Only one of two dissenters was named, if a witness died | `hsdp-host-spoils-shards` | fixed |
| Fingerprints that are wrong anew each time withhold sound checkpoints | `sampled-update-and-misprints` | open; it costs steps only |
| A send in the gradient with its receive in the update stops the job; a receive from any rank fails on one rank alone | `overlaps.py` | open; nobody is named |
| A call whose `out=` is resized cannot be replayed | `odd_scripts.py` | open; witnesses abstain |

## The last runs

| command | passed |
|---|---|
| `review/torch_jobs.py`, at 139cc57 | 185 of 195, with all of the first 139. The three in `peers.py` pass at 5db7826 |
| `PEER=1`, on 69 of those | 65. Two could not resume, one is `PointerSetsAFlag`, and PyTorch's pipeline schedule is refused for using NumPy |
| `rot.py`, 85 flips in 9 set-ups | no healthy chip named, and no wrong state |
| `review/run.py review/llama-scenarios/*.toml` | 11 of 13, and one of the other two after its fix |
| `review/llamas.py 20000-20021` | 18 of 22, and 20002 after its fix |
| `review/odd_scripts.py`; `review/product_edges.py` | 32 of 34; 654 of 654 |

Only the first row was run in full after the fixes. `product_scales.py` has not been run to its end in its
present form, and tensor subclasses with a dispatch of their own were tried only as DTensors and jagged tensors.

## The tests that changed with the engine

| test | against the old one |
|---|---|
| `test_screen.py`, deleted | **Looser.** Only products had a successor. Its other ideas are now in `test_torch_checker.py`; its test of activation checkpointing would have found the bug above |
| A defect that repeats from step 1 | **Looser.** It was named, and now the job is refused with a pointer to the chip. Nothing tells it from another kernel |
| A fingerprint that is wrong alike each time, three expected failures | **Looser, of need.** The old injector spared the second look. Now it counts as a wrong value: the job is refused in step 1, or that chip alone is named and the job ends on the right state, but its grade may be `tainted`. The fourth passes as it was |
| A wrong fingerprint of a right state | **Looser.** One in three is wrong, not one in two, and the job is told to `continue` |
| A fault that comes back is repaired | Was looser: it ends one attempt earlier, which hid a fault in the last attempt. As strict now that the call is skipped |
| A chip that errs anew in every redo | Stricter. Giving up after five repairs lost its test; `ErrsElsewhereInEveryRun` has it |
| `screen_scales.py`, now `product_scales.py` | **Looser** for about a third of its products, with constant or extreme operands. No checksum can judge those, so they are run again, which sees a one-off but not a fault that repeats |
| Faults for `verify` now repeat; refusals that are not needed; wordings | As strict |

## Wrong guesses

- The reviewer proposed that a broken seal should name a chip only if single bits flipped. That closed
  four ways to name a healthy chip, but not a fifth, and it let real failures of memory go unnamed.
- Two fixes each opened a new way to name a healthy chip: fingerprinting outputs by the block, and the
  alarm on two results for one call. Any change to what makes two calls "the same work" needs these cases run again.
- PyTorch's own operators were expected to be the weak spot, by undeclared writes and unwritten
  memory. Of 828 operators and modules, only an LSTM, `sgn` and six lazy modules failed.
