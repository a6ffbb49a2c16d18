# A hook could not call `replayaudit`

**Found by** an independent review of the operator's tools.

**How it showed.** Any command but `check` failed in a hook, so the named host was never drained.

**Cause.** Hooks get `REPLAYAUDIT_REHEARSAL`, which was not on the list of known variables.

**Fix.** It is on the list, and a test now holds every variable in the sources against that.

**Test.** `test_every_variable_that_the_product_sets_is_one_that_it_accepts`.

**Cost.** None.
