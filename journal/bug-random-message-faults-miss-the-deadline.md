# Open: a chip that damages messages at random may be named too late

**How it shows.** At one fault in 5,000 steps, 24% of such chips are not named within 20,000 steps. Each fault is still caught in its step.

**Cause.** Naming takes three faults, and the job only waits for the next.

**What was tried.** In a simulation, three more exchanges a step through the relays, while a link is accused, raised 76% to 97%, for about 35% of the time meanwhile. It is not built.

That helps only with faults that follow traffic. For others there is no sound fix. After one fault, a bad sender, a bad cable and a bad receiver have left the same record.
After two, so have one bad chip and two bad peers. If the faults strike one pair alone, no third host ever sees one. A rule that names on such records
names a healthy chip in one of those worlds, so we never name on fewer links.

**Test.** `tests/exact/test_links.py::test_a_chip_whose_faults_follow_its_traffic_is_named_in_time` is an expected failure.
