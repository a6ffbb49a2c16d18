# A chip that damaged messages both ways was named late

**How it showed.** It can take five faults, and not three.

**Cause.** Its links as sender and as receiver are counted apart.

**Fix.** The workers and the judge count both directions together. A chip has a relay only in a direction that is accused, so it can still take four faults.

**Test.** `tests/exact/test_links.py::test_a_chip_that_damages_both_ways_is_named_by_its_fourth_fault`.

**Cost.** None.
