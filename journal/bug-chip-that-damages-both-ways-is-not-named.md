# Open: a chip that damages messages both ways is named late

**How it shows.** It can take five faults, and not three.

**Cause.** Its links as sender and as receiver are counted apart.

**What was tried.** Nothing yet. Both directions should count together.

**Test.** `tests/exact/test_links.py::test_a_chip_that_damages_both_ways_is_named_by_its_fourth_fault` is an expected failure.
