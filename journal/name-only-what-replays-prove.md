# Name only what replays prove

**The problem.** Two kinds of verdict rested on no replay of the accused's work, and both named healthy chips.

- *Damaged messages.* Three links named a chip, with two witnesses that fetched the message again. That repeats nothing that the chip did.
  [A bad switch port](bugs/a-bad-switch-port-gets-its-hosts-chip-named.md), [a faulty network](bugs/faulty-switch-gets-a-healthy-chip-named.md) and three bad senders leave the same records.
- *Damage at rest in a PyTorch job.* Replicas outvoted a tensor if one bit had changed, or if it was the chip's second case. [A kept pointer](bugs/hidden-write-gets-a-healthy-chip-named.md) does the first.
  A kernel that writes past its buffer for one odd batch does the second: it named a healthy chip after one restart, and then its spare.

We had called these impossible to mend, since no rule can tell the causes apart. That is true, but it shows only that we cannot both name every faulty chip and never name a healthy one. The second promise wins.

**The rule.** Both now make a *lone suspect*. That had meant little: `supervise` left one out of its own run, but `check` passed it, no hook heard of it, and no repair could end it.
Now it is kept out like a named host until `repair`, without being called faulty.

## Links

The third link makes that host's network path the lone suspect. The job then drops that chip's links, so it keeps no list of suspects, and after a repair it takes three new faults.
The witnesses went, and so did three guards of the verdict: five faults after a damaged probe, ten after a stray fault, and the detours.

`python bench/links.py` gives the share of jobs, with probes, that single out the faulty chips, or for a faulty network any host. The first two rows are of 400 jobs, and the last of 1,000.

| rule | a chip, in time | two chips, 4 hosts | network, 1 in 5,000, on 4, 8, 16 hosts | network, 1 in 20,000 |
|---|---|---|---|---|
| Before, as verdicts | 94.5% | 0% | 1.8%, 0.8%, 0.2% | 4.0%, 0.5%, 0% |
| Three links, all forgotten after 20,000 steps | 96.2% | 34% | 75%, 44%, 12% | 59%, 25%, 3% |
| **Three links, a faulty network's kept for 100,000** | 96.1% | 34% | 46%, 16%, 4% | 40%, 12%, 2% |

**A wrong guess.** We first deleted the longer memory too, as one more guard of the verdict. It saves a third to two thirds of the false suspects, so it stays.

**The cost** is in that table. A network that errs on all links makes a healthy host the suspect far more often than it had one named, above all in a small job.
The rules of five and ten faults would lower that, but then three damaged messages would again not take a faulty host out. A false suspect costs a spare and a test of one host.

**Not built:** a second stage that names the path once a sequential test puts chance below one in a million. It needs 24 faults on four hosts, and must assume that the network strikes all traffic alike.

Old ledgers hold verdicts on links, and `Rederive` still accepts those.

## Damage at rest

One option was to name only on a second case, and to say that software could do the same. A kernel's overrun comes back after every restart, so that still names healthy chips. No change at rest names one now.

That was not the only way to such a verdict. The replicas' vote on an update compared *held* fingerprints of its inputs, which date from the last update.
So a write between the gradient and `optimizer.step()`, or to a moment without a spare copy, looked like wrong arithmetic on equal inputs. Two ways out:

- Name nobody on a first failed vote, and read the inputs from then on. It is free, but loses the first-time naming of every faulty update.
- **Read the state once more before the update.** A rank whose inputs had changed is then not outvoted. On one busy core, 403 MB of weights and moments took 31 to 52 ms, beside 290 to 490 ms for AdamW and 3 to 6 s for a gradient of 1,024 rows.
  Only jobs with replicas on three hosts pay it. It was not measured on a GPU.

We tried stray writes to weights, moments and gradients at four moments of a step, under DDP and FSDP2, with and without spare copies, samples and the screen. All 36 gave the one suspect, and no verdict.

**The cost.** Failing memory is never named in a PyTorch job. Its host is taken out as soon as before, and `on_error="repair"` still restores the rank from its replicas.

## A thread that writes during the update

That still named a healthy chip, in two ways. Replicas outvoted its update. And in a sharded job, a write between a call's two runs gave two results, so witnesses convicted the first.

| option | why not, or why |
|---|---|
| Read the inputs again after the step | The update has overwritten the weights and moments |
| Name only if a kept call shows the error | A kept call is framed in the same way |
| Name only if the wrong result repeats | No one-off in an update would be named, even in a job without threads |
| Ask each thread's clock whether it ran | Not tried: a coarse clock misses a short write |
| **Note the threads that are alive or start during the update. With one, name only a result that repeats** | Chosen |

Threads that began in the audit, a log, a `DataLoader` or the compiler do not count. The example `Trainer` job has no other.

**The cost.** One list of the threads in each step. A script with a thread of its own, even an idle pool, gets a lone suspect where it got a name.
**What is left:** threads that `threading` did not start are not seen. Writes during the gradient's products were not tried.

## Suspects in the service

A suspicion is derived from the stored case, so the ledger has no new kind of entry, and old lone suspects count at once. A repair lists the ids that it answers, as for verdicts, so a late request clears no newer case.
Old repairs list only verdicts; one of those also answers the earlier suspicions of the same chip. Hooks hear of a host once until its repair, since a bad cable makes a new case with every third fault.
