# The proofs that give checkpoints back began where the first try had failed

**How it showed.** A proof from a copy differed, and its retry from an earlier start succeeded. Each checkpoint on the way was then tried from that same copy, so the healthy run got one more dissent and retry for each.

**Found by** the generated jobs, once the tests' `verify_by_command` no longer left out those tries.

**Cause.** They forgot which copies the successful try had passed over.

**Fix.** They pass over the same.

**Test.** `test_the_proofs_that_give_back_begin_where_the_retry_succeeded`.

**Cost.** None.
