# An independent review of `clean` with a peer, and of the adapters

The reviewer wrote none of the code, and did not use our injector.

## The promises, and how each was attacked

`review/strikes.py` damages one rank from another process, through `/proc/PID/mem`: a bit, or 64 bytes of zeros or noise. It
draws the moment, and a live weight, moment, gradient, buffer, activation, spare copy or tensor of the peer's mirror. Three nodes are
killed and paused meanwhile, and readers record each node's answers. The models are tiny, and everything ran on one machine's CPUs.

| promise | check of the record |
|---|---|
| No healthy chip is named | every verdict in every answer is against the struck host |
| A `clean` checkpoint is right | each one that any answer called `clean` has the fault-free run's tensors, with each rank's buffers and random state |
| `clean` is never withdrawn, and verdicts are never lost | a later answer that is not stale has all that an earlier one had |
| A faulty chip is named | each strike is counted as named, harmless, or stopped with no verdict |
| A restart or a repair goes on bit for bit | the job ends at its best grade, on the fault-free state. For a framework only the end is compared |
| What no peer redoes prevents `clean`; a script's own writes name nobody | `torch_cases/peers.py` and `late_loans.py` |

## What it found

| finding | case | now |
|---|---|---|
| **Wrong `clean`:** a BatchNorm buffer changed just after the gradient. Its chip was named, and the repair from replicas kept the damage | `BufferRotsBeforeAnUpdateThatIsRepaired`; first seen in 1 of 100 strikes | fixed |
| **Wrong `clean`:** an evaluation steered the rate, beside a scheduler, through one, or in a tensor | `EvaluationSteers...` | fixed |
| **Wrong `clean`:** a step's result came back as data, through NumPy or DLPack | `MemoryGoesByWayOf...` | fixed |
| **Healthy chip named:** a NumPy view that was taken after `torch.save`, and before the audit | `ArrayTakenAfter...` | fixed |
| **Healthy chip named:** the script reads a buffer before its `irecv` has arrived. An old case, which failed 9 times in 9 | `ReadBeforeItHasArrived` | fixed in 2e80505 |
| Under DeepSpeed, an alarm before the first checkpoint blocked the restart | seed 219 | fixed |
| If a framework's first checkpoint is struck as it is written, it is tainted, and the restart stops until it is told to start again | seed 221 | open |
| A finished `Trainer` job, started again, took one more step. The commands did not find a run by its output folder | by hand | fixed; not checked again |
| After an update is repaired under DDP with BatchNorm, the run is only `sampled` | seed 434 | open |
| A damaged count of Adam's steps can crash Python before the tally, and nobody is named | 2 of 80 jobs with repeated strikes | open |
| Fingerprints that go wrong alike from step 3 on named nobody in 6 runs of 9 | `review/wrong_prints.py` | open |

A newcomer's `Trainer` script, with two bytes of a weight overwritten by `dd`, had its chip named at the first try.

## The last pass

At f92b1ef, after the fixes but for the last. A seed fixes the draws but not the timing, so a strike may not repeat.

| command | result |
|---|---|
| `review/strikes.py 401-480` | 80 strikes: 47 named, 33 harmless. 494 `clean` checkpoints, all right. 27 node faults, 17,981 answers |
| `AGAIN=0.9 review/strikes.py 301-340` | 211 strikes in 40 jobs: 36 named, 4 harmless. 269 `clean` checkpoints, all right |
| `SCRIPTS="trainer.py,lightning_fit.py,deepspeed_zero.py 2,deepspeed_zero.py 3" review/strikes.py 213-224` | 12 strikes: 6 named, 5 harmless, 1 with only a suspect. It **fails** for seed 221, above |
| `review/torch_jobs.py` | 210 of 211; the other was `ReadBeforeItHasArrived`. All 211 pass at 2e80505 |
| `review/llamas.py 20001 20007 20017` | 3 of 3 |

No strike got a healthy chip named, and no verdict was lost. Compiled jobs, TorchTitan and Megatron-Core were not struck.

## The tests that others changed

| test | against the old one |
|---|---|
| `test_a_wrong_print_that_repeats_counts_as_a_wrong_value` | **Looser** than the expected failures that it replaced: it allows a refusal, and asks for no grade. It cannot be tightened, since the run's key decides which job is refused |
| `review/product_scales.py` | **Looser.** The old rule fails for 107 of 288 products, where no checksum can judge and the fault is in every run. Its newer check was wrong, as it spoilt a run whose result is thrown away. It now spoils each run in turn, and passes 1,206 of 1,206. Nobody else has checked that change |
| `review/lowest_bits.py` | As strict: a stop is allowed only with the right chip named. 12 of 12 |
| `VerifierIsFaulty` | Another fault, with the same demands. The old one passes too, and is back as `VerifierErrsOnlyInTheFirstRunOfACall` |
| `test_one_host_stops_on_an_error_and_names_nobody` | One host may now earn `screened`, on purpose. It demands the exact grades, and none after the fault |
| Those that now give `--accept clean`; the wait for stock etcd's address | As strict |

## Wrong guesses

- The reviewer expected the mirror to be the weak place. It held. Every wrong `clean` came from a value that the peer takes as given.
- The reviewer tightened the test of wrong fingerprints after three runs that went alike, and had to undo that.
- The first comparison called all checkpoints wrong, because Python seeds `random` anew in each forked process.
