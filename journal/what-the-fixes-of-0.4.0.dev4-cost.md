# What the fixes of 0.4.0.dev4 cost

Several touch every step. An exact step has one more field in its tally. A PyTorch step lists its threads and signal handlers, records its update's settings, and rechecks what the update only read.

We timed 25607662 and this build by turns, three times each. The four jobs ran at once, each on 8 of a machine's 32 cores. The figures are the time that the audit adds, in percent.

| job | 25607662 | 0.4.0.dev4 |
|---|---|---|
| Stand-in, `--width 512 --rows 8 --steps 200` | 36.6, 45.1, 50.0 | 64.9, 24.0, 41.0 |
| Stand-in, `--width 2048 --steps 6` | 10.1, 12.1, 11.8 | 2.5, 4.0, 9.3 |
| Llama, `--width 256` | 49.6, 41.5, 45.0 | 58.5, 60.5, 47.1 |
| Llama, `--width 1024` | 36.4, 44.8, 39.8 | 43.5, 41.9, 31.0 |

The stand-in's command is `bench/overhead.py --variants off shipped --rounds 1 --cores 8`. The Llama's is `bench/screen/overhead.py --modes eager --parallel fsdp --threads 4 --rounds 3 --old`, which leaves samples out of the old figure only: about 2 and 3 points.

The small Llama's step was slower in two rounds of three, by about 20 ms on average. The others show no cost beyond the noise, which is large in runs this short. No fix explains a gain.

That table is of 759c1d1e. Later fixes also hash each step's learning rates, and read idle threads' clocks. The same method, on the final code:

| job | 25607662 | 0.4.0.dev4 |
|---|---|---|
| Stand-in, width 512 | 33.8, 30.7, 47.0 | 30.7, 38.3, 35.9 |
| Stand-in, width 2,048 | 7.1, 6.8, 7.0 | 1.2, 6.7, 6.8 |
| Llama, width 256 | 64.3, 45.8, 77.8 | 54.2, 60.9, 85.4 |
| Llama, width 1,024 | 57.1, 50.1, 41.4 | 70.6, 61.9, 50.7 |

This time the larger Llama was slower in all three rounds, by 50 to 90 ms of a step that takes 760 ms unaudited. We have not traced that to a fix.

Not timed: the README's jobs of width 4,096, the small collectives that `enable_jit_checkpoint` and Lightning's signals add to each step, and the ledger's check of its files before each acknowledgement.
