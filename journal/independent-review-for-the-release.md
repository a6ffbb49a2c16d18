# An independent review for the release

A reviewer who had written none of the code listed what the documents promise, and attacked that with a harness of its own. It used only the public
commands, API and library: no drill, no injector and no earlier review's scripts. It found two ways to a wrong `clean`, one lost checkpoint, one
dropped taint and one hang. No healthy chip was named, and the ledger lost nothing. [All five are fixed](what-a-restart-must-check.md).

## The promises

| | promise | how the record was checked |
|---|---|---|
| 1 | A chip is named only if replays on two other hosts agree against it | Every verdict is for a chip that was made faulty, and has two agreeing witnesses on other hosts |
| 2 | A `clean` checkpoint has no corruption before it, and is never withdrawn | Every one that any node ever offered was read without the library, and compared with a fault-free run's. Every later fresh answer must list it |
| 3 | A faulty chip is named | With exact checks or a peer, a wrong result must name its chip, unless a worker, agent or spool was upset too |
| 4 | Acknowledged verdicts are never lost or contradicted | A fresh answer holds every verdict that any node gave before it was asked, unchanged |
| 5 | The newest certified checkpoint is kept, and a damaged one is passed over | A resume point must remain after retention, bad writers and full disks |
| 6 | A taint follows a checkpoint into another folder or ledger, and a weaker stretch never becomes `clean` | As 2 |
| 7 | A mixed fleet, or a mistake in a script or a flag, names nobody | As 1 |
| 8 | A job finishes, and is certified, once its faulty host is replaced. Nothing hangs | Four starts at most, of 150 s each |

Not checked: costs, the time to a verdict, TLS, hooks, compiled models, a rate of 1 in 5,000, and the adapters other than `Trainer` and Lightning.

## The method

**The faulty chip is an `LD_PRELOAD`** beneath PyTorch, NumPy and the audit. It flips bits in the results of BLAS and of MKL's vector functions,
once or whenever the same result comes again. It can also skip a product and leave its buffer stale, change the rounding mode, spoil or cut short a
`memcpy`, damage what a socket sends or receives and what a file's read or write carries, and report a full disk.

**The jobs** were the exact stand-in; a float Llama, an int8 Llama and a mixture of experts with a peer, under DDP and FSDP2; the float Llama with the screen; and
a stock `Trainer` and Lightning through `replayaudit.launch`. All were tiny, and most had four hosts. In half of the drawn trials a worker was also killed or
paused, an agent killed, or a spool deleted.

**The mistakes** were scripted: one rank with another rate, schedule, kernel or environment; hosts that share a name; a job started twice; folders that were copied,
moved or overwritten; an empty service; a restart with other data or another number of ranks while a case is open; `verify` with changed data or a rotten trail;
evidence damaged in a spool or by a proxy; and full disks.

**The service** had three nodes. Every few seconds one was killed, paused, cut off, or given an old, empty or rotten disk, or all were killed.

**On 8 virtual machines,** three served, four trained the stand-in together, and one held the checkpoints and recorded the answers. The hosts mounted its folder
with sshfs. Three jobs ran at a time, each with a faulty chip. Service nodes and hosts lost power singly and all together, and were paused and
partitioned, also one way. Some came back with old or empty disks, and one of each kind was destroyed and replaced. That is the first test of training across
machines under faults. The jobs always went on, though at least six waits ended only when the harness killed a worker after 45 s without progress; the library's own deadline is 300 s.

| | commit | jobs | faults of nodes | questions | verdicts | `clean` checkpoints compared |
|---|---|---|---|---|---|---|
| One machine, before the fixes | e0b1078, 163c84e | 368 | 296 | 118,219 | 87 | 1,528 |
| One machine, after them | 63f2ceb | 135 | 83 | 37,747 | 53 | 747 |
| Training across machines | e0b1078 | 56 | 35 | 134,396 | 36 | 1,069 |
| Drawn exact trials, on two more machines | e0b1078 | 675 | 134 | 84,189 | 184 | 8,900 |

The virtual machines took 5.6 core-hours. All of this was [repeated after the fixes](#the-repeat-on-the-final-code).

## What it found

| | finding | at 63f2ceb |
|---|---|---|
| 1 | **A wrong `clean` from a script's old code for resuming.** It loaded tainted weights after the audit had resumed rightly, and the peer took them as given | Refused in the first step, in five forms. Later, the run falls to `sampled` |
| 2 | **A wrong `clean` from one misread bit.** At a restart under FSDP2, it changed one rank's learning rate between the hashing of the file and its loading | The restart is refused |
| 3 | **The only certified checkpoint was lost.** Lightning, told to save under one name, wrote a tainted or spoilt checkpoint over it | It is kept, and a job resumes from it |
| 4 | `Trainer` and Lightning earned `screened` after resuming from a tainted checkpoint into a new folder | Tainted |
| 5 | One misread bit of the run's key hung the job, and one of its secret made a host report under another run | The job finishes |

A drawn trial found only the fifth. The others needed an aimed fault or a scripted mistake, and all five lie where a checkpoint or the run's folder is read or replaced.

Three things remain, all within what the documents say:

- Twelve large flips inside one attention call left a run `screened`, with other weights. The default level checks one such call in four.
- A screened job that loads other weights after its first step keeps its grade. So does any job that loads them before the audit starts a new run.
- `Trainer` is refused on more ranks than before, but with a confusing message about a missing file.

## The harness's own mistakes

Each was corrected once its cause was known, and nobody else has checked the corrections.

- It hashed an exact checkpoint's files in order, though a rescue has fewer shards. It now puts the arrays together, and the four flagged checkpoints are right.
- Where one rank was given another rate on purpose, it compared that rank's settings too. Those cases now compare the weights and the optimizer's tensors.
- Its last check matched the word "lost" in a run's name.
- Cases that need a tainted run made 6, and then 12, flips, which can all fall in an unchecked attention call. Under the screen they now make 45.
- Cases that need a fault to hide from the screen now try up to six places, and fail if none hides.

## The repeat on the final code

Another reviewer, who had written neither the product nor the harnesses, ran this check and [that of the speed work](independent-review-of-the-speed-work.md)
again at e62732b. **There was no wrong `clean` and no lost data, but a healthy chip was named.**

| | jobs | faults of nodes | questions | verdicts | `clean` checkpoints compared |
|---|---|---|---|---|---|
| One machine: all 214 scripted cases, and 60 drawn trials | 337 | 159 | 76,362 | 109 | 1,345 |
| Training across 8 virtual machines | 58 | 36 | 135,257 | 36 | 1,119 |
| Drawn exact trials, on a ninth | 448 | 83 | 53,340 | 121 | 5,878 |
| Kernel faults: 83 in int8 products, 35 in compiled kernels, 129 in other operators, and 223 flips at rest | 124 | 116 | 25,600 | 96 | 418 |

The virtual machines took 5.3 core-hours. As before, some waits there ended only when the harness killed a worker after 45 s, up to eight on one host.

**The healthy chip.** A record had a checksum in the spool, but none between the agent and the service. The proxy that damages evidence flipped a bit in the chip's name
in a faulty host's own claim, and the ledger got a second verdict, for a chip that does not exist. An aimed flip of one bit then had a healthy chip's name, or its serial,
named in 4 jobs of 4. The verdict's host stayed the faulty one. Another 65 aimed flips, in case files and other fields, did no harm. The connection had no TLS. This was open at e62732b.

The ten earlier findings did not recur. Five healthy jobs with the kernel that reads past its input all stopped, said why, and named nobody.
Every job with a fault in a kernel named its chip. Of 55 jobs with flips at rest, 35 ended on the fault-free weights and 20 stopped, four of those naming nobody.
Of 18,193 flips in the exact job's own arrays none was missed: 8,927 raised an alarm, 8,992 were harmless, and 274 crashed or hung.
Eight healthy jobs had the same bits as unaudited ones, and two restarts with the ranks moved stayed `clean`.

Two scripted cases failed without breaking a promise, and were neither changed nor run again:

- In a `Trainer` job that was started twice, all six flips fell in an attention call that the screen skips. The resume point was `screened`, with other weights.
- A case that needs a fault to hide from the screen, and then runs `verify` in a new folder, had its fault caught in all six tries. So it tested nothing.

The screen also missed flips in attention products in three other jobs, and repeating flips in two. None of these was graded above `screened`.

The harness was made stricter in two ways, which nobody else has checked. Where one rank has other settings on purpose, only that rank's are now left out of the comparison.
And three cases hide a fault in a screened stretch between two with a peer, in int8 and in floating point; nothing after it became `clean`.

Not tried: TLS, GPUs, a rate of 1 in 5,000, and PyTorch jobs across machines.

**After the fix.** Commit 56d94eb has the service check each record's CRC, and another independent review repeated the check on it: the 4 aimed flips and the 4 cases of damaged evidence named only the faulty chip.
The default set's scripted cases and 6 of its 60 drawn trials (119 jobs, 70 faults of nodes, 25,332 questions, 710 `clean` checkpoints compared) gave no wrong `clean` and named no healthy chip, though the `Trainer` job that is started twice failed as before, with a `screened` resume point of other weights.
Two gaps are open without TLS: of all 3,256 one-bit flips of one request none got an altered record judged, but 6 changed the run's name, which the CRC leaves out, so that intact records were rejected (an agent sets those aside for good); and the response has no checksum, so from reading the code a flip in its feedback could let retention delete the certified checkpoint.
The other 54 drawn trials, the scripted cases outside the default set, separate machines and TLS were not run.
