# The runbook shipped a second spool unchecked

**How it showed.** For a host that is gone, the runbook said to start an agent on its second spool, with that host's credential. Every host of the run can write there.
Such an agent checked no tags, and followed that folder's notes of other services. So one member could have posed as two, which is enough to frame a third.

**Cause.** The command lacked `--shared`, which the library passes when it starts such an agent itself.

**Fix.** The runbook has the flag, and says why. The agent does not guess it from the folder, whose files the other hosts can change.

**Test.** `test_a_second_spool_is_shipped_as_one_that_other_hosts_can_write_to` in `tests/documents`. What the flag does is tested in `internal/agent`.

**Cost.** A record that was tagged only with the key in the lost host's own spool is set aside.
