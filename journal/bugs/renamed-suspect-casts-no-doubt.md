# A suspect escaped by a new host name

**How it showed.** The same chips came back in new pods, and their steps were in no doubt.

**Found by** an independent review of public reports of faults.

**Cause.** Later launches were matched with a suspicion by host name alone.

**Fix.** They are matched by its chips' serials too.

**Test.** `TestASuspectsChipCastsDoubtUnderAnotherHostName`.

**Cost.** None.

**Mended later.** [`check` of the new host name passed](a-suspects-new-host-name-passes-check.md). The note in the run's folder, which counts while the service has not heard of the case, has only the old name.
