# A bad cable shielded a faulty chip (narrowed, and still open)

**How it showed.** One message was damaged between two healthy hosts. A third host's chip then damaged ten, most of them probes, and was not named. A cable that errs once in 20,000 steps would have shielded it for good.

**Cause.** [Once a probe was damaged](faulty-switch-gets-a-healthy-chip-named.md), any fault elsewhere was taken for a sign of a faulty network, however many of the chip's own followed.

**Fix.** Ten faults of the chip since the last one elsewhere outweigh that. Two hosts must still explain all links. With the detours, a faulty network hardly ever gives one chip so many in a row.
[They must be spread over its links.](a-bad-cable-to-a-relay-gets-a-healthy-chip-named.md)

**What is still open.** After faults on two unrelated links it takes three hosts to explain the records, and the judge names nobody until they are forgotten. Naming on such records is what got healthy chips named in every job
with a faulty switch. A longer run of faults could tell the two apart, but we keep the judge's rule simple, and prefer a late naming to a wrong one. The chip is listed as a suspect, and each fault is caught in its step.

**Test.** `test_but_ten_faults_in_a_row_name_a_chip_beside_a_bad_cable` in `tests/exact/test_links.py`. `test_a_chip_is_named_in_spite_of_two_stray_faults_elsewhere` is an expected failure for what is open.

**Cost.** No figure for a faulty network in `bench/links.py` changed. With eight faults in place of ten, some rose a little. The workers keep up to ten records of a link.

**Closed** by [Name only what replays prove](../name-only-what-replays-prove.md). The rule of ten faults is gone, and three links make a lone suspect beside one bad cable.
