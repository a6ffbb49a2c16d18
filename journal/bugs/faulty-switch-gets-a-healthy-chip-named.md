# A faulty switch got healthy chips named

**How it showed.** A network that damaged one message in 600, between any two of six healthy chips, got two or three of them named in every job.

**Cause.** The rule of three links looked only at the links around the suspect. A faulty network gives some chip three sooner or later.

**Fix.** The workers and the judge name an end only if its host and one other explain all remembered links. A relay's case file now lists them all.

We first put the remaining chance at 2/n² for n hosts. A simulation showed that to be far too low: it counts only the first three faults, in one direction. Most false namings came from
the allowance for one other host, which excused the very faults that pointed to the network. [Probes](random-message-faults-miss-the-deadline.md) made it worse, as they bring more faults. So there are four more rules, in the workers:

- A probe repeats the whole exchange, so the suspects' share of the traffic does not grow.
- Once a probe has been damaged, up to 64 other chips send and receive through each other. That triples the traffic that avoids the suspects.
- From then on, faults elsewhere are put down to a second host only if they single out a chip too, or [ten of the suspect's have followed](a-bad-cable-shields-a-faulty-chip.md). Otherwise no witness is called, and the judge can name nobody.
- And naming then [takes five faults](probes-get-a-healthy-chip-named-more-often.md).

An independent review found that most of what was left came from forgetting: a network that had shown itself got a new chance every 20,000 steps. So while every host leaves at least two faults unexplained,
links are kept for 100,000 steps. Only those of the last 20,000 get relays.

**What is still open.** If three of the network's faults strike one chip's links, and none strikes elsewhere, the chip is named. The chance comes again whenever the links are forgotten.
A chip that damages three messages leaves exactly these records: the same links, and witnesses that get the sender's bytes. So no rule can name that chip and spare this one.
Asking for a fourth link would only shrink the chance, and a job of four hosts has no fourth.

**Test.** `test_a_faulty_switch_gets_no_chip_named_once_two_hosts_cannot_explain_it` in `tests/exact/test_links.py`, and the judge's transcript `switch.txt`.
The test after it is an expected failure for what is open. `test_after_a_damaged_probe_nobody_is_named_while_a_fault_elsewhere_is_remembered` and the next show the newer rules,
and `test_a_switch_that_has_shown_itself_is_remembered_for_longer_than_a_link` the longer memory.

**Cost.** If chips on three hosts damage messages within 20,000 steps, all may stay suspects. Every such step is still caught. With over 512 accused links nobody is named for one.
Two stray faults on unrelated links keep a faulty chip a suspect for up to 100,000 steps.

## The rate

`python bench/links.py` runs the workers' own rules and routes, with faults in proportion to traffic, in 1,000 jobs for each figure. Each cell has the share of jobs that name the faulty chips, or for the network
a healthy one: first without probes and those rules, and then with them. Both have the longer memory.

| faulty | steps for each fault | steps | 4 hosts | 8 hosts | 16 hosts |
|---|---|---|---|---|---|
| a chip | 5,000 | 20,000 | 76.3%, 93.4% | 76.3%, 93.4% | 76.3%, 93.4% |
| two chips | 2,500 | 20,000 | 0.0%, 0.0% | 54.2%, 96.6% | 53.6%, 96.3% |
| the network | 10 | 200 | 45.6%, 1.8% | 14.4%, 0.6% | 3.4%, 0.1% |
| the network | 5,000 | 100,000 | 47.7%, 1.8% | 16.1%, 0.6% | 4.1%, 0.1% |
| the network | 10,000 | 100,000 | 46.8%, 2.9% | 12.8%, 0.7% | 3.6%, 0.1% |
| the network | 20,000 | 100,000 | 17.7%, 3.6% | 3.7%, 0.6% | 1.3%, 0.1% |
| the network | 100,000 | 100,000 | 0.1%, 0.3% | 0.0%, 0.1% | 0.0%, 0.0% |

Without the longer memory, the first figures in the network's row for 5,000 steps were 88.7%, 41.1% and 11.6%. The chips' rows were the same.

The last row is too small for 1,000 jobs. On 4 hosts, 100,000 jobs gave 0.22% and 0.18%; on 8, 30,000 gave 0.04% and 0.05%, which is one job more.
[Two faulty chips among four hosts](two-chips-that-damage-messages-among-four-hosts-are-never-named.md) are never named.

We also tried probing for only 2,500 steps, which names 94% of faulty chips in time and spares few healthy ones. And we tried excusing a stray fault once the suspect had three newer ones, which nearly doubled the false namings.

On 4 hosts, and before the rule of five faults, detours from the first fault on took 10.5% to 8% at one fault in 10 steps, but would slow every job that has one stray fault.

**Closed** by [Name only what replays prove](../name-only-what-replays-prove.md). Damaged messages now make a lone suspect, and name nobody.
