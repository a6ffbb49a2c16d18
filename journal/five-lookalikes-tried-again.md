# Five lookalikes, tried again

**The problem.** Five wrong answers of the PyTorch library were said to have no fix, two of them by reasoning alone. We built a rule for each, as a patch around the product, and ran it on the known test and on a real fault that looks alike.
All on CPUs, with three ranks as three hosts. All five stay open, each with its expected failure.

## A hidden setting of a backward kernel

**Tried:** nobody is named until a sample has passed. The healthy host was no longer named. Nor was the chip of `test_a_chip_that_always_errs_backward_is_named`: both jobs got the same `SetupError`, and that chip passed `check`.

**Why no fix:** both give the same other bits for the same call, from the first step on. Promise 3 demands that such a chip be named.

## A hidden setting of a forward kernel

**Tried:** a difference on the fixed inputs is a setting if it looks like rounding, in over a quarter of the elements and below 2⁻⁷. The job is then refused, with no suspect.

| what one host does to `gelu` | elements that differ | largest | outcome |
|---|---|---|---|
| The known test's setting | 100% | 1e-6 | no suspect |
| Rounds to bfloat16 | 100% | 4e-3 | no suspect |
| A fault: bit 10 is stuck in one lane of 16 | 3% | 1e-4 | a suspect |
| A fault: bit 10 is stuck | 52% | 1e-4 | **no suspect: it passed `check`, and its checkpoint stayed on offer** |

A bar above 52% would catch that one, but not two stuck bits, and another summation order changes only some elements.

**Why no fix:** a stuck low bit *is* another rounding. A chip that is seen to compute other bits must not pass `check`.

## A native thread's write during the update

**Tried:** read every thread's clock around the update, and excuse it if a thread ran that is not Python's, gloo's or named by PyTorch. The process's clock, less the live threads', shows one that began and ended meanwhile.

| job | result |
|---|---|
| The known test, three times | Excused twice. Once the thread's time was within the reading's slack of 54 µs, and the chip was named |
| A healthy job, one thread for each rank | 0 of 20 updates excused |
| The same with two | 20 of 20, since OpenMP's workers have the process's name |
| A real one-off with two | Only a suspect |

It cost 0.3 to 1.3 ms in each step. OpenMP's workers could be listed, but on a GPU the driver's and NCCL's threads run in every update, and do write memory.

**Why no fix:** a clock shows that a thread ran, and not what it wrote. The write and a one-off leave the same bytes after the same call, and promise 3 demands that a chip which errs once in 5,000 steps be named.

## A verifier with other files

**Tried:** a verifier that has opened a file newer than the run refuses, and withdraws nothing. The known test passed, and `test_a_fault_in_what_rank_0_broadcasts_is_withdrawn` still did.
But once that script also read a harmless file that had changed, its corrupt checkpoint stayed on offer. Live runs change such files all the time. An earlier rule, to excuse inputs that differ on all ranks, failed that test outright.

**Why no fix:** a changed file does not show that it caused the difference. A needless withdrawal is undone by a proof; corrupt weights on offer are not.

## State inside Python

**Tried:** rerun the function in a forked child, whose writes nobody sees. Gloo's threads do not survive a fork: all three children hung in DDP's backward pass until they were ended after 10 s. CUDA does not allow a fork either.
Earlier, with no reruns at all, the known test passed, and 17 of 104 neighbouring tests failed, some by missing real faults.

**Why no fix:** such a function looks like a pure one to any walk of Python's objects, and the design rests on replays of micro-batches. To put back the recursion limit would pass the test, and mend nothing else.
