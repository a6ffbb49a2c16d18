# Figures before release 0.4

This is the full record as it stood at 0.4.0.dev3, with the comparisons between commits that the manual no longer has. "This version" means a development build of 0.4.0, and 9c14e1e gave release 0.3.0's figures.
[The results](../docs/results.md) have the current ones. The files are in [`bench/results`](../bench/results); `make bench ARGS='--load FILE'` and `make detection ARGS='--load FILE'` print a file's summary again.

## PyTorch

**The audit meets its limits for faults caught on one rank, and misses most of those for cost.**

### Time added

A Llama with fused AdamW trains on two ranks under FSDP2, in turns of 0.2 s with the unaudited job. Agents and the service share its cores.
Samples are charged at their true rate, and so is what a checkpoint costs beyond PyTorch's `async_save`. A round is one step.
Both jobs use deterministic algorithms, with `fill_uninitialized_memory` off, so only the row with `--unchanged` counts [what those cost](../docs/limits.md).

These ran in float32 on a Zen 3 of 32 cores, which has no bfloat16 (`pytorch-overhead.jsonl`, with all commands). The first job had it to itself. The other four ran side by side, **only once each.**

    make pytorch-overhead ARGS='--dtype float32 --warm 1 --threads 16 --rounds 2'

| job, with activation checkpointing | each run, in % | its rounds, in % | 25607662, by turns and without samples | limit |
|---|---|---|---|---|
| Compiled, one layer of width 4,096, 4,096 tokens a rank | **8.8, 6.1, 8.6** | 6.1 to 10.4 | 16.8, 13.5, 16.1 | 5%: **missed** |
| Eager, two layers of width 1,024, 1,024 tokens | **15.1** | 6 to 28 | | 8%: **missed** |
| Eager, a mixture of experts of width 1,280, which nobody tuned to | **11.3** | 7 to 16 | 17.0 | 8%: **missed** |
| Eager under DDP, three layers of width 1,536, 1,024 tokens | **14.8** | 11 to 18 | 30.0 | 8%: **missed** |
| The same with `--unchanged`: against a job without deterministic algorithms | **19.3** | 14 to 24 | | |

| peak memory added, in %; the limit is 5 | sound step | sampled step | while both jobs save | 25607662's sound step |
|---|---|---|---|---|
| Width 4,096 | 0.1, 0.6, 0.1 | **9.0, 9.3, 9.3** | **17, 18, 19** | 29, 30, 29 |
| Width 1,024 | **15** | **22** | **22** | |
| The mixture of experts | **15** | **20** | **31** | 22 |
| DDP | 3 | **19** | **9** | 7 |

Sound and sampled steps came before the first background save. From then on, `Audit` keeps a copy of what it saves in the host's memory, which on CPUs is the job's own.

A later run of the first job, with `--account`, added **9.1%** (9.0 and 9.3 in its rounds), and **26%** of memory while both jobs saved. A sound step of 16.1 s grew by 1.25 s.
The update's two runs and fingerprints took 0.50 s, other fingerprints 0.17, products' checksums 0.11 and the checks of sums 0.04. The rest cannot be told from the job's own products and waiting.
These runs had slices of 2^19 elements. `slice-lengths.jsonl` [compares other lengths](the-last-passes-and-a-samples-memory.md).

**The first job has not been timed on an idle machine in bfloat16, or with one thread a rank,** which are the command's defaults. One such run on an overloaded machine, before the last changes, gave 13%, with rounds of 9 to 23%.
Without checkpointing, 0.4.0.dev2 added 7.0, 8.0 and 7.6% on 24 cores, where the limit is 8%.

### The host's share

These are three runs on a Zen 3, while other benchmarks had its other cores (`host.jsonl`). [The journal](planning-each-call-site.md) says what lies between them and the limits.

| what | each run | 25607662, by turns | limit |
|---|---|---|---|
| Python added to an eager layer, by `make python-time`: medians | **12.1, 11.6, 11.3 ms;** the means are 12.8, 13.7, 12.2 | 17.3, 18.4, 16.8 ms | 6 ms: **missed** |
| A 70B Llama on H200s, as `replayaudit estimate` **predicts** it | 15.5, 15.1, 13.8%, of which 9.2 are the device's work | | 8%: **missed** |
| The same at `light` | 13.2, 14.1, 12.1%, of which 7.5 | | 5%: **missed** |
| The same with `--layers 32 --width 4096 --ranks 512` | 33, 25, 25%, of which 12.1 | | |

The rest of a prediction is samples, and the device waiting for this host.

### In a framework

`make framework-overhead` times each framework, and a plain loop on the same model: one layer of width 1,024 on 3 ranks, with steps of 2 to 5 s.
**So small a job pays far more than those above.** No timed step has a sample (`frameworks.jsonl`). The limit is a third of what each cost at 1a5b79b, on the Xeon.

| framework | three runs on that Zen 3, in % | 25607662, by turns | at 1a5b79b | its plain loop then | limit |
|---|---|---|---|---|---|
| `Trainer`, DDP in float32 | **13.1, 11.7, 10.9** | 19.5, 25.2, 20.9 | 32% | 54% | 11%: **missed** |
| Lightning, DDP in float32 | **14.7, 18.2, 16.5** | 26.3, 33.7, 37.5 | 52% | 54% | 17%: **missed** in one run |
| DeepSpeed, ZeRO 2 in bfloat16 | | | 20% | 18% | 7%: not shown |
| TorchTitan, FSDP2 in bfloat16 | | | 19% | 20% | 6%: not shown |
| Megatron-Core, its DDP in bfloat16 | | | 20% | 27% | 7%: not shown |

That processor has no bfloat16. Expect the last three to miss their limits, since in profiles their products' checksums alone took 3 to 6% of a step.

### Faults caught

One fault strikes SmolLM2-135M, a trained model, in bfloat16. It counts if it changes the gradient, and is caught if that step raises an alarm or is sampled as an outlier.
A large one changes the gradient by over a quarter of its norm. The job has one rank. These are at 9c14e1e on the Xeon (`recall.jsonl`).

    make recall ARGS='--tokens 256'    # and with --no-recompute, --when repeated 'at rest', --old CHECKOUT or --detector sdcguard

| | faults | all | products | attention | other | large | time added to the gradient |
|---|---|---|---|---|---|---|---|
| **One-off faults, with activation checkpointing** | 2,143 | **81%** | **100%** | 69% | 56% | **94 of 94** | 16% |
| The limit | | 70% | 90% | | | 90% | |
| The same in this version, on an overloaded Zen 4; 13 more trials crashed or timed out | 384 | 83% | 100% | 64% | 65% | 25 of 25 | 34% |
| The same at 515d36c on Zen 5 | 2,231 | 81% | 100% | 69% | 56% | 81 of 81 | 29% |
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

### Healthy jobs

`make healthy-jobs` draws 300 jobs and samples every other step. At 9c14e1e none accused a chip, stopped, changed its bits or raised a false alarm (`healthy-jobs.jsonl`). That meets the limit.

**False inquests at 4,096 ranks are an extrapolation.** The limit is 1 in 1,000 steps. None came in the 226 sound steps of the first row above, which is far too few to show it. An outlier is never an inquest by itself.
A product's alarm needs a rounding error beyond its bound. Of 4.9 million sound values the worst used 0.15 of that bound, and each tenfold rarity added 0.02 (`tails.jsonl`, at 515d36c).
If that goes on, the worst value in 1,000 steps of a 70B job uses under 0.4. On an H200, random products of up to 28,672 terms used 0.2 of the GPU's bound.

### Looking back

A Llama of two layers under FSDP2 in bfloat16, three runs each by turns, in `look-back.jsonl`. The EPYC had three to six times as much work as cores, so these times are rough.

| `bench/look_back.py log --ranks 2 --width 256 --rows 128` | log off | log on |
|---|---|---|
| A rank's processor time for a step | 392 to 479 ms | 404 to 425 ms |
| Its bytes for a step | 0 | 355 kB, or 3 bits a weight |
| Its peak memory | 649 to 656 MiB | 654 to 658 MiB |

The log's time is lost in that noise. By itself, one core packs 285 to 290 MB of bfloat16 weights a second, which is 7 ms for this rank's share.

| `bench/look_back.py clear --ranks 8 --steps 256` | time | processor time |
|---|---|---|
| The job itself, once | 452 s | 882 s |
| One replayer clears one rank | 40 to 60 s | 36 to 41 s |
| Eight do | 7.6 to 15 s | 47 to 56 s |

On that short log and busy machine, eight were 3.1 to 5.3 times as fast as one, where the aim is 6.
On a long log in float32 they were **6.3, 6.1 and 6.8 times as fast.** That job had 16 Zen 3 cores to itself and its log in memory, while saves were timed on the other 16.

| `bench/look_back.py clear --ranks 4 --steps 2000 --parallel ddp --rows 128`, without its `verify` | time | processor time |
|---|---|---|
| The job itself, once | 244 s | 831 s |
| One replayer clears one rank | 68.3, 72.4, 68.2 s | 67 to 71 s |
| Eight do | 10.9, 11.9, 10.1 s | 69 to 76 s |

| `bench/look_back.py clear --ranks 64 --steps 64 --parallel ddp --layers 1 --width 32 --rows 128` | processor time |
|---|---|
| The job itself, once | 719 s |
| `verify`, once | 1,563 s |
| One replayer clears one rank | 2.8 to 3.3 s |

That is at most 1/470 of `verify`'s, where the aim is 1/30. So small a job spends most of its time in collectives, which a replayer skips. 2,000 steps have not been run on 64 ranks.

| `python -m tests.torch.supervised_llama --time-restarts ddp`, on 12 idle cores | to the end of the first step |
|---|---|
| From the verdict, under `supervise` | 10.1 to 10.5 s |
| From an unaudited job's failure, with no checkpoint to load | 9.9 to 10.5 s |
| From an unaudited job's launch | 7.7 to 8.0 s |

All 50 drawn faults of `make look-back-campaign` ended on the fault-free weights. Steps were redone only in the 15 runs where a look back found an earlier error.

### Many ranks

`bench/scale/ranks.py` ran a tiny job on **4,096 ranks in 512 hosts**, with a real service and agents (runs 2 and 3 of `ranks.jsonl`). The ranks were forked on virtual machines of 8 EPYC cores, and shared MooseFS.
Their network is slow, and speeds vary by up to a factor of 2 between machines. Both runs named the faulty chip, went on with a spare, and ended on the unaudited job's weights.
On 128 machines the rescue checkpoint [failed and was tainted](4096-ranks.md#the-save-that-failed), which cost two steps.

| | 128 machines | 32 machines | limit |
|---|---|---|---|
| An unaudited step, nearly all of it communication | 1.7 s | 2.5 s | |
| A sound audited step | 2.4 s | 3.5 s | |
| A tally alone | 36 ms | 53 ms | |
| A start, with checkpoint 0 | 27 s | 36 s | 15 s: **missed** |
| A restart | 17 to 19 s | 22 to 25 s | 15 s: **missed** |
| The first step after either | 18 to 23 s | 17 to 29 s | |
| From the fault until a client reads the verdict | 3.3 s | 3.3 s | five steps and a second |
| The most sockets of any rank at once | 34 | 33 | 40 |
| From an inner rank's death until the last rank knows: audited, unaudited | 1.9, 1.5 s | 1.8, 1.3 s | |
| Received in a start by the median rank, and the busiest | 64, 727 kB | 63, 727 kB | |

One rank's host time for a step of two layers is 130 ms in a fake group of 8, and 122 ms in one of 131,072, where the limit is 10% more. Those are medians of 20 turns on a busy EPYC (`bench/scale/host_time.py`, `host-time.jsonl`).

### Saves

Three ranks save on 16 Zen 3 cores, while a look back ran on the other 16 (`saves-1-and-10gb.jsonl`). **Each figure is a single save.**

    python -m bench.saves --saves 1 --every 4
    python -m bench.saves --saves 1 --every 3 --gb 10

| in seconds | stall at 1 GB | until written or certified | stall at 10 GB | until written or certified |
|---|---|---|---|---|
| The disk alone | | 0.39, 0.27 | | 3.8 |
| Unaudited `async_save` | 0.070, 0.080 | 0.60, 0.46 | 0.68 | 25.9 |
| Audited `async_save` | 0.140, 0.098 | 1.31, 0.91 | 0.99 | 12.5 |
| `Audit` | 0.123 | 1.26 | 0.74 | 25.3 |

The aim is to add at most a tenth to the stall. Only `Audit` at 10 GB met it, and **the other four saves missed it,** adding 22 to 100%.
At 10 GB the times until written vary too much to compare. Saves to a store have not been timed.

### On a GPU

`bench/gpu_check.py --only kernels jobs` ran on one H200 with PyTorch 2.11, which three ranks shared over gloo (`gpu-check.json`). Its first run found [false alarms](bug-healthy-products-fail-their-checksums-on-a-gpu.md).
After that fix:

- The kernels' trials pass. Fingerprints read 3.7 TB/s. The products' times are too noisy to give the checks' cost.
- Small eager Llamas under DDP and FSDP2 keep their bits, are proved by a verifier, and name the rank whose product is wrong.
- Compiled ones keep their bits and are proved. A bug in the check itself ended them before their faults.
- The examples for DDP, FSDP2 and nanoGPT end on their unaudited weights with NCCL and one rank.

The audit's cost on a GPU was not measured. The code for CUDA has changed since that run.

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

[The stand-in](../docs/drills.md) is a small network that trains in exact integer arithmetic. **It is not a real model.**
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

One worker of width 4,096 and its agent ran on each virtual machine of one EPYC core. Only the first row had shared storage, and so read its checkpoint back. On each:

    python bench/overhead.py --steps 16 --rounds 1 --hosts 16 --slot I --coordinator h0:7400 --service n0:7300 --shared FOLDER --save I.jsonl

| machines | commit | steps | time added in each round, in % | file |
|---|---|---|---|---|
| 64 | this version | 45 | **3.9, 4.2, 2.9** | `machines.jsonl` |
| 4 | 529a68d | 16 | 3.0, 3.0 | `machines.jsonl` |
| 16 | 529a68d | 16 | 5.2, 3.3, 3.7 | `machines.jsonl` |
| 64 | 9d6b864 | 40 | 3.1 | `machines.jsonl` |
| 64 | 529a68d | 13 or 14, cut short | 5.6, 7.8, 6.5 | `cut-short.jsonl` |

The first row is 3.7% ± 1.7; its rounds ran at once, on 192 machines. The last is [too noisy to judge](4096-ranks.md#the-stand-in-on-64-machines): 6.6% ± 7.3.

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

In the wide job, seed 101 strikes only the audit's own evidence, and so names nobody. The oldest commit is quicker because it did not [write a rescue checkpoint first](../docs/protocol.md).

### Attacks on the promises

[These](../docs/drills.md) all passed at 9c14e1e on Zen 5, with their default sizes and seeds. `attacks.jsonl` has what each printed.

| command | what it did | result |
|---|---|---|
| `make campaign`, split over five machines | 17,337 injections, and a million fault-free worker-steps | Every chip that had to be named was. No healthy chip named, no wrong grade, no false alarm |
| `make sweep` | 1,088,315 changes to a buffer | All 541,805 that were read were caught |
| `make bitflips` | 20,131 flips from another process | No healthy chip named. All 37,941 `clean` checkpoints were right |
| `make chaos`, six drills at once | 2,151 faults on 3 and 5 nodes | No promise broke. After a heal, `clean` moved within 15.3 s (the limit is 20). The slowest verdict took 9.5 s |

## The service at scale

These are [drills](../docs/drills.md) of 0.4.0.dev3, in `scale.jsonl`. No promise broke in any. The first three have synthetic hosts that send what PyTorch jobs do, and readers that ask about a few runs far more than the rest.
Their five nodes, hosts and readers shared one Zen 5 of 32 cores, so **no network lay between them**, and they had no TLS. The last has a real Llama, whose imports are not counted, on busy cores.

| scenario | what | measured | limit |
|---|---|---|---|
| `million-in-one`: 1,048,576 chips at a step a second. The leader dies at the first fault. Two runs | The slowest of 50 verdicts, of which the step and its replay take 2 s | 2.1 s | 3 s, or 6 s at that death |
| | The slowest 1% of 10,000 reads a second | 30 to 36 ms | 50 ms |
| | The largest node | 784 MiB | |
| `many-restarts`: 131,072 chips after 3,000 restarts. One run | A killed node is back, three times | within 1.2 s | 10 s |
| | The largest node; its ledger | 317 MiB; 32 MiB | 1 GiB; 8 GiB |
| | The slowest 1% of 2,500 reads a second | 6 ms | 50 ms |
| `hung-storage`: the folders of eight jobs hang for a minute. One run | The slowest 1% of 5,000 reads a second meanwhile | 4 ms | 50 ms |
| `restart-alone`: a job crashes while the service is away. Two runs | From the crash until it trains again, four times | 7.5 to 11.2 s | 15 s |

    replayaudit drill scenarios/million-in-one.toml    # about four minutes

## Without a figure here

`make scale` has [more such drills](../docs/drills.md), and `python bench/capacity.py` measures the service. No file holds their runs, so we quote no figure.
