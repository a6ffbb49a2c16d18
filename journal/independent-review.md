# An independent review

The drill and its checker were written beside the product, so they could share its blind spots. This
review was made by someone who wrote none of it. It worked from the documents, and read product code only
to explain a failure that it had already seen. [The promises](../tests/adversarial/promises.md) are listed apart.

## What was run

**On one machine:** about 340 drills of about 290 scenarios, 100 written by hand and 190 drawn from seeds.
They used 1, 3 and 5 nodes, eight had synthetic hosts, and only three used PyTorch. `review/check.py` judged each history, and
every untainted job had to end on the state of a run with no fault and no auditing. The checker did
fail on five doctored histories: a lost verdict, a changed one, an innocent chip, one witness, and a
tainted "clean". `make review` repeats 31 of the scenarios, three from the [PyTorch review](independent-review-of-pytorch.md), and 60 draws.

**On 9 virtual machines:** a cluster of five nodes and one of three, 2 cores each, and an 8-core machine
for trainers and readers. Jobs of 6 hosts and 18 chips ran one after another, with `repair` and `continue`
and 12 faulty chips each. Readers asked every node about 20 times a second. There were 30 faults on each
cluster, the last two after training had ended. Power loss there drops unsynced writes. The second
part began with a rolling upgrade from a4677b0's code to that of 7332215. Traffic was plain, not TLS.

In all, 143,363 questions and 1,152 verdicts were recorded. Seconds, the worst of both clusters:

| fault | heal to a new clean checkpoint (limit 20) | heal to every node serving (30) | slowest verdict meanwhile |
|---|---|---|---|
| Power loss of each minority in turn, silent too | 1.0 | 1.5 | 1.0 |
| The leader killed or paused, 7 times each cluster | 1.4 | 0.9 | 1.5 |
| Each minority cut off, both ways or one | 1.0 | 2.1 | 1.4 |
| A minority emptied, or a node destroyed and replaced | 0.9 | 0.8 | 1.0 |
| Rolling upgrade | 0.6 | 0.8 | 1.5 |
| Power loss of all, also again during the restart | 1.9 | 1.8 | until the heal |
| Three-way split; all paused; trainers cut off for 30 s | 1.0 | 0.9 | until the heal |
| One part behind, one down, one back with an old disk | 2.0 | 2.0 | until the heal |

The median verdict took 0.11 to 0.16 s, so a leader's death added at most 1.4 s. Faults were not aimed at
verdicts, which came about once a second, so few met the worst moment. `ledger verify` then judged all
1,152 namings again, on replaced nodes. Speeds on these machines vary by up to a factor of two.

## What it found

No healthy chip was named, no tainted checkpoint was called clean, and no verdict was lost while a
majority of the disks lived. The findings were about culprits that got away and "clean" standing still.

| | finding | scenario | outcome |
|---|---|---|---|
| 1 | A case about an update was never settled if any worker died during the inquest | *bad-replica-feeds-rejoin* | Fixed in d28f914; passes |
| 2 | With three hosts, one spool full for 0.5 s left the last checkpoint pending for good | *last-report-unwritten* | Fixed in 7332215; passes, but depends on timing |
| 3 | A job of one host is refused, so its drill exits with 2 | | Kept: the error says what to do |
| 4 | Spools full for 4 s lost an inquest. The culprit went back to work, and "clean" stood at 50 where 129 was sound | *spools-full-at-fault*, *spools-full-continue* | Fixed in 7332215; both pass |
| 5 | A rollback with new data during an inquest left the case open for good. No command settles a case on spare machines | *job-dies-mid-inquest-new-data* | Documented as a limit. It failed twice, passed once after 7332215, and failed in the repeat below |
| 6 | A chip with a bad copy of the sum got away if a witness died | *witness-dies-reduced_grad* | Fixed in 7332215; passes |
| 7 | In a job of three hosts, one that is cut off stops certificates | *three-hosts-one-cut-off* | Kept; the scenario allows it |
| 8 | The drill says that promise 4 broke when the only node loses its disk, which the promise does not cover | | Reported |
| 9 | Eight drills could not start, as the machine ran out of ports while 4,096 real chips ran beside them | | See 2429cb8; not checked again |
| 10 | In a Llama job, a witness that dies during the inquest loses the case, and a one-off culprit goes unnamed | `scenarios/llama.toml` | Fixed in c524902 where the screen failed; the first drill now passes. Other cases are [still lost](../docs/limits.md#errors-that-are-caught-but-name-nobody) |

Documented limits were confirmed too. With one of three nodes gone for good, restarting another stops
the service until an operator acts. So does a power cut of four nodes when the fifth is gone. And a one-off
fault goes unnamed if the whole job dies in the instant that it strikes; the step is redone.

## Where the review itself was wrong

- It drew a scenario that rotted two disks of three, and expected service. It now draws at most one such event.
- It expected "clean" to end at a checkpoint that the scenario had torn.
- It took the upgrade's new field, `repaired: false`, for a changed verdict. That was the only difference
  in any answer. An absent field now equals a zero one, as the history's format says.
- One verdict seemed to come 14.5 s after a heal. It was written after 0.1 s; readers seldom asked about that run.
- "Clean" seemed not to move after the first replacement of a node among five. Training had ended 19 s
  before. The fault was staged again under load, and the table has that figure.

## Changes to fault tests

| commit | as strict? |
|---|---|
| 1fc41bf, 929d760 | Yes. Hearings must match the spooled claims, and the attempt, step and rank are pinned |
| 7ee2378, a50e7d6, a5d7967, 6bdee4e | Yes; they only add, move or tighten. All six of the judge's mutants are caught |
| 60a11e7 | Yes. It excuses only the refusal of a checkpoint that was damaged after it was last recommended |
| e7e83c4, b431d2d | Yes. A retried append must still reach the exact head; every buffer must still be drawn |
| f6cfeee | **No.** It cut schedules from 500 to 400, replayed seeds from 50 to 5, and two floods. The old sizes passed in 12 s, and were restored |
| eca6b00 | **No.** It deleted three unrelated kernel tests, since restored. It also leaves the old momentum and the size of the step to the vote, so replicas that are wrong alike there pass. Twelve drills with replicas wrong alike could not reach that gap |

## The repeat, after the last fixes

Another reviewer, who also wrote none of the system, ran all of this once on c6d0eb7. No healthy chip was
named, no tainted checkpoint was called clean, and no verdict was lost.

**On 9 virtual machines,** laid out and loaded as above, without TLS: 18 faults on each cluster in 6 minutes,
65,088 questions and 528 verdicts. `report.py` found no broken promise. `ledger verify` judged all 528
namings again, on nodes that had been emptied. The median verdict took 0.11 and 0.16 s.

| fault | heal to a new clean checkpoint (limit 20) | heal to every node serving (30) | slowest verdict meanwhile |
|---|---|---|---|
| Power loss of each minority in turn; five of the six held the leader | 0.3 | 0.6 | 0.9 |
| The leader killed or paused, 4 times each cluster | 1.0 | 0.9 | 1.1 |
| Each minority cut off, and one of them one way | 1.0 | 2.6 | 1.6 |
| A minority emptied, twice | 0.7 | 0.9 | 0.4 |
| Power loss of all; again during the restart; with one disk emptied | 2.1 | 2.0 | until the heal |
| Three-way split; trainers cut off for 20 s | 1.3 | 1.3 | until the heal |

**On one machine,** the 34 kept scenarios and the new draws 301 to 340: **72 of 74 passed.** In six draws
an event never fired. Neither failure was run again, or excused in its file.

- *job-dies-mid-inquest-new-data* is finding 5. The culprit went unnamed, against promise 8 as it was
  written. The list now states this limit. `make review` fails whenever the rollback beats the hearing.
- Draw 316 is the checker's mistake. The job kept one checkpoint and the pinned one, and the scenario
  deleted the pinned one. The service rightly said that no clean one was usable. The checker does not know
  of pruning, and expected step 50, whose files were gone.

Both were fixed later, [in the system](cases-that-outlive-their-job.md), and so were findings 3, 7 and 8.

**PyTorch,** 11 more drills. Finding 10 is fixed. So is the naming of an update's auditor on one replay:
that drill keeps promise 1, as do three new ones that sample every step (pp, fsdp, tp). Four drills, that one
among them, still show what the PyTorch review left open. One exits with 2 and one is given up, both with
the chip unnamed. In two, sound checkpoints stay uncertified.

| change to a fault test | as strict? |
|---|---|
| 60d2468 | Yes. Only the encoding of the harness's replies changed; every field, limit and workload is kept |
| 2ca50ad | Yes. Ports are reserved and a deadline is added. The demo under the dashboard's and the alerts' tests shrank from 1,500 steps to 200, with the same fault and checks |
| c524902 | Yes. It adds a witness's crash to `llama.toml`. The file as it was still passes |
| The large bfloat16 fault, from bit 30 to 28 | **Not quite.** Bit 28, the top of the exponent, is the easier fault. Bit 30, the sign, is kept only for tp, and may be named as late as `verify`, which is all that the screen promises. Run once as first written, the test fails for tp and passes for ddp, fsdp, hsdp and pp, so those four could have kept it |
| cba94e8, the tests | Yes. The new one fails when the fix is undone, and the test on gloo gains seeds |
| cba94e8, the injector | **No.** An `evidence` fault no longer reached a Llama's fingerprints of its state. With that undone, the drill that prompted it still reported promise 1 broken: the chip was guilty, but the injector said step 2 and the verdict step 1 |
| Afterwards | A further review found that putting bit 30 back (71c3191) left out the resume, and tp. As it asked, all five now face the first assertions. **tp fails them**, and is marked as a known failure until the screen is fixed |
| 2994e7b, 85a65d7 | Yes, by reading. One sorts hosts before the same comparison; the other stages the same network faults |
| 310ea7a | Yes. It brings that fault back, under the step that it spoils. The six drills with such faults were run on it; they end as above, and keep promise 1 |

## The third review: what changed after 4778dfb

A third reviewer, who wrote none of the system, read the changes to the stand-in and the service looking for
faults, and wrote new scenarios for them: [promises 33 to 42](../tests/adversarial/promises.md#added-since). No tainted checkpoint
was called clean and no verdict was lost or contradicted. **One healthy chip was named.**

| | finding | shown by | outcome |
|---|---|---|---|
| 11 | **A healthy chip is named.** With one healthy host, a wrong sum and a wrong copy of it, the panel has no majority. The healthy chip differs from the faulty one that stands for it, and marks its own copy as failed. If the job dies before that case closes, spare machines later convict it | `framed.py` | Fixed in b8e63f8; passes |
| 12 | A wrong update went unnamed if the panel's first chip had another checksum of the sum but the same next state. Then nobody had its inputs, and there was no vote. It came with the single tally | *own-copy-and-bad-update*, *bad-checksum-heads-the-panel* | Fixed in b8e63f8; both pass |
| 13 | In a tainted job, a repaired chip that errs within 200 steps of its conviction gets no second verdict, though the documents promised one | `repairs.py` | Now a documented limit, which the script allows |
| 14 | A rescue accepted a damaged copy of the old state, so that chip's replays passed their checks. The vote still caught it | reading, then the spooled claims | Fixed in b8e63f8; those replays now fail |

Reading found 11. No drawn scenario did, nor 360 seeds of `fuzz.py` with exactly those faults: the case must be heard
again by two hosts that are neither named nor accused. Draws found 12 too, in 1 of 60 piled drills and 1 of 600 crowds.

**On one machine,** before the fixes (4ee3ca6 to 2299487):

| what | passed |
|---|---|
| `sweep.py`: faults in every buffer, at nine shapes and three instruction sets. With Freivalds' check taken out, it fails | 11,521 of 11,521 |
| The 31 kept scenarios without PyTorch, draws 701 to 725 of both kinds, and piled 1 to 90 | 170 of 171; finding 12 |
| Ten new scenarios | 8; finding 12 |
| `restarts.py` | 599 of 600. The other was the script's mistake: it expected a job to finish whose chip erred in every new replay |
| `crowds.py` | 599 of 600; finding 12 |

After them (b8e63f8 to 3dadd0b), `framed.py`, 3,840 faults of `sweep.py`, 180 restarts, 240 crowds, 30 repairs and 67 of 72 drills
passed. Piled 25 met a documented limit, a rollback to other data with `rescue` off, which `pile.py` now excuses.
The other four reached their time limits while the load on 32 cores was 300 to 465: *old-disk-and-dead-leader* and the three
about elections. They trained steadily at a sixth of their pace, broke no other check, and were not run again.
*ledger-grows-under-faults* was first written with steps of 20 ms, which the generator could not keep at that load; its run was void.

**On 9 virtual machines** at 7db9b89, laid out and loaded as above, without TLS: 20 faults on each cluster in 6 minutes, 56,515
questions and 480 verdicts. `report.py` found no broken promise, and `ledger verify` judged all 480 again, on nodes that had
been emptied or taken back. The median verdict took 0.15 and 0.20 s. The leaders' deaths led to early elections.

| fault | heal to a new clean checkpoint (limit 20) | heal to every node serving (30) | slowest verdict meanwhile |
|---|---|---|---|
| Power loss of each minority in turn; one emptied | 1.1 | 0.8 | 1.3 |
| The leader killed or paused, also with clocks two hours apart | 1.1 | 1.0 | 0.9 |
| The same with 3% loss and 20 to 40 ms of delay | 1.4 | 3.6 | 2.4 |
| A minority cut off, one way or both, or from only one other | 0.9 | 1.2 | 1.1 |
| Power loss of all; again during the restart | 2.1 | 1.8 | until the heal |
| One part behind, one down, one back with an old disk | 2.0 | 2.0 | until the heal |
| Three-way split; trainers cut off for 15 s | 2.6 | 1.6 | until the heal |

Not reached there: resetting a live leader's connections, which those kernels refused, and releasing pages, as the ledger
stayed under 4 MiB. On one machine *ledger-grows-under-faults* takes it to 22 MiB.

## The last review, 4 January 2027

A fourth reviewer, who wrote none of the system, ran it all again at 973a6a3 and attacked the last fixes. No tainted checkpoint was
called clean, no verdict was lost or contradicted, and no exact job named a healthy chip. **PyTorch jobs did, in eight new cases.**
d1e095d fixed five. Three remained, and [took another design](following-every-value.md).

| passed, on one machine | at 973a6a3 | at 7704d9f, after the fixes |
|---|---|---|
| Kept scenarios, and four new ones | 51 of 51 | 18 of 18 |
| The 110 draws of `make review`, and 9101 to 9110 of each kind; in 21 an event never fired | 140 of 140 | 16 of 16, from 9201 |
| `framed.py`; faults of `sweep.py` | 4 of 4; 3,840 of 3,840 | the same |
| `restarts.py`; `crowds.py`; `repairs.py` | 150, 120 and 8, all | 30 restarts, all |
| `fuzz.py`, from 91001 and from 92001 | 150 of 150 | 40 of 40 |
| Llama scenarios; `llamas.py 9101-9112`; `screen_edges.py` | 8, 12 and 654, all | 8 scenarios, all |
| Kept cases of `torch_jobs.py` | 34 of 34 | 44 of 44 |
| New cases | **5 of 10** | **1 of 4** |

The four scenarios that had reached their time limits passed unchanged, in 52 to 70 s at a load of about 230, and in 50 to 62 s at about 20.

| | a healthy chip was named, because | case | outcome |
|---|---|---|---|
| 15 | The replicas' vote ignored the constants in each host's code | `OtherLibraryClipsInUpdate` | Fixed |
| 16 | A slice's bounds were no part of a step's course | `TruncationChangedBeforeProof` | Fixed |
| 17 | `verify` trusted tensors that no checkpoint restores, if `extra` held them or the step wrote them | `TableInExtra…`, `TableClamped…` | Fixed |
| 18 | A second run began from an `extra` that the first had changed | `ExtraEditedInStep` | Fixed |
| 19 | The course does not say which tensor goes to which operator | `OtherLibraryAddsInOtherOrder`, `OperandChangedBeforeProof` | **Open** |
| 20 | Only `verify` asks whether a tape read a tensor from outside the audit | `OutsideTensorEditedInStep` | **Open**; the job breaks a rule |

Each of the last three fixes to this path closed the cases that it was shown, and reading it gave new ones. Expect more wherever code or data
differs between hosts or runs. The review erred once: `TableInModuleChangedBeforeProof` first took a right proof for a changed grade.
*each-disk-rots-in-turn* was aimed at the new reader of databases (3d27d97), but a rotten node copies from a live peer, so it says little about that.
The change to a fault test in 4590395 is as strict: its flaw must still record nothing, and a new flaw reaches the guard that the old one did.

**On 9 virtual machines** at 973a6a3, with the third review's layout and 20 faults: 56,375 questions and 480 verdicts. `report.py` found
no broken promise, and `ledger verify` judged all 480 again. After a heal, "clean" moved within 2.4 s and every node served within 2.7 s.
The median verdict took 0.17 and 0.21 s. While a majority was reachable the slowest took 1.5 s, or 2.0 s with packet loss.
This was not repeated after d1e095d, 063ae3b (the stand-in's AVX2 kernel) or 2746a10 (an agent that starts on a full disk).

## The fifth review, of exact jobs and the service

Another reviewer who wrote none of the system attacked what had changed since 651ec24, and added promises 43 to 49.
No healthy chip was named, no tainted checkpoint was called clean, and no verdict was lost or contradicted. Two culprits went unnamed:

| | found by | outcome |
|---|---|---|
| 21 | `storms.py`, in 5 of 90 jobs. With most hosts wrong in one step, workers closed a case on witnesses that the judge had named by then | [Fixed](raising-the-load.md) in 77edbc7 |
| 22 | `misreads.py` 47. Without the self-check, a wrong sum hid another chip's wrong update and wrong checksum. The step was redone | Not fixed. It is now listed as not promised, and the script excuses just that |

**Changed tests.** Each got a planted bug, except where it says "read".

| commit | against the test before | |
|---|---|---|
| d876b23 | **Weaker.** A wait of 0.7 s before the election failed the old test and passed the new ones | bfe58a2 mended that, and catches it |
| b9b9fc2 | Stricter. The node must exit, and for its disk | Catches a node that stays up |
| 80c6f22 | The same | Fails if the disk is not lost |
| 25df0c6, 88fc390 | The first is stricter. The second is **looser than the first**: that check failed, and [the promise was narrowed](who-can-be-blamed.md#a-source-that-is-wrong-too). Together they are stricter than before | Catches an inquest that blames no copy |
| 2b12507; 86f15d7, b2489a7 | No check changed; fewer excuses | Read |
| f7540fd | **Looser.** It excuses a Llama job that is refused in every attempt, and a miss where the screen's squares overflow and it says so. That documented limit was widened | Read |

**On one machine,** on 6 busy cores, at bfe58a2. Later commits up to c55d00c change only the PyTorch path.

| what | passed |
|---|---|
| The 50 scenarios without PyTorch, four of them new; 75 draws from 31001, in 14 of which an event never fired | 124 of 125 |
| `make chaos`, seeds 401 to 408: 909 faults. After a heal "clean" moved within 10.5 s, and nodes served within 8.2 s | all |
| `fuzz.py` from 31001; `restarts.py`; `crowds.py`; `copies.py`; `repairs.py`; `framed.py` | 400, 150, 120, 160, 8 and 4, all |
| `storms.py`; `misreads.py` | 290 and 240, all |
| Faults of `sweep.py`; of `wide.py` | 3,840 and 269, all |
| `make review-seats SEED=2`: changes of the nodes while leaders die or stall | 32 of 32 |

The one failure was *flood-and-dying-leaders*, beside four other drills on 4 cores: its generator fell 6 s behind, which voids a run.
It passed unchanged on two cores of its own, once before that and once after. So it lives in `scenarios/`, with the others that need their own cores.

The review erred once: `storms.py` first made meetings too small for the claims about a single rank, which a real one always holds.

**On 9 virtual machines,** with clusters of 5 and 3 nodes as before. `report.py` found no broken promise, and `ledger verify` judged every naming again.

| faults | at | questions | verdicts | heal to clean (limit 20 s) | to every node serving (30 s) |
|---|---|---|---|---|---|
| The third review's 20 | bfe58a2 | 57,606 | 456 | 2.6 | 3.1 |
| Eight power cuts of all, with rotten, empty, old or slow disks; restarts under one-way partitions; the paused leader removed and added again | 39732c6 | 37,837 | 264 | 3.2 | 3.5 |

One removal on each cluster met a power cut. It said "unavailable", and had changed nothing.
