# A network that errs on all links makes a healthy host the lone suspect (open)

**How it showed.** In `bench/links.py`, in up to half of such jobs on four hosts. Hooks then drain that host, and its steps are doubtful. Nobody is named.

**Found by** an independent review of the known bugs.

**Cause.** Three faults single out a host. Among four hosts, each is an end of half of all links, so chance does that often.

**What we tried.** In a copy of that simulation we also required that chance would give any host its share of the faults less than once in 100, by the traffic that its links carried at each fault. The figures are the share of 500 jobs with lone suspects, with probes: today, and with that rule.

| faulty | steps for each fault | steps | 4 hosts | 8 hosts | 16 hosts |
|---|---|---|---|---|---|
| a chip | 5,000 | 20,000 | 96.2%, 83.8% | 96.2%, 93.6% | 96.2%, 95.0% |
| two chips | 2,500 | 20,000 | 34.2%, 1.0% | 97.6%, 87.0% | 97.6%, 95.8% |
| the network | 10 | 200 | 48.2%, 1.8% | 15.6%, 0.6% | 4.0%, 0.6% |

A chip beside two stray faults is not singled out under either rule.

**Why it is not in the product.** It works, but takes about nine faults on four hosts. That ends the promise that the third damaged message makes a lone suspect, on which the drills and the runbook rest. A job with a really bad cable would by default stop three times as often before anyone is told which host to drain, and four times as many faulty chips would outlast 20,000 steps.
No rule can keep both promises, since a faulty host and three chance faults leave the same records.

**Test.** Four expected failures in `tests/exact/test_links.py`, such as `test_a_faulty_switch_whose_first_faults_strike_one_chip_gets_nobody_named`. They still fail outright if anyone is named.
