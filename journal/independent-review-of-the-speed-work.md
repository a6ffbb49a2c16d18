# An independent review of the speed work

After bf9b0af, the exact check, the PyTorch screen and the peer each lost some passes over memory. A reviewer who wrote none of that read the changes, and asked
where one faulty chip could now get a wrong `clean` or a healthy chip named, and where a healthy job could now suffer.

The faults were the reviewer's own: kernels wrapped beneath the audit, and writes through raw pointers. The service and the record of its answers were those of
[the review for the release](independent-review-for-the-release.md). Every `clean` checkpoint was compared with a fault-free run's. The scripts are not in the repository.

## Findings

| | found | cause | since |
|---|---|---|---|
| 1 | **A wrong `clean` from one flip,** under FSDP2 | Adam's program was traced with a step count in a tensor that nothing checked. The peer replayed the wrong constants faithfully. New with the speed work | Fixed in 42f7613 |
| 2 | Under HSDP, a chip that damaged a message in each of 7 steps was never named | Its relay was drawn from outside the collective's group | Fixed in 7cb340d. A group of two still names nobody |
| 3 | Weights loaded between the gradient and the update stayed `clean` | They were taped as a copy from a tensor that all ranks had | 7cb340d notices `load_state_dict`. At that commit, `p.data = ...` or a `clone` first still passed |
| 4 | Three healthy jobs with a peer stopped: an `out=` that PyTorch shrinks, one that it enlarges, and `empty_strided` with gaps | The peer's copy had other bytes, or could not grow. The first was new with the speed work | Fixed in fd43e44 |
| 5 | **A healthy chip was named, with no fault injected,** in a compiled model of width 63 | See below | Open at 152874d |

The reviewer ran the first four again after their fixes.

## A kernel that reads past its input

For `z[:, 1::2] = h[:, 1::2].cos()`, Inductor's masked load takes a whole vector in the loop's tail. In the last row that is one word past the end of `h`.
The vector cosine takes another path if any lane is huge, and that changes the other lanes' bits. With no audit at all, 92 of 100 results changed with that word.

So the result depends on the heap, and the chip that has a large number there is outvoted. Such a job is not deterministic, but nothing refuses it at the start.
Four runs with a peer all stopped, and two of them named a chip. The rule that most chips cannot be faulty at once saved the others; it would not save a large job.
A screened job at `screen="full"` stopped too.

A trial fix had each witness replay a compiled kernel twice, with 64 bytes of 0x00 and then of 0x7e around each argument, and abstain if the results differ.
Five healthy runs then named nobody, though they still stopped. A real flip in a compiled kernel was still named.

## What held

| what | trials | result |
|---|---|---|
| A flipped bit or an unwritten cache line in a kernel's output, some repeating exactly: 36 in int8 products, 26 in compiled kernels, 48 in Adam and other operators | 110 faults in 24 jobs | Each job named its faulty chip, and ended on the fault-free weights |
| A flip in any live storage, the peer's copies and kept buffers included | 73 faults in 19 jobs | 14 named the faulty chip. Four ended on the fault-free weights, and one stopped, naming nobody |
| The exact job: a flip in any array or C description, at a random line of Python, at widths 48, 264, 301 and 512 | 9,559 | No miss: 4,582 alarms, 4,851 harmless, 126 crashed or hung |
| Healthy jobs against unaudited ones: compiled, uneven shards, bfloat16, two threads, weights of up to 9 MiB, and Adam with `maximize`, `amsgrad`, zero betas and missing gradients | 9 kinds | The same bits in eight. The ninth has the kernel above |
| Healthy restarts with the ranks moved | 2 | The same bits, and still `clean` |

The 43 faulty jobs had widths of 63 to 640, on both sides of the sizes at which buffers are kept and calls are split. None named a healthy chip or had a wrong `clean`.
During 40 of them, service nodes were killed, paused, cut off or given a bad disk 48 times.

The harness raised three false flags of its own: unseeded Python and NumPy generators in the checkpoints, a reference that lacked a step, and an unaudited job without ordered sums.
Each was corrected. One faulty job from before the first correction was not run again, and is left out of the counts.

Not tried: GPUs, buffers of 32 MiB or more, tensor parallelism, and faults during a restart. The restart checks were only read, apart from the two healthy restarts and finding 3.

## What became of the last two findings

**The kernel that reads past its input.** The review's trial had every witness run a compiled kernel twice more, with other bytes around its inputs. That would
also triple the cost of each sampled replay, and leave the operator with "too few witnesses". So the test is made only once a chip has been outvoted, by that chip, under four
surroundings and twice over. If the result follows the surroundings, nobody is named, and the error says what to change. The job still stops: its kernel is not repeatable.

**Weights from outside, within a step.** The tape now marks outsiders and plain copies of them, and such values in the training state end `clean`. We did not follow them through
arithmetic: `weight.zero_().add_(outside)` cannot be told from a script that uses its data.
