# A label in an optimizer's group excuses a faulty chip

**How it showed.** Each rank gave its group a name of its own. A wrong update made a suspect, and named nobody.

**Found by** an independent review of who is named.

**Cause.** A ballot covers every key of a group, so no two ranks did the same work.

**Still open.** No fix has been tried. For a stock optimizer, only the keys of its `defaults` need count.

**Test.** `test_a_label_in_each_ranks_group_excuses_no_faulty_chip`, an expected failure.
