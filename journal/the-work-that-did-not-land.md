# The work that did not land

Three submissions towards 0.4.0 failed CI, each in one test. Their features and speed work are kept in history as c442906a, which e3af2d91 merges without its files.
Only their last tree was at hand, and not their commits up to c05cdca4, so it is one commit.

## Its fixes that 25607662 needs too

| bug | at 25607662 |
|---|---|
| [A fused optimizer drops gradients' fingerprints](bugs/a-fused-optimizer-drops-gradients-fingerprints.md) | Reproduced, and ported |
| [A moment that rots before its call is rescued](bugs/a-moment-that-rots-before-its-call-is-rescued.md) | Reproduced, and ported |
| [`fp32_precision` crashes the convicted rank](bugs/a-backends-precision-crashes-the-convicted-rank.md) | Reproduced, and ported |
| [Gloo aborts a job at its exit](bugs/gloo-aborts-a-job-at-its-exit.md) | By reading. Ported |
| A step log that could not be written is dropped; unreadable notes count as none | Reviews of 25607662 found both again, so they have entries of their own |

The other finds in its journal are in code that 25607662 lacks. Of its known issues, three are in such code, and the rest were in our README already.

## The three failures

| test | cause | at 25607662 |
|---|---|---|
| `test_a_wrong_fingerprint_that_repeats_names_its_chip[0-1-ddp-continue]` | A sum's checksum took a fingerprint on either of two threads, so a race chose the call that the injector struck. The test also demanded a taint for calls whose print the state does not keep. The chip was named, and the weights were right | It has no such checksum. That build failed 7 times of 9 on two crowded cores; 25607662 passed 9 of 9 so. The test is unchanged |
| `test_operator_list` | Inductor registers an operator when it first compiles, so the list depended on earlier tests | It lacks that test |
| TorchTitan's `async_with_pinned_mem` | The job passed its limit of 180 s. [An unheld port is the likeliest cause](bugs/titans-pinned-memory-saves-are-refused.md), unconfirmed | It refuses that option, and lacks the saves in the background that the case ran |

That build had also seen jobs spend most of that limit waiting for the C++ compiler. So `make test` now compiles DeepSpeed's and TorchTitan's operators first.
