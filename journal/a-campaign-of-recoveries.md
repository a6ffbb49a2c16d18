# Drawn faults under `supervise`

**The problem.** Recovery had met only mock replayers and a few faults that we had chosen. `make recovery-campaign` draws them: an operator, a bit and a step, and a later step from which the same chip gets every product wrong.

The first campaign had 126 cases, 53 of them unseen errors with default settings. [The manual](../docs/results.md#recovery) has the counts of the second, with new seeds, most of which ran before the fix of the export's mark below.
In the first we wanted 50 unseen errors for each job, and stopped short for lack of time: at a load of over 100 on 32 cores, a case took three to five minutes.
The cases ran at two commits of one morning, before the last fixes below. Those that were under way when we stopped are not counted.

## The design

| question | tried | chosen |
|---|---|---|
| Which operators? | Any, under activation checkpointing. Four of the first five drawn errors did not count, as they were seen at once | No checkpointing, and in 85% of the cases only the model's own operators |
| What does a case cost? | `torchrun` imports PyTorch once more for each rank, at about 7 s of processor time | One import, then a fork for each rank. The faulty chip is a dispatch mode, so TorchTitan runs uncompiled |
| Which settings? | A job this small has no log by default, so it never looks back | One case in five forces the log on; at first every other did |

## What it found

- A loop that imports the library only after `init_process_group` crashed its replayers. The campaign's script now imports it first.
- In TorchTitan a real error was never confirmed, and its steps were done again. We first blamed one of its variables. In fact the audit itself opens PyTorch's library in a replayer's first replay, which counted as a file that the log lacks. A second host starts with just the step in question, so it never agreed.
- One sound export kept its mark. Its attempt had saved no checkpoint, so the service had not heard of its chips, and other runs had accused some. We infer that cause from the rules. It came four times in the second campaign, and once kept `status` at 1. A job now sends its chips with its last report, if no checkpoint has. Those four seeds then passed.
- Our own check was wrong in 9 cases. It counted the mark of a wrong export that the rerun had moved aside, where it belongs. Those cases were judged again from their folders, and say so in the results.

## The time of a restart

The supervisor slept 5 s after every job, for its evidence. After a naming it now goes on once the run has ended, no case is open and the last checkpoint has a grade. Its log then shows the next start within a second of the job's end.

| job | unaudited, s | from the verdict, s |
|---|---|---|
| A plain loop | 9.5, 8.2, 9.2 | 13.1, 13.1, 13.1 |
| `Trainer` | 9.2, 7.9, 8.4 | 13.5, 14.5, 13.4 |

The aim was 3 s more, so it is missed, at a load of about 125. In the campaign's logs the stopping job took 3 to 16 s from the verdict to its end, which includes its rescue checkpoint. No idle machine was measured, and neither was the gain of the shorter wait alone.

Three more rounds of the loop, at a load of about 135, took 19.3, 16.8 and 13.5 s against 16.7, 11.9 and 9.7: 2.6 to 4.9 s more. One restart's stack was sampled, at a load of 160:

| part | unaudited, s | audited, s | the least that it could take |
|---|---|---|---|
| From the last step or the verdict to the job's end | 1.7 | 2.6 | Python's exit, and the rescue checkpoint |
| From there to the next launch | | under 1 | |
| Making the audit: meeting, four questions to the service, reading PyTorch's kernels (0.3), loading the checkpoint (0.4) | | 1.3 | The load, which an unaudited restart would have too |
| The first gradient | 0.2 | 2.2 | Twice the gradient, since a launch's first step is a sample. Looking through the script's objects took 1.1 |
| The first update | under 0.1 | 0.3 | Twice the update |

No part is over 0.7 s by itself, and each is a check that a launch needs before its first step counts. So nothing was cut, and the aim is still missed under that load. Whether an idle machine meets it is not known.
