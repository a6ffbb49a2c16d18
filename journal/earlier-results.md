# Earlier and further results

[The results](../docs/results.md) give each figure once. This is the record as it stood before 0.4.0, with the comparisons to older commits and the finer figures.

## PyTorch

**The audit meets its limits for faults caught on one rank, and for the cost of the widest job. It misses most of those for smaller jobs.**

### Time added

A Llama with fused AdamW trains on two ranks. Audited and unaudited jobs take turns of 0.2 s on the same cores, which agents and the service share. A round is one step.
Samples and checkpoints are charged at their true rates. The replay log is on where the job's sizes turn it on, which here is for all but the second job and the last.

    bench/screen/table.sh main OLD_CHECKOUT      # about 10 minutes on 32 idle cores
    bench/screen/table.sh others OLD_CHECKOUT

These are three runs each at 2042623d, in % added, on Zen 3 in float32, with activation checkpointing (`pytorch-overhead-by-turns.jsonl`). The first job has 16 threads a rank, and ran without saves.
Only the second job's figures for dd73e34e include its samples, so the others are too low.

| job | dd73e34e | every check | with the budget | limit |
|---|---|---|---|---|
| Compiled FSDP2, one layer of width 4,096 | 14.4, 17.4, 16.3 | 4.9, 6.6, 5.8 | **4.0, 3.7, 2.7** | 5: met |
| Eager FSDP2, two layers of width 1,024 | 28.4, 31.9, 28.7 | 11.0, 14.6, 14.4 | **7.9, 8.4, 7.8** | 8: **missed** in one run |
| Eager FSDP2, a mixture of experts of width 1,280 | 11.3, 18.2, 16.1 | 5.2, 14.3, 10.5 | **4.9, 7.7, 2.6** | 8: met |
| Eager DDP, three layers of width 1,536 | 29.8, 32.9, 28.4 | 14.0, 12.1, 10.9 | **11.6, 12.1, 8.9** | 8: **missed** |
| One rank of 256, width 2,048, without samples |  | 7.4, 4.0, 9.4 | **1.4, 4.0, 9.4** | 8: **missed** in one run |
| Compiled FSDP2, width 1,152, not tuned to | 24.6, 30.9, 23.6 | 8.5, 15.8, 14.3 | **11.2, 13.7, 10.7** | 8: **missed** |

A run's first 1,000 steps have every check. The budget's column mixes the timed kinds of step in the shares that the job chose. The rank of 256 kept checksums in all steps, and the others in 63 to 80%.
That table's baseline has deterministic algorithms, as the audit asks. The next one's is the job as its user had it. Memory is the worst of the three runs.

| with the budget, in % added | over the unchanged job | with a start in every 200 steps | peak memory | in a sampled step |
|---|---|---|---|---|
| Width 4,096 | 0.0, -2.5, -1.2 | 0.7, -1.7, -0.4 | 2 | 10 |
| Width 1,024 | 3.6, 3.6, 3.7 | 4.9, 4.6, 4.7 | 17 | 22 |
| Experts | 4.6, 3.1, 1.2 | 5.5, 3.9, 2.0 | 10 | 17 |
| DDP | 8.0, 11.3, 11.2 | 9.2, 12.4, 12.3 | 10 | 28 |
| One rank of 256 | -0.7, 6.9, 5.5 | -0.7, 6.9, 5.5 | 5 |  |
| Width 1,152 | 7.5, 8.1, 7.8 | 8.5, 9.0, 8.7 | 16 | 23 |

The first job meets its limits for memory, 3% and 10%, the second only just. The small jobs keep spare copies of their state.

### The host's share

`make python-time` gives the Python time that the audit adds to an eager layer. It was 10 to 13 ms at 6bd7e27 on Zen 3, where the limit is 6 ms.
For a 70B Llama on H200s, `replayaudit estimate` **predicts** 11.4% with the budget, and 1.6 more for the replay log, from a quarter of that job. The limit of 5% is **missed.**
The device's waiting for the host is 5.5 points of that, by a busy host's clock.

### In a framework

`make framework-overhead` times each framework, and a plain loop on the same model: one layer of width 1,024 on 3 ranks, with steps of 2 to 5 s.
**So small a job pays far more than those above.** These are at 1a5b79b on the Xeon, without samples (`frameworks.jsonl`). No framework may cost two points more than its plain loop, and none does.

| framework | each round, in % | mean | its plain loop |
|---|---|---|---|
| `Trainer`, DDP in float32 | 31, 34, 32 | 32% | 54% |
| Lightning, DDP in float32 | 50, 52, 54 | 52% | 54% |
| DeepSpeed, ZeRO 2 in bfloat16 | 20, 20, 20 | 20% | 18% |
| TorchTitan, FSDP2 in bfloat16 | 16, 21, 19 | 19% | 20% |
| Megatron-Core, its DDP in bfloat16 | 20, 21, 18 | 20% | 27% |

With turns of a whole step, at 9c14e1e on Zen 3, `Trainer` gave 19%, Lightning 30% and their plain loop 37%.

### Saves

`python -m bench.saves` on 3 CPU ranks, from d2a94ab4 to e3e6e410, on an EPYC with four busy threads for each core (`saves.jsonl`). In seconds: the median and worst of six saves at 1 GB, and one save at 10 GB.

| | stall, 1 GB | until written or certified | stall, 10 GB | until written or certified |
|---|---|---|---|---|
| one copy in memory; the disk alone | 0.03 | 0.25; 1.03 | 0.36 | 8.7 |
| unaudited `async_save` | 0.10; 0.13 | 0.61; 0.88 | 0.93 | 9.4 |
| `Audit` | 0.11; 0.13 | 0.71; 1.25 | 1.24 | 8.5 |
| audited `async_save` | 0.33; 0.40 | 2.2; 2.7 | 1.91 | 10.7 |
| unaudited `save` | 0.58; 0.72 | 0.58; 0.71 | 10.2 | 10.2 |
| audited `save` | 1.18; 1.36 | 1.16; 1.34 | 10.4 | 10.4 |

The audit may add a tenth to the stall. `Audit` is a tenth to a third over `async_save`, so that is **missed,** as it is by a framework's saves but for the synchronous one at 10 GB.
An earlier round at 10 GB ran out of memory. There the disk took 2.4 s, `async_save` 4.1 and `Audit` 19.

### Faults caught

One fault strikes SmolLM2-135M, a trained model, in bfloat16. It counts if it changes the gradient, and is caught if that step raises an alarm or is sampled as an outlier.
A large one changes the gradient by over a quarter of its norm. The job has one rank. These are at 9c14e1e on the Xeon (`recall.jsonl`).

    make recall ARGS='--tokens 256'    # and with --no-recompute, --when repeated 'at rest', --old CHECKOUT or --detector sdcguard

| | faults | all | products | attention | other | large | time added to the gradient |
|---|---|---|---|---|---|---|---|
| **One-off faults, with activation checkpointing** | 2,143 | **81%** | **100%** | 69% | 56% | **94 of 94** | 16% |
| The limit | | 70% | 90% | | | 90% | |
| The same at a1a22138 on Zen 5, with every check | 334 | 82% | 100% | 70% | 62% | 18 of 18 | 35% |
| Without checkpointing | 533 | 53% | 100% | 3% | 6% | 20 of 22 | 20% |
| Faults that the chip repeats | 339 | 56% | 77% | 37% | 32% | 7 of 8 | |
| Flips at rest | 295 | 72% | 92% | 59% | 50% | 11 of 13 | |
| One-off faults: 9d861bf | 125 | 98% | 100% | 90% | 100% | 2 of 2 | 44% |
| One-off faults: sdcguard, in every step | 117 | 38% | 82% | 0% | 0% | 1 of 5 | 167% |
| One-off faults: a gradient's norm 6 deviations above its mean | 2,143 | 4% | 3% | 5% | 5% | 81 of 94 | not timed |

The last column is for this small model with 256 tokens, on a busy machine. It is only for comparing rows. 9d861bf caught more, and cost more.

**A large job will catch fewer large faults.** Of the 94, 30 were caught only as outliers, with the bar at 6 times a gradient's record. [That bar rises](outliers.md) with the number of ranks.
A bar of 96 would leave 93% caught, and alarms alone catch 68%. At 4,096 ranks the bar settles where 1 sound step in 800,000 of a rank's crosses it. Of 237 sound steps, 1 in 10 passed 2.7,
1 in 100 passed 8, and one reached 48 (`tails.jsonl`). So expect a bar in the hundreds or more. **The limit of 90% is not shown at that size, and may be missed.**

### The budget

`make odds` gives each drawn chip a real job at the budget's floor: three hosts, and a small transformer in one of seven set-ups. The chip errs in one product in each 5,000 of 20,000 steps,
and two thirds of the chips do so periodically. The quiet steps between errors are left out, and the others keep the draws that the library makes for them. These are at 1539f738 and 8f97295b on a busy EPYC (`odds.jsonl`).

| | result | stated |
|---|---|---|
| Chips named | **428 of 429.** The other crashed a job of experts | 99% |
| Errors caught before a first suspicion | 428 of 539, or 79.4% | 79% |
| Healthy chips named or suspected | 0 | |
| Chips whose unseen error reached the weights, and were cleared by looking back or had that step offered | 0 of 82 | |

By the library's clocks, shedding the hashes of gathers saves 0.5 points of a step, those of recomputed results 0.8 to 1.0, and all checksums 4.6 to 4.8. What is never shed costs 3.4 to 3.5.
That is `python bench/screen/shedding.py` at 0185456c on a busy EPYC, for one rank of 256 at width 1,024 in bfloat16 (`shedding.jsonl`). Whole steps gave 7.6 ± 2.2 and 7.9 ± 2.6 for all three together.

### Healthy jobs

`make healthy-jobs` draws 300 jobs and samples every other step. At 9c14e1e none accused a chip, stopped, changed its bits or raised a false alarm (`healthy-jobs.jsonl`). That meets the limit.

**False inquests at 4,096 ranks are an extrapolation.** The limit is 1 in 1,000 steps. None came in the 226 sound steps of the first row above, which is far too few to show it. An outlier is never an inquest by itself.
A product's alarm needs a rounding error beyond its bound. Of 4.9 million sound values the worst used 0.15 of that bound, and each tenfold rarity added 0.02 (`tails.jsonl`, at 515d36c).
If that goes on, the worst value in 1,000 steps of a 70B job uses under 0.4. On an H200, random products of up to 28,672 terms used 0.2 of the GPU's bound.

### Many ranks

`bench/scale/ranks.py` ran a tiny model once on 4,096 ranks with the log on. They shared 128 virtual machines of 8 cores and a slow network (`ranks-whole.jsonl`, commit 2396346a).
A quiet step took 2.7 s, against 1.5 s unaudited, and a checkpoint held training up for 1.6 s. A flipped bit got its verdict after 5.3 s, and one replayer cleared that chip's 22 steps in 107 s.
The restart took 23 s and its first step 24 s, which **miss** their limits of 5 s and three steps.
A run of 9 steps on 16,384 ranks, also on 128 machines, ended rightly too (`ranks-16384.jsonl`, commit b58503d0). Its restart took 88 s, and its look back at 6 steps 436 s. [The journal](the-whole-story-at-scale.md) says what the ranks waited for.

### Looking back

`bench/look_back.py clear --ranks 64 --steps 64 --parallel fsdp --layers 1 --width 32 --rows 128` trains a tiny Llama, on six cores of a busy machine (`look-back.jsonl`).
One replayer cleared a rank's steps and updates in 8.2 to 10.4 s of processor time, in three runs. One run of `verify` took 1,991 s, so that is at most 1/191 of it. Starting Python is left out of both. The target of 1/30 is for 2,000 steps, which were not run.

### On a GPU

`bench/gpu_check.py --only kernels jobs` ran on one H200 with PyTorch 2.11, which three ranks shared over gloo (`gpu-check.json`). Its first run found [false alarms](bugs/healthy-products-fail-their-checksums-on-a-gpu.md).
After that fix:

- The kernels' trials pass. Fingerprints read 3.7 TB/s. The products' times are too noisy to give the checks' cost.
- Small eager Llamas under DDP and FSDP2 keep their bits, are proved by a verifier, and name the rank whose product is wrong.
- Compiled ones keep their bits and are proved. A bug in the check itself ended them before their faults.
- The examples for DDP, FSDP2 and nanoGPT end on their unaudited weights with NCCL and one rank.

The audit's cost on a GPU was not measured. The code for CUDA has changed since that run, and today's has never run on one. `make gpu-check` tries it, and times one rank of a 70B job.

## The lowest bit of a Llama's product

`make lowest-bit` flips the lowest bit of one float32 value in one forward product of a Llama, under FSDP2 and activation checkpointing.
The injector draws one of its 15 products. These are 20 seeds at 1a5b79b, on 4 Xeon cores (`lowest-bit.jsonl`).

| product struck | seeds | named at that step | ended on the fault-free state |
|---|---|---|---|
| one that is recomputed | 18 | 18 | 18 |
| the head, which is not | 2 | 0 | 2 |
| a layer's last, which is not | 0 | | |

Both faults in the head were seen only by luck, in a step that this job samples as an outlier even without a fault. In another step, expect them to be applied unseen.

## The stand-in

The stand-in is a small network that trains in exact integer arithmetic. **It is not a real model.**
Unless a row says otherwise, it ran on virtual machines of 8 AMD EPYC cores, whose hosts had other tenants.

### Training time added

This is wall time over that of the same job unaudited, less one. The two jobs [take turns](taking-turns.md) on the same cores, and the agents and
three service nodes run in the audited job's turns. One round is good to about one point. A ± is a 95% interval over rounds.
A sample too rare to fall in a run is charged at its true rate. The limit is 5%. **Width 2,048 is on that limit, and smaller ones are over it. The goal of 2% is not met.**

    make bench
    make bench ARGS='--width 2048'    # or 1024

| width | commit | machine | each round, in % | mean | file |
|---|---|---|---|---|---|
| 4,096 | **9c14e1e** | Zen 5 | 4.5, 4.4, 3.6, 3.6, 3.4, 2.1 | **3.6% ± 0.9** | `headline.jsonl` |
| 4,096 | 9d861bf, in turn with it | Zen 5 | 6.4, 5.2, 3.5, 5.0, 5.2, 3.5 | 4.8% ± 1.2 | `headline.jsonl` |
| 4,096 | a29a694 | Zen 5 | 1.7, 3.8, 4.0, 3.6, 2.3, 2.9 | 3.1% ± 1.0 | `headline-a29a694-and-9d861bf.jsonl` |
| 4,096 | 9d861bf, in turn with it | Zen 5 | 4.2, 4.5, 4.4, 4.9, 4.3, 4.8 | 4.5% ± 0.3 | `headline-a29a694-and-9d861bf.jsonl` |
| 4,096 | just before a29a694 | Zen 5 | 3.7, 4.0, 3.8 | 3.8% ± 0.4 | `headline-a29a694-and-9d861bf.jsonl` |
| 4,096 | 214685d | Zen 3, without AVX-512 | 4.1, 3.4, 3.5 | 3.7% ± 0.9 | `headline-avx2.jsonl` |
| 2,048 | 529a68d | EPYC | 3.9, 5.3, 5.3 | 4.8% ± 2.0 | `sweep-shipped.jsonl` |
| 1,024 | d7960cc | EPYC | 7.4, 5.9, 6.0 | 6.4% ± 2.1 | `sweep-shipped.jsonl` |

Each round of the first two rows had a machine of its own. In the first the audit also adds 5.3% to the workers' memory. [The journal](an-idle-service-and-a-rarer-sample.md#why-not-2) says where the time goes.

`sweep-baseline.jsonl` has what sampled and full replay cost at 10b36dc, without the exact checks.

**Small steps cost much more.** These are 24 workers on one machine of 32 EPYC cores, with the service beside them.

    make bench ARGS='--scenario scenarios/overhead-small.toml --cores 32 --rounds 1 --width 512 --steps 250'
    make bench ARGS='--scenario scenarios/overhead-small.toml --cores 32 --rounds 1 --steps 2000'

| width | commit | each round, in % | mean | file |
|---|---|---|---|---|
| 512 | **9c14e1e** | 19, 27, 23, 27, 23, 16 | **22%** | `small-steps.jsonl` |
| 512 | 9d861bf, in turn with it | 20, 21, 23, 26, 23, 24 | 23% | `small-steps.jsonl` |
| 512 | a29a694 | 18, 31, 29, 23, 19, 22 | 24% | `small-steps.jsonl` |
| 512 | 9d861bf, in turn with it | 26, 29, 24, 26, 24, 28 | 26% | `small-steps.jsonl` |
| 32 | 8244dbc | 76, 70, 81 | 75% | `small-steps.jsonl` |

### On separate machines

One worker of width 4,096 and its agent ran on each virtual machine of one EPYC core. They shared no storage, so the checkpoint was not read back. On each:

    python bench/overhead.py --steps 16 --rounds 1 --hosts 16 --slot I --coordinator h0:7400 --service n0:7300 --folder /tmp/m --save I.jsonl

| machines | commit | steps | time added in each round, in % | file |
|---|---|---|---|---|
| 4 | 529a68d | 16 | 3.0, 3.0 | `machines.jsonl` |
| 16 | 529a68d | 16 | 5.2, 3.3, 3.7 | `machines.jsonl` |
| 64 | 9d6b864 | 40 | 3.1 | `machines.jsonl` |
| 64 | 529a68d | 13 or 14, cut short | 5.6, 7.8, 6.5 | `cut-short.jsonl` |

### Finding a rare fault

Four hosts train the tiny model for 20,000 steps. One chip flips the lowest bit of one value every 5,000 steps. No healthy chip was named.

    make detection ARGS='--experiments shipped/weight_grad shipped/activation --first-seed 101 --seeds 6'
    make detection ARGS='--experiments replay-0.05/activation --seeds 100'

| audit | commit | named | at its first fault | file |
|---|---|---|---|---|
| The exact self-check | 214685d | 12 of 12 | 12 | `detection-in-turn-214685d.jsonl` |
| Only replays of 5% of the steps | 10b36dc | 22 of 100 | 7 | `detection.jsonl` |

### From a corrupted step to its verdict

A wait ends when a client, which asks every 20 ms, reads the verdict. The limit is two steps and a second, and 10 s more if a node dies at that moment (the goal is 3 s more).
Every wait in this table met it. The two commits ran in turn on three machines.

    make detection ARGS='--experiments waits --first-seed 101 --seeds 6'
    make detection ARGS='--experiments waits-wide --first-seed 101 --seeds 4'
    replayaudit drill scenarios/chaos/leader-deaths.toml --out out/deaths    # three times

| step | commit | machine | verdicts | median | slowest | file |
|---|---|---|---|---|---|---|
| 10 ms | **9c14e1e** | Zen 5 | 52 | 70 ms | 121 ms | `waits.jsonl` |
| 10 ms | 9d861bf | Zen 5 | 52 | 70 ms | 143 ms | `waits.jsonl` |
| 5.1 to 6.4 s | **9c14e1e** | Zen 5 | 9 | 4.6 s | 11.9 s | `waits.jsonl` |
| 5.7 to 6.6 s | 9d861bf | Zen 5 | 9 | 5.4 s | 11.5 s | `waits.jsonl` |
| 50 ms, and the leader dies | **9c14e1e** | Zen 5 | 18 | 1.0 s | 1.5 s | `waits.jsonl` |
| 50 ms, and the leader dies | 9d861bf | Zen 5 | 18 | 0.8 s | 1.4 s | `waits.jsonl` |
| 10 ms | 10b36dc | 32 EPYC cores | 27 | 24 ms | 48 ms | `waits-release-0.2.jsonl` |

In the wide job, seed 101 strikes only the audit's own evidence, and so names nobody. The oldest commit is quicker because it did not write a rescue checkpoint first.

### Attacks on the promises

These all passed at 9c14e1e on Zen 5, with their default sizes and seeds. `attacks.jsonl` has what each printed.

| command | what it did | result |
|---|---|---|
| `make campaign`, split over five machines | 17,337 injections, and a million fault-free worker-steps | Every chip that had to be named was. No healthy chip named, no wrong grade, no false alarm |
| `make sweep` | 1,088,315 changes to a buffer | All 541,805 that were read were caught |
| `make bitflips` | 20,131 flips from another process | No healthy chip named. All 37,941 `clean` checkpoints were right |
| `make chaos`, six drills at once | 2,151 faults on 3 and 5 nodes | No promise broke. After a heal, `clean` moved within 15.3 s (the limit is 20). The slowest verdict took 9.5 s |

## The service after many restarts

`make limits` gave these, with three nodes and their synthetic PyTorch hosts on one EPYC virtual machine. `limits.jsonl` has each run, its commit and its cores.
Each start replaces a host and saves a checkpoint, and one in 12 accuses a chip. The service's judge writes most of that history in the test's own process, and the nodes are restored from it.

| chips | starts | the ledger | a node rejoins, in four runs | its limit | the nodes' CPU for a start |
|---|---|---|---|---|---|
| 4,096 | 3,000 | 27 MiB | 0.8 to 1.4 s | 2 s | 50 ms |
| 4,096 | 30,000 | 248 MiB | 7.1 to 8.2 s | 20 s | 106 ms |
| 131,072 | 3,000 | 38 MiB | 1.8 to 2.1 s | 5 s | 107 ms |
| 131,072 | 30,000 | 442 MiB | **22 and 24 s**, in two | 20 s | 213 ms |

A client that waits for every 64 reports to settle made the third 87 MiB (`ledger-growth.jsonl`).

When fifty runs of 328 hosts saved during an outage of 12 s, their spools drained 7.6 to 10.5 s after it, in three runs. The slowest verdicts took 0.9 to 2.9 s.
When a million chips saved and the leader was paused, the slowest verdicts took 1.3, 2.1 and 1.4 s. Those runs had three different back-offs, and the last is today's. Only the second was left to drain, which took 112 s.

## Recovery

`make recovery-campaign` gives a small Llama on three CPU ranks a flipped bit in a drawn operator, and later wrong products, with one to three spares. All 231 cases ended on the fault-free weights with no person's help.
In those that the table leaves over, the first error was seen at once, or never struck. [The cases](../bench/results/recovery.jsonl) have unseen errors in 32 operators.
Most ran before the last fixes. In 7 a sound export kept its mark; the 4 that were run again since pass. In 2, `status` still exited with 1 after the repair.

| job | cases | an unseen error, default settings | an unseen error, log forced on | a log and no earlier error: no step redone |
|---|---|---|---|---|
| A plain loop, FSDP2 | 74 | 53 | 7 | 7 |
| `Trainer`, DDP | 83 | 57 | 7 | 8 |
| TorchTitan | 74 | 59 | 1 | 4 |

With a log, it took 13.5 to 19.3 s from the verdict to the next step, which is 2.6 to 4.9 s more than an unaudited restart that loads no checkpoint.
That is `bench/recovery/restart.py`, in three rounds of the loop, on 32 cores at a load of about 135.
