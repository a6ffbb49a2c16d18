# News of a lift that a restore had undone counted for the next one

**How it showed.** A halt was lifted, a restore brought it back, and the job trained on. After the second lift, late reports of those steps were recommended, though timely ones are `tainted`.

**Found by** an independent review of 0.4.0.dev4, as a lead.

**Cause.** Jobs noted the halt's id, which both lifts shared.

**Fix.** Jobs now note an id of the lift, made from the halt's and the time of its entry. `Status`, the feedback and the note in the folder give it. The ledger's format is the same.

**Test.** `TestNewsOfALiftThatARestoreHasUndoneSaysNothingOfTheNext`.

**Cost.** The judge still takes the halt's id too, or the restarts of 0.4.0.dev4's workers would be in doubt. So those keep the bug. A leader of 0.4.0.dev4 does not know the new id, and doubts a job that heard of a lift from a newer one.
