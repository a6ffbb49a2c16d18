# An independent check of the new promises

It added rows 139 to 151 to [the promises](../tests/promises.md), and eight stories. Other work kept the load between about 40 and 180, on 32 cores.
No run showed a wrong answer. No whole run in this table ended in a pass. [Later ones did](#the-check-stalled-itself).

| seed | stories | outcome |
|---|---|---|
| 18795 | All the old ones: 43 jobs, 77 node faults | 118 broken, by a wrong story |
| 52498 | Seven new ones | **136 broken by the system.** 143 broken, by a wrong story |
| 52498 | The same, after both were mended | 10 broken, by a wrong story |
| 22753, chosen for a store that refuses a tenth; 52498 | `on_a_store` | Held |
| 18795 | Twelve, with the mended `supervised_way_back` | Held |
| 36891 | All: 51 jobs, 79 node faults, 21,315 answers | None broken, but void |
| 43376 | All: 51 jobs, 77 node faults, 19,708 answers | 14 reported as broken, and void |
| 36891; 43376 | The mended `unread_save`, and one other | Held |

## The system

A store that was down for a save lost that save's step log. The run could never be proved again, so after a naming all its work stayed doubtful.
[Another review](independent-review-of-stores-and-unread-saves.md) had found that too, and mended it. A log is still lost if the checkpoint is stored without it, and the job ends before its next save.

## The check

- **118.** One seed in seven put the "unseen" error on step 10. That step has the outlier's batch, and is always sampled. We had taken it for a drawn sample's bad luck. It is now `supervised_outlier`, and the old story takes step 11.
- **143.** The fault hit the chip's replay of another's sampled update, and not its own update. The chip was rightly named.
- **10.** The story damaged the run's only `clean` copy, where it meant the newest checkpoint.

An independent review read those three replacements, and found them as strict.

- **The two void runs.** The last line of `unread_save` looked for the reference in its own folder, though another job had made it. Hashed afterwards, both runs' weights were the reference's. That is mended.
- **14.** The majority gave no answer in a fault of 12 s, but no client asked it anything. The nodes' logs show a new leader after about a second, and certificates all through.
  Clients read each new checkpoint themselves, under one lock, and no read ended for 14 s. We do not know why: the record has no download from the store then. So that fault tested nothing of promise 14, and in that run no answer was recorded for 66 of 812 s.
  The reads should move off the clients' threads, with the rule left as it is.

No story has idle spares, a faulty host under `test-host`, real races, or tensor or pipeline parallelism.

## Two more seeds

With the mended story, 39495 on three nodes held whole: 51 jobs, 58 node faults and 18,176 answers.

33210 on five nodes reported **136 as broken.** In `on_a_store`, `resume` gave the proved step 32, where the story demands the rescue at step 34.
The kill that was meant for a step from 22 to 29 came 1.7 s after the fault of step 35, so it probably cut the rescue short. We have not found why it was late. No other promise broke.

## The check stalled itself

Both findings were the check's. Its one process had 497 threads and filled a core, so work that gives up the interpreter's lock thousands of times crawled.

| | alone | beside one busy thread | in the records |
|---|---|---|---|
| Reading a checkpoint | 0.07 s | 0.98 s | 2 to 4 s, and once 13 s |
| The same, in another process | 0.09 s | 0.10 s | |
| psutil's `children`, which reads all of `/proc` | 0.02 s | 0.47 s | about 6 s |
| Reading the kernel's list of children | under 1 ms | under 1 ms | |

The first two columns are single timings. The last is inferred from gaps between lines, since nobody profiled those runs.

- **14.** All five clients stood in line for one read of `pruned_logs`, and so asked nothing. Two other processes now read, and clients do not wait for them. The rule is unchanged.
- **136.** The story chose its kill in time, but took 6 s to send it. The job's log shows a peer lost inside the rescue's save, so step 32 was the right answer.
  Workers are now found in one read, and the job waits after step 30 until it has been killed. The story still demands step 34. No story aims a kill at a rescue.

Accepting step 32, or excusing a fault in which nobody asked, would have weakened the check.

| seed | check | nodes | fewest questions in a long fault | checkpoints gone before their read | the kill's delay | outcome |
|---|---|---|---|---|---|---|
| 43376 | old | 5 | 0 | 57 of 581 | 6.8 s | As above |
| 33210 | old | 5 | 133 | 31 of 575 | 6.0 s | As above |
| 32880 | old | 5 | | 20 of 556 | | Void: stopped after 44 of 51 jobs, to free its cores. None of those broke a promise |
| 28213 | new | 3 | 273 | 1 of 577 | under 0.01 s | Held whole: 51 jobs, 108 node faults, 32,872 answers |
| 52386 | new | 5 | 77 | 19 of 576 | 0.3 s | Held whole: 51 jobs, 72 node faults, 31,006 answers |

The list of promises gained rows 152 to 159. Rows 1, 21, 32, 41, 92 and 139 now state limits that they had left out.
