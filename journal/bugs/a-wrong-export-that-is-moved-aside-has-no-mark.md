# A wrong export that a restart moves aside can lack its mark

**Found by** one failure of `test_verify_refuses_what_the_alarms_missed_and_the_run_goes_on_from_clean` in a full CI run under load.

**How it showed.** A proof had withdrawn TorchTitan's final model. The restart moved it aside to write its own, and it lay there without `IN-DOUBT.txt`.

**Cause.** `verify` marks exports as it ends, and it had been killed just before. The new export then replaced the old one's entry in the list, so nothing could mark that again.

**Fix.** An entry follows its export to where the job has moved it, and the service is asked about it at once.

**What failed.** To mark it on rank 0 before the move. Another rank moves it first.

**Test.** That test now deletes the marks before the restart, and so fails without the fix.

**Left.** After such a kill, an export that stays in its place has no mark until `exports`, `verify`, `look-back` or `supervise` next settles them.
