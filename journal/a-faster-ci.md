# A faster CI

`.ci/run` took 44 to 48 minutes on 32 cores, and 65 on a busy Xeon. Its phases ran in turn, and none filled the machine.
All figures here are from one 32-core EPYC (Zen 4). Unless it says otherwise, each is one run on cores that were also busy with other work.

## The roofline

The Python tests need about 21,000 seconds of processor time, Go's 2,000, and the builds, linters and campaigns perhaps 2,000.
That is 13 minutes of 32 cores. So filling the machine was worth more than any cut, and we did both.

## Where the time went

We sampled every process of some tests of each kind with py-spy, and counted each test's processor time with all its descendants.

| found | change | gain alone |
|---|---|---|
| A forked rank spent 18% of a test importing the Llama, though that takes 0.4 s. The rest was the collector, which walked a million inherited objects and so copied their pages | `gc.freeze()` in the fork server, and more preloads | Imports in forked ranks went from 20% of the samples to under 1%, and for the frameworks from 33% to 2 to 6% |
| 62% of a Llama drill was imports | The drill forks its ranks from one process, and adopts them | `first-step-of-a-restart` took 40 s, against 64 |
| With `PYTHONDONTWRITEBYTECODE`, every worker compiled our source anew | The Makefile unsets it | A stand-in worker starts in 0.30 s, against 0.55 |
| Ranks that set no thread count spun on 6 cores each, and each had a pool of compilers | Passive waits, and one compiler | Not measured alone |
| Each pytest process computed the unaudited references again | `computed_once` | Not measured alone. It is what lets tests leave their files' order |
| pip compiled PyTorch on one core | `compileall` on all, and the builds side by side | The build takes under 2 minutes, against 2.7 for less, both with Go's cache partly warm |
| Passed tests left 30 GB | Only failed tests keep their folders | |

Forking broke `make demo-llama` at first: a proof compares the main script, and the ranks' was the forker. No test saw that, so CI now runs the demo.

Inductor's cache was already shared by all of a user's processes, so we did not warm one.

Left for later: reading the dispatcher's registrations (`replaced_kernels`) takes 0.12 s and runs twice, which is a quarter of a small job's rank.

## Filling the machine

Go's clusters and the drills run by the clock, so each gets cores of its own. A stand-in drill uses about one of them and a Llama's two,
so reserving them outright would waste a third of the machine. All other tests therefore run on every core, at the lowest priority. That kept 30 of 32 cores busy.

One pytest run for everything is not possible: the frameworks need packages on the path that would change what the other tests import.

**The first try failed.** Three pytest runs each began with their longest tests, just when the lanes were busiest, and the load reached 190.
It took 16.4 minutes, but four jobs were starved past their 180 s. One needed 20 s of processor time for each rank, and its files show it advancing at 27 s a step.
The limits stayed. Instead all runs share ten *seats*, and a long test waits for one before its clock starts.
Ten alone left a third of the cores idle once the drills had ended, so a lane that ends adds seats. With four added by hand at that point, a run took 17.5 minutes, and no job was starved.
Seats for every test would not do, by arithmetic: each of 2,500 tiny tests would wait for a whole turn of the line.

## The test that failed on AMX

A Megatron test needs its fault to reach the weights. It flipped bit 10 of one value, and which work the injector strikes depends on what the processor's products look like.
We drew six different targets on one machine. The old fault changed the weights in one, and 16 flips of bit 17 in all six, with the chip named each time.
The old fault is now a case of the test that allows either outcome. On a Xeon with AMX, that fault named its chip and left the weights unharmed, so `screened` was right. The larger one passes there.

## A race in the drill

Side by side, the race detector caught a drill's proxy reading its jobs while they were being built. That takes a call before its own nodes exist,
most likely from another drill's node to a port that had been reused. The proxy now ignores what it sees until the jobs exist.

## Again, at 28 minutes

By 0.4.0 the builds took about 5 minutes, and `test-python` and `test-frameworks` ended last. We ran a random 4% of the first and 7% of the second. By those, they need about 15,000 and 10,000 seconds of processor time.
No file has most of that, and no function has a fifth of it. So we looked for idle cores, and for costs that every job pays.

The machine had a load of 40 to 90 from other work, and **the whole CI was not timed.** Each figure is one run.

| found | change | gain alone |
|---|---|---|
| No test began until TorchTitan's kernels and Go's race builds were compiled, which leaves most cores idle | `test-python` and `test-attacks` wait only for PyTorch | In a fresh clone with empty caches they began after 170 s, against 344 |
| Each rank read all of PyTorch's kernels, which takes 0.12 s | The fork server reads them, and a rank keeps that list unless it has replaced one | 58 PyTorch tests took 233 s of processor time, against 246 beside them; 4 adversarial cases 38, against 45. That includes two more preloads, and one that we took out again |
| A job in bfloat16 searched PyTorch's symbols 13 times | It searches twice | 0.12 s a rank, against 0.57 |
| The walk through a script's objects decoded every function twice | It decodes only those that import or bind | 13 s for 68,975 functions, against 41, with the same answers. Decoding was 4% of a rank |
| The frameworks had six processes, though the lanes' cores are free at the end | Eight | Not measured |
| New long tests were not in `durations.json`, so they ran last | A test that is not listed goes by its file's longest | Not measured |
| Each test's service left a ledger of 49 MB until the whole run had passed: about 40 GB | A passed test deletes it | |

**Our wrong guess.** A profile put the reading of kernels at over a tenth of a rank, and we expected that gain. The first try gave 4%, since several test files define an operator, and that discarded the list. A second audit in one process still reads it again.

The lanes still wait for all builds. Their ledgers run by the clock, and pip writes 6 GB.

Left for later: the rest of that walk is about 15% of a framework's rank. A test waits about a second for its service's first election.
