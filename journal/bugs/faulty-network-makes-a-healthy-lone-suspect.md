# A network that errs on all links made a healthy host the lone suspect

**How it showed.** In `bench/links.py`, in up to half of such jobs on four hosts. Hooks then drained that host, and its steps were doubtful. Nobody was named.

**Found by** an independent review of the known bugs.

**Cause.** Three faults singled out a host. Among four hosts, each is an end of half of all links, so chance does that often.

**Fix.** The workers keep every fault of a link, and not only its newest. They single out a host only if chance would give any host its share of the faults less than once in 100 (`beyond_chance`).
Until then a case lists only its own link, from which the judge singles out nobody. So the judge, the formats and old workers' cases are as they were.

**What we tried.** Both rules ran in the product. The figures are the share of 500 jobs with lone suspects, from `bench/links.py --jobs 500`, on 4, 8 and 16 hosts.

| faulty | steps for each fault, of all | three links | faults at either end of a link | **each direction by itself too** |
|---|---|---|---|---|
| the network | 10 of 200 | 48.2%, 15.6%, 4.0% | 0%, 0.6%, 0.2% | 0.2%, 0.6%, 0.6% |
| the network | 10,000 of 100,000 | 46.4%, 13.0%, 3.8% | 0%, 0.6%, 0% | 0.2%, 0.8%, 1.2% |
| a chip | 5,000 of 20,000 | 96.2% each | 79.6%, 93.6%, 95.0% | 93.6%, 95.0%, 96.2% |
| a chip whose faults ignore probes | 5,000 of 20,000 | 74.6% each | 2.4%, 36.8%, 58.2% | 36.8%, 58.2%, 74.6% |
| two chips, both | 2,500 of 20,000 | 34.2%, 97.6%, 97.6% | 0.2%, 83.0%, 95.0% | 1.2%, 94.4%, 96.6% |

The first rule takes nine faults on four hosts, so a chip that errs in every 5,000th step outlasts promise 3 by 20,000 steps. We had once given up for that reason, after a simulation.
That overlooked the direction: a host is an end of half of the traffic, but the sender of only a quarter. So five faults are enough, and the fifth comes 20,000 steps after the first.

**Cost.** The last three rows. A chip that errs in one direction takes five faults on 4 or 5 hosts, four on up to 14, and three as before on more. One that errs in both takes up to nine.
By default each fault stops the job once. Two stray faults elsewhere shield a chip as they did before, and one now costs it one to three more faults.

**What is left.** The bound holds for each look and each of the two kinds of count, so a long job can pass 1 in 100 a little, as in the second row.
It goes by the job's present number of hosts, also for faults from a smaller job.

**Relying on chance alone** would end the shield of two stray faults. We tried it: the workers left other hosts' links out of a case, and kept probing.
That singled out the chip of `test_a_chip_is_singled_out_despite_two_stray_faults_elsewhere`. It also made a healthy host the lone suspect in `test_a_faulty_switch_makes_no_lone_suspect_once_two_hosts_cannot_explain_it`,
whose switch strikes two other hosts, and then one host more often than that chip errs. So we undid it: the shield only delays a suspicion, and each fault is still caught.
With faults that fall evenly, dropping the rule of two hosts cost little: 0 to 2 of 200 simulated jobs had a false suspect, on 4 and 8 hosts.

**Tests.** In `tests/exact/test_links.py`, four expected failures now pass, such as `test_a_faulty_switch_whose_first_faults_strike_one_chip_gets_nobody_named`.
`test_the_fewer_the_hosts_the_more_faults_chance_explains` has the counts. Tests and drills that demanded a lone suspect at the third fault in a small job demanded this bug.
They have as many more faults as the rule takes, and the drills' checker now also objects to a suspect that comes earlier.
