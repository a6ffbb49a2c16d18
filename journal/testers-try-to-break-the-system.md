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

The last fixes, of what those testers found, have had no attack of their own.

After those fixes, the check broke only promise 4 again, with seeds 6173 (3 nodes) and 2894 (5 nodes).

## One start that hung

In one run of the tests, beside a second run of them and two checks of the promises, `test_a_new_chip_casts_no_doubt_on_what_was_trained_before_it_came` ran out of time. **The cause is unknown.**
Its three workers had made their spools, none had got past the stand-in's rendezvous, and rank 0 had printed nothing. That is how it looks if another worker dies or is stopped, but the test did not keep the others' output.
The same start then ran 1,217 times under load without a hang. The test now shows every worker's exit code and errors if it runs out of time. Its limit is the same.

## Not tried

- Hooks under faults, `agent --shared`, lifting a real halt, Slurm and Helm.
- Megatron-Core under kills, PEFT's adapters, weights from several runs, generators in `extra`, and Lightning's random state on a GPU.
- Partitions and five nodes under the testers' own loads; rot under a running node.
- From reading only: a later proof may clear, for a moved run's heirs, a checkpoint whose own contents were refuted; a case that is reopened after a move writes a note that may be ignored; a fault that changes every rank's claim may be excused in a Lightning proof; `settle` may rewrite the note of the newest start.
