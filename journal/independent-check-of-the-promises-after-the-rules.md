# An independent check of the promises, after the rules against wrong answers

`make check-promises` ran whole four times, each with a new seed and all 38 stories, two at a time on an overloaded machine.

| seed | nodes | jobs | faults of nodes, processes, chips | answers | result |
|---|---|---|---|---|---|
| 32049 | 3 | 41 | 59, 25, 55 | 22,311 | passed the checker as it was; **broke 49** by a new rule |
| 23296 | 5 | 40 | 66, 24, 63 | 30,779 | the same |
| 26221 | 3 | 58 | 57, 38, 89 | 24,126 | held, with the fix and the new rules |
| 6904 | 5 | 51 | 52, 23, 62 | 23,595 | the same |

**What broke.** Reading the records showed the hook being called for a healthy host, in a run with no fault. Two verifiers had read an edited file, and so agreed
against one rank. That makes a lone suspect, and lone suspects had just begun to go to hooks. The next proof ends the suspicion, but would not undo a drain.
The checker asked only that hooks hear of the faulty, and never that they do not hear of the healthy.

Hooks now hear of no suspicion that rests on verifiers alone. The cost: a faulty host that only `verify` finds, as in `unseen_error`, reaches no hook either.
We could also have let `check` pass it, as for a refused script, but a host that two verifiers agree against would then get new jobs. So `check` fails
until the proof, and a Slurm prolog may drain a healthy host meanwhile. Row 49 says so.

**The checker** had become laxer in one place, as the rules intend: before `verify` or a naming, an error that the screen cannot see may be in a checkpoint that is asked for at the job's own grade.
No corrupt checkpoint was recommended or `clean`. Its rules for suspected paths had no doctored records, and now have.
New rules cover what is shown as unproved, step 0 in every offer, healthy lone suspects, and cases in `Watch`.
The stories now also run `check` and `repair` on a suspect, across a power cut, and look for "going on, unproved".

**Not under failing nodes:** halts, origins that cannot be followed, damage at rest and the new refusals. Rows 104 to 116 link to their ordinary tests.

**oneDNN's fast-math variable** changes no bit on this AMD EPYC, which has `avx512_bf16` and no AMX: oneDNN logs `attr-fpmath:bf16`, and still picks its float32 convolution.
`DNNL_MAX_CPU_ISA=SSE41` and `MKL_CBWR=COMPATIBLE` do change bits, and with either on one host nobody is named. We found no variable outside the compared families that changes bits here.

## The repeat after the last fixes

A model that wrote none of the code ran all 38 stories with two new seeds at once, on 18 cores. It gave `--minutes 7` in place of 10, for lack of time, so fewer stories were drawn a second time.
One more fix came in meanwhile, for a race that shows on two hosts. Only the third row has it: six PyTorch stories, of unseen errors, DDP and FSDP2. No seed was run twice.

| seed | nodes | stories | jobs | faults of nodes, processes, chips | answers | result |
|---|---|---|---|---|---|---|
| 29219 | 3 | 38 | 46 | 45, 25, 60 | 20,871 | held |
| 26572 | 5 | 38 | 40 | 43, 26, 56 | 20,081 | held |
| 6471 | 3 | 6 | 6 | 8, 5, 9 | 2,003 | held |

In each, the checker caught all six doctored records.
