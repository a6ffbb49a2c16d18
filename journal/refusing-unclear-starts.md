# A start that is unclear or inexact is refused

**The problem.** Where a job or a proof could not be sure to begin as the run would have gone on, it began all the same. A second Lightning experiment silently got the first one's weights, with no fault at all. A restart lost a step of `ReduceLROnPlateau`, with only a warning. And a proof took a difference that came from its own start for a faulty chip, withdrew a healthy run, and made its hosts suspects.

## A restart, or a second experiment?

Lightning's loggers take a new folder at every start, so the two look alike. [Settings cannot tell them apart](bugs/lightning-versions-look-like-a-restart.md). So a job that would save in a new folder goes on only if something says so: the script's `ckpt_path`, `REPLAYAUDIT_RESUME`, which `supervise` sets, `REPLAYAUDIT_FOLDER`, or the scheduler.

The first trial believed any count of restarts above 0. That undoes the refusal: under `torchrun --max-restarts`, the refused experiment is started again with a count of 1. So the run's folder notes the scheduler's name for the job and its count, and only a higher count under that name is a restart. torchrun names every job `none` by default, so such a job goes by its launch's folder of logs. A refusal also takes the note of a shared name away.

It also refused a script that asks for `ckpt_path="last"`, since Lightning finds nothing in its new folder. That script does say what it wants, and gets it.

**Cost.** A restart by hand needs one variable, and so does one by Kubernetes, or by an elastic torchrun that does not count it. The advice of a stopped job now has that variable. Two experiments that name one `dirpath` are still one run, as two with one `output_dir` are.

## A restart that lacks a score

It is refused unless a person gave that path. A report-only job is only warned. **Cost:** a job with that scheduler which saves in an epoch's last batch does not restart by itself from such a save.

## A proof whose start lacks something

| option for a copy from within an epoch | result |
|---|---|
| Refuse if every rank has other data, and every rank's first step differs (before) | A healthy run is withdrawn if only a later step draws a random number |
| The same test at every step | Not built: a rare augmentation on one rank still looks like a fault |
| Never dissent | Sound, but it gives up a fault in the first step where all ranks are known to have the run's batch and random state |
| Dissent only there | Chosen. It is one condition, and replaces three tallied ones |

A proof that lacks a scheduler's score never dissents. A failed sample still does, since it does not depend on the start.

**Cost.** After such a copy, a real fault withdraws nothing until a person removes the copy and proves again from earlier. The refusal names the step. Nothing becomes `clean` meanwhile, but a job that restarts by itself still goes on from its `screened` checkpoints.

## A proof that cannot pass

A job that finds its backward pass not to repeat said so in its log, and `resume` still advised `verify`. That withdrew everything. Now the proof refuses before its first step, and the service gives no command.

A new field in the lineage would have missed the runs that exist. Their certificates already list the finding among what the checks do not see, so both sides look for that sentence, and a job without a screen now lists it too.

At first the proof also read the attempt's newest step log, in case the race had shown only after its target. A test of that could not be written: a race is recognised only until a sample has passed, and a later one has the job refused. So that code went.

**Cost.** The sentence is part of the stored format, and must not be reworded. A race that no sample has met is still a dissent.

**Since.** [Never resume unless asked](never-resume-unless-asked.md) made the first refusal the rule for every `Trainer` and Lightning job.
