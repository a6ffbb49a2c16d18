# A faulty switch got healthy chips named

**How it showed.** A network that damaged one message in 600, between any two of six healthy chips, got two or three of them named in every job.

**Cause.** The rule of three links looked only at the links around the suspect. A faulty network gives some chip three sooner or later.

**Fix.** The workers and the judge name an end only if its host and one other explain all remembered links. A relay's case file now lists them all.

**What is still open.** If three of the network's first faults strike one chip, and one other host explains the rest, the chip is named. For the first three faults the
chance is about 2/n² with n hosts, and each of the next few adds to it, until the links need a third host. It comes again once the links are forgotten.
A chip that damages three messages leaves exactly these records: the same links, and witnesses that get the sender's bytes. So no rule can name that chip and spare this one.
Asking for a fourth link would only shrink the chance, and would name only 57% of the chips that err at random once in 5,000 steps within 20,000.

**Test.** `test_a_faulty_switch_gets_no_chip_named_once_two_hosts_cannot_explain_it` in `tests/exact/test_links.py`, and the judge's transcript `switch.txt`.
The test after it is an expected failure for what is open.

**Cost.** If chips on three hosts damage messages within 20,000 steps, all may stay suspects. Every such step is still caught. With over 512 accused links nobody is named for one.
