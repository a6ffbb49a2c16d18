# An independent review of the fixes for faults from outside

Faults that did not go through our injector had broken the promises in nine ways. A reviewer who had written none of the
fixes then checked them, in exact jobs and the service: with [faults of its own](../tests/adversarial/operations/broken_host.py), with
[an operator's mistakes](../tests/adversarial/operations/test_mistakes.py) (`make review-mistakes`), and on separate machines, all with TLS.
[The list of promises](../tests/adversarial/promises.md#an-operators-mistakes) has what it held them to.

## What it found

Within the fault model, no fault of one chip gave a wrong `clean` or named a healthy chip. The nine cases themselves were mended. Their neighbours were not.

| | finding | now |
|---|---|---|
| 1 | **One member could have a healthy chip named.** It wrote a hearing into two other hosts' second spools, and their agents sent it under their credentials. The fix for full spools had undone the one for membership | Such a record needs a tag that only its host can make |
| 2 | **Two chips that damage messages can have a third named**, at the shipped settings. The test for this passed because it set `links_to_name = 3` | Fixed later: [it always takes three links](telling-a-links-ends-apart.md#two-faulty-chips) |
| 3 | A run that had stopped, as after every naming, and was resumed with hung agents, stayed "ended". `status` exited 0 at step 100 while training was at 2,372 | Trouble |
| 4 | An agent with a wrong credential kept its spool for good, even after the job was started again with the right one | It is replaced, and a credential that is plainly wrong is refused at the start |
| 5 | `resume` for a copied folder gave a checkpoint in the original, even one newer than the copy | Mended |
| 6 | Of two jobs in one folder under one name, `resume` gave the shorter one's checkpoint, and `status` exited 0 | Trouble |
| 7 | After `rm -r attempt*`, or a return to a snapshot, attempts were numbered again, so a healthy job inherited a taint and was never certified | Mended, **unless rank 0 is on a host that is new to the run**. Then nothing wrong is offered, and the next restart mends it |
| 8 | Resuming in a new folder said that a sound checkpoint was damaged. One over 1 GiB was then marked so, and withdrawn | A refusal that says to copy `key` |
| 9 | With one full disk for both the spools and the run's folder, a chip that stops the job with a one-off fault is never named. The run shows as silent, and resumes rightly | **Open** |

At bf694ed all 22 cases of `make review-mistakes` pass. It leaves out the two for findings 7 and 9, which fail when asked for by name.

Three more things came up. The first two are on the safe side, and are listed under [what is not promised](../docs/limits.md):

- Under `continue`, a flip in the audit's keys taints a run whose numbers are right (7 of 150 drawn drills).
- If the job dies while a link's second fault is being heard, it takes a third (1 of 150).
- A chip that trained on another rank's batch, which is outside the fault model, had a checkpoint called clean before a sampled replay halted the run.
  `resume` still gave that checkpoint, and exited with 0.

[`messages.py`](../tests/adversarial/drills/draw_messages.py) failed on the first two, and now excuses just those. *link-case-cut-short* requires the naming at the third fault.

## Under load, on separate machines

Three nodes on virtual machines of their own. A fourth trained four jobs of 18 chips at a time, and recorded every answer
([`record.py`](../tests/adversarial/operations/load.py)). The nodes lost power, singly and together, were paused and partitioned, came back with old and empty disks, and had a
disk filled. The hosts were cut off, and in the first pass their agents were killed.

| | runs | faults | questions | verdicts | promises broken | slowest return of `clean` |
|---|---|---|---|---|---|---|
| before the fixes above | 40 | 13 | 19,378 | 280, 20 of them on links | 0 | 1.4 s |
| after them | 20 | 8 | 10,204 | 140 | 0 | 2.0 s |
| at bf694ed, after etcd was put behind one package | 12 | 6 | 7,624 | 84 | 0 | not timed |

## The campaigns

Each ran on a virtual machine of 8 cores, before the fixes above.

| | result |
|---|---|
| `make review`, without the scenarios that need PyTorch | 159 of 159, and 142 of 150 new draws; the other 8 are above. After the fixes, 65 of 65 that were run again |
| `make fuzz-workers`, and six scripts of `make review-workers` | all passed |
| `make bitflips ARGS='--seed 14'` | 20,030 flips, and no promise broke. 90 of 2,171 under `continue` changed the state |
| `make sweep` | 1,482,595 trials, and none missed |
| `scenarios/links.toml` | all nine chips named, and no peer |
| `make simulate` | Seed 70245 held a record for ever. After its fix, both simulations passed 100,000 schedules |
| `make chaos CHAOS='-parallel 3'` | 32 of 32 drills, with 1,943 faults. After a heal, `clean` moved within 6.9 s |

**Plain `make chaos` fails on 8 virtual cores.** It plays six drills at once, the load reaches 80, and the drill's own process, which carries the nodes'
traffic, heals its faults seconds late. No promise broke, but 32 of 56 drills missed the times for recovery. So did 20 of 56 at 8223030. The three
machines for each commit differed widely (from 8% to 58% for the old one), so this suggests that the new code is heavier, and does not show it.

## Do the tests fail without the fixes?

Most of the new tests cannot be built or imported at 8223030, so the bugs were reproduced with its binary and library.

| case | at 8223030 |
|---|---|
| The gate that opens | Its test fails for all five bits |
| A bad sender; a bad receiver | `bad_sender` and `bad_receiver_across_restarts` fail: nobody is named. The naming of healthy receivers was not reproduced |
| A flip in the keys | Three tests of `test_seal.py` fail, two of them because the run is halted |
| A late taint; one host's sabotage | `dispute.txt` and `member.txt` fail |
| A forgotten flag; one name for two jobs | `forgotten_resume`, `one_name_two_folders` and `folder_deleted` fail |
| Silence and full spools | `agents_hang` and `spools_really_full` fail. In *full-spools* the naming comes after the heal, which its test forbids |

## Are the changed tests as strict?

All but two were. One is finding 2. The other had replaced 200 damaged values in each of two copies of the sum by one value; both forms now run.

`certify.txt` moved to another attempt because a taint now reaches descendants, which `dispute.txt` checks. `unresolved.txt` needs two hosts by
design, and `member.txt` checks one. "0 namings" is stricter than the "1" that it replaced. The cluster tests switch silence off, as their evidence has no
heartbeat, and `agents_hang` covers the default. `checker` faults do not count as tainting, which is safe only because those runs' states are
also compared with a fault-free run's.

## Not checked

All this took 36 core-hours of virtual machines. It left out training across machines, since they had no shared folder, and the cost: `make bench` was not run again.
