# A chip that damages messages at random was named too late (narrowed, and still open)

**How it showed.** At one fault in 5,000 steps, 24% of such chips were not named within 20,000 steps. Each fault was still caught in its step.

**Cause.** Naming takes three faults, and the job only waited for the next.

**Fix.** For 5,000 steps after a link is accused, the job repeats each sound step's exchange three times, through the relays. These *probes* train nothing. A damaged one accuses its link like any other message,
and the job goes on in a new attempt, so it taints nothing. Probes end once the chip is named, or two hosts no longer explain the links. Naming still takes three links, and [five faults](probes-get-a-healthy-chip-named-more-often.md) once a probe has been damaged.
In `bench/links.py`, 93% of such chips are now named in time. [The table](faulty-switch-gets-a-healthy-chip-named.md#the-rate) also shows what probes do to a faulty network.

**What is still open.** The other 7%, of which 1.8% have no fault at all in that time. And probes help only with faults that follow traffic. For others there is no sound fix. After one fault, a bad sender, a bad cable and a bad receiver have left the same record.
After two, so have one bad chip and two bad peers. If the faults strike one pair alone, no third host ever sees one. A rule that names on such records
names a healthy chip in one of those worlds, so we never name on fewer links.

**Test.** `test_a_chip_whose_faults_follow_its_traffic_is_named_in_time` in `tests/exact/test_links.py`, and the tests of probes after it.
`test_a_chip_whose_rare_faults_ignore_its_traffic_is_named_in_time` is an expected failure for what is open.

**Cost.** While it probes, a step has four exchanges and three more tallies, and each worker keeps a copy of its gradient. On the benchmark's model a relay's exchange takes 450 ms, so we estimate 35% more time.
On the stand-in's smallest model, where a step is mostly messages, eight workers take 119 ms of processor time a step, against 63 with relays alone and 52 with neither. One stray fault costs 5,000 such steps.
A `TracedGroup` is asked to exchange a finished step's gradient again. `Link` has a new field.
