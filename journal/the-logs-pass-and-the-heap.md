# The log's pass, and the heap

All figures are from an overloaded machine.

## One pass for a sum's checksums and its fingerprint

**The problem.** The replay log hashed every sum's terms, which the checksums then read again. That was predicted at 2% of the 70B job's step, and turned its log off.

The log now takes both in one pass, and offers the table to the exchange. These are ms for 256 MiB on one core, by turns:

| | ms |
|---|---|
| The fingerprint alone | 35, 36, 29, 31, 34 |
| The checksums alone | 55, 55, 46, 48, 57 |
| Both in one pass | 60, 56, 55, 72, 67 |

At `light` no sum has checksums, so the log still pays for all of it, and on a CPU takes only the fingerprint.

A CPU gets the usual fingerprint. A GPU's pieces need not end where a fingerprint's rows do, so it hashes them as if padded, and a replayer does the same. The usual one would take a second load of each value.
**That kernel has run only in Triton's interpreter.** Compiled for Hopper it has 228 registers, where it had 123, and no spills. A GPU must show whether it still keeps up with memory.

## Memory

A Llama of width 2,560 with one layer, under FSDP2 on two ranks, in MiB. Each row is one run.

| | peak in later sound steps | heap in use | heap free | mapped between steps |
|---|---|---|---|---|
| Unaudited | 2,239 to 2,251 | 247 | 119 to 157 | 425 |
| Audited | 2,554 to 2,555 | 287 | 423 | 425 |
| With `malloc_trim` after each sample | 2,387, 2,394, 2,398, 2,487 | 294 | 323 | 901 |

So nearly all of the 14% was holes in the heap. Giving them back leaves 6 to 7%, but the last step had 10%, and the job may go on to dirty more of them. The limit of 5% is **missed**.

The 901 was a bug that had come in between those runs, so the last row does not show the trimming alone. The log had begun to watch each reduce-scatter, and kept its handle, and with that its buffers, until the next step.
It now drops a handle that has arrived, which a test shows. The peak was not measured again.

A sampled step peaked at 3,430, or +52%. By their sizes, a twin's buffers would explain that.
