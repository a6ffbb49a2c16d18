# Testers try to break the system

Independent testers got the code, the promises and the known bugs, and attacked the real programs as separate processes. Each find has a script, a control without its trigger, and [a file of its own](README.md#bugs).

## The first attack, at f895642

| part | finds | what held |
|---|---|---|
| The core | 8, two of them a wrong `clean` | 185 random exact jobs against fault-free references, with chip faults, memory flips, and killed, paused, wiped and cut-off nodes |
| The clients and frameworks | 13, three of them a wrong `clean` | 48 starts of four kinds of job, with killed ranks, flipped bits, and killed and paused nodes |
| The operator's tools | 7 | A rolling upgrade from release 0.3 under TLS and load, about 60 operations on the ledger, and 262 backups |
| The promises | 1 | Loads of its own with 47 faults of nodes. It added rows 81 to 100 to [the list](../tests/promises.md), and most of those are unchecked |
| Nine earlier fixes | 6 | Chains of runs, polled collectives, infinite scores, sliced batches |

`make check-promises` broke only promise 4, by the known one-off outside products, with seeds 7351 (3 nodes) and 4628 (5 nodes).

## Attacks on the fixes

New testers then attacked the fixes, and others the fixes of those. **Every one of them found something, and many of the finds were caused by a fix:** a healthy job that was refused, stopped, doubted or changed.
The project's tests had passed with several of those. Two areas went wrong again and again:

- **What a restart or a rerun puts back.** A script can keep state anywhere. To run Lightning's callbacks in reruns changed healthy jobs' weights, and to unfreeze weights for a script undid its own switch. Doing less was right: a job with such callbacks is not repaired, and a restart gets its earlier buckets.
- **Runs that begin from other runs.** The folder, the ledger and another service each know a part, and a move or an outage takes one away.

So a new fix here should first be tried on healthy jobs.

**Changed tests.** The testers read every older test that a fix changed, and found none weaker. Two cases that expected a Lightning proof to be refused now expect it to succeed, and the test of a report-only restart that is short of memory covers each rerun.

The last fixes, of what those testers found, were attacked only in the second attack.

After those fixes, the check broke only promise 4 again, with seeds 6173 (3 nodes) and 2894 (5 nodes).

## The second attack, at e35fd74

| part | reports | what held |
|---|---|---|
| The core | 4, one of them with nine cases of a run that changes its service | 39 exact runs with faults of nodes, agents and workers |
| The clients and frameworks | 7, one of them a wrong `clean` from a PEFT adapter | A Megatron pipeline that was killed six times around its saves; generators in `extra` |
| The operator's tools | 8, one of them a verdict that was lost to an aimed bit flip | 300 verdicts and 115,000 fresh answers on 3 and 5 nodes, under kills, pauses, wipes, power cuts and random rot |
| The promises | 1 | 36 jobs with 140 faults of nodes. Of the 100 rows, 84 held, 12 were not checked, and 4 broke: 4 and 7 as known, 10 and 79 by this find |

`make check-promises` broke only promise 4, with seeds 5737 (3 nodes) and 8164 (5 nodes).

Four new testers attacked the fixes, and wrote 15 more reports. Again most were of something that a fix had broken. Rolling upgrades from e35fd74 under load and faults lost none of 7,400 verdicts.
Two regressions were kept with no attempt to mend them, as they only stop a job and the old bugs gave wrong answers: [a fused optimizer's write](bugs/a-write-without-a-version-stops-a-late-wait.md), and a changed batch after an unrelated wait.

Two more testers attacked those repairs, and wrote 5 reports: two regressions, a hole in a fix, and two older bugs. Then, at d667afa, the check broke only promise 4 again, with seeds 9311 (3 nodes) and 6052 (5 nodes).
A last tester attacked the repairs of those, and found one more regression, for a checkpoint that was moved to a subfolder. Its fix is the tester's own line, and nobody attacked it.
One drill, `ledger-grows-under-faults`, was void in a run of the tests beside all of those, as its generator fell behind.

**Changed tests.** Testers read them all. Four tests of halts now pass `--accept-doubtful`, since what came before a halt is doubtful; a new one checks the refusal. The others are as strict or stricter.

**The long checks** pass: `chaos` (1,724 faults), `campaign` (17,338 injections), `bitflips` (20,077 flips) and `simulate` (100,000 schedules) at e35fd74; `test-oldest` at f90fec0; `ledger-faults` at d3b46ac.

## One start that hung

In one run of the tests, beside a second run of them and two checks of the promises, `test_a_new_chip_casts_no_doubt_on_what_was_trained_before_it_came` ran out of time. **The cause is unknown.**
Its three workers had made their spools, none had got past the stand-in's rendezvous, and rank 0 had printed nothing. That is how it looks if another worker dies or is stopped, but the test did not keep the others' output.
The same start then ran 1,217 times under load without a hang. The test now shows every worker's exit code and errors if it runs out of time. Its limit is the same.

## Not tried

- Slurm and Helm; partitions under the testers' own loads; retention, or a second chip's miss, during a halt; links planted in a second spool.
- Megatron-Core with tensor parallelism under kills; late collectives into views of one buffer; Lightning's random state on a GPU.
- A weight beside an adapter that is frozen at the start, trained, and frozen again before the save may be left out unnoticed.
- Without root, a verifier's script cannot write beneath a folder of another group, as the overlay cannot copy that (`EOVERFLOW`). The proof then fails. It showed in a run of the tests whose temporary folder had root's group, and has no test of its own.
- During a halt, `supervise --accept-doubtful` may take the newest checkpoint, and an attempt that a job begins by itself may count as the operator's choice.
- After a change of service, older copies may be pruned without a note; attempts' numbers may clash in an heir's folder that has no checkpoints.
- From reading only: a later proof may clear, for a moved run's heirs, a checkpoint whose own contents were refuted; a case that is reopened after a move writes a note that may be ignored; a fault that changes every rank's claim may be excused in a Lightning proof; `settle` may rewrite the note of the newest start.
