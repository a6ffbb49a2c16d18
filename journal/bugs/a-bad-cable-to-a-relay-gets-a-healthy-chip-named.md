# A bad cable to a relay got a healthy chip named (narrowed, and still open)

**How it showed.** On four hosts, a network damaged a few messages, one of them far from the suspect. Then only one cable did, and the healthy chip at its end was named for [ten faults in a row](a-bad-cable-shields-a-faulty-chip.md).

**Cause.** Once every host had been a suspect's relay, the least accused one was chosen again after each fault. So all ten could fall on one cable, which says nothing about its ends.

**Fix.** The next relay is on the host with the fewest faults as this suspect's relay, so traffic leaves a bad cable. And the ten count only if the two worst cables leave two of them unexplained.

We changed `bench/links.py` for once, so that one or two cables of a host err a hundred times as often as the rest. Of 200 such jobs on four hosts, each followed for 30 faults, so many had a healthy chip named:

| bad cables | by the ten faults, before | after | by the other rules |
|---|---|---|---|
| one | 33 | 1 | 35 |
| two | 31 | 4 | 52 |

Before there were probes, it was over three jobs in four. On eight hosts it is none of 100. Two bad cables alone, two faulty chips, or a faulty chip or network card beside one bad cable, got no healthy chip named.

**What is still open.** The last column, where the first faults all strike one chip's links, and [three bad cables of one host, or its switch port](a-bad-switch-port-gets-its-hosts-chip-named.md). [A faulty chip leaves the same records](faulty-switch-gets-a-healthy-chip-named.md).

**Test.** `test_a_bad_cable_to_a_relay_does_not_bring_those_ten` and `test_nor_do_two_bad_cables_and_one_stray_fault` in `tests/exact/test_links.py`.

**Cost.** A faulty chip beside a bad cable is named in as many of those jobs as before. Two figures of `bench/links.py` for four hosts rose by one job in 1,000, from 1.7% to 1.8%. Those for more hosts are older.

**Closed** by [Name only what replays prove](../name-only-what-replays-prove.md). Damaged messages now make a lone suspect, and name nobody.
