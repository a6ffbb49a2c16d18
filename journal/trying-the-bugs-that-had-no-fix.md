# Trying the bugs that had "no fix"

**The problem.** Many rows of [the known bugs](the-known-bugs-of-25607662.md) repeated one review's argument. We tried the worst. Three could be mended: [a faulty network](bugs/faulty-network-makes-a-healthy-lone-suspect.md), [a child process](bugs/reruns-repeat-a-child-process.md) and [a posted receive](bugs/a-tally-waits-behind-a-posted-receive.md).
These stay open. Each has an expected failure, and a line in the README.

| bug | what we ran | result |
|---|---|---|
| A chip that returns withdraws all that retention kept | Retention kept a checkpoint for each launch from which a chip had left | The expected failure passed, but 40 replaced hosts left 41 checkpoints where 2 were asked for. A full disk stops training, and any cap drops the old departures that this is about. `verify` gives the sound steps back |
| A hidden setting of a backward kernel gets a healthy chip named | `gelu_backward` among the kernels on fixed inputs | The expected failure passed, with that host as the lone suspect, and so drained all the same. A chip that really errs in that kernel was no longer named, against promise 3. Other kernels and shapes would remain |
| A sum on different threads of different ranks crashes | Twins on every thread, while a step is watched | The expected failure passed, but a job whose background thread sums on its own group crashed, which runs today. Twins from the audit's start to its end were not built: they only move the edge that such a sum straddles |
| A native thread's write during the update gets a healthy chip named | Reproduced. We then read all threads' clocks around plain updates | Three of PyTorch's own workers had run, under the process's name. To excuse an update whenever a native thread has run would excuse every one |
| A remote verifier's shell writes the run's files | A hook in `BASH_ENV` and `ENV` | `bash` ran it, and `sh` did not; nor could `srun rm`. We did not build it for `bash` alone, where it would displace a cluster's own `BASH_ENV` |
| A verifier with other files withdraws a sound run | Reproduced; no fix was built | Its batch differs from the log's, as it does if the run's own loader erred |
| A plain client's damaged call is served without TLS | Reproduced; no fix was built | `h1` became `h3` by one bit, which is a valid call with nothing to check it by |
| A one-off's chip dies before its alarm is stored | Reproduced; no fix was built | The restart redoes the step rightly, and nothing differs from a healthy crash |
| A hung rank is given up late | The attacks with gloo's own timeout | Eight cases that set a deadline passed, but the three whose witnesses exit in a replay took 414 s. A shorter wait would end jobs that survive a pause without the audit |
| A late race on two hosts | Reproduced; no fix was built | An earlier trial of that rule trained on through two erratic chips. A race that is lost just once stops no job |
| DDP's order is unknown on a coarse clock | Equal times for all gradients | A restart keeps its bits with reruns, or after two steps. Only a job without reruns that had one step does not. [A fix was tried](bugs/a-coarse-clock-misleads-a-ddp-restart.md) |

## The loosened tests

| test | now |
|---|---|
| `culprits_named` leaves out messages | `paths_suspected` demands the lone suspect at the exact fault. The missing name is an expected failure |
| `draw_messages.py`, and the link case that is cut short | Events come in the deciding message's inquest again. A drawn event that never comes fails the test |
| The sums of `test_llama.py` | The three lost cases end on the fault-free state under `repair`. The stop by default is an expected failure |
| The promises' rule for corrupt offers | Before a proof only a `screened` offer is excused, and after a verdict only a doubtful one. The rest is the expected failure for one-offs outside products |
| `others_write_meanwhile` | A second job has the same writes in real samples |
| `waits_for_its_batch` | Both workloads run |
| "counter" | As a plain number it can reach no proof: training stops in step 1, with reruns or without |
| gloo's timeout in the attacks | Its own again. Those three cases were slow because the harness kept their witnesses' processes alive. They now exit, and one more case keeps the witnesses that hang, with a short timeout |
| `Ending.recommended`, `service.resume` | They ask with `--accept screened` and `--accept best`, and both must give the same |
| A changing order of addition | A large error in such a job must be caught. A small one is an expected failure |
| One seed for hashes | A restart with a seed for each rank must keep an unbroken job's bits, with every step sampled |
