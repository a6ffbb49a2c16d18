# `lift-halt` said that it trusted one checkpoint, and trusted another

**How it showed.** Trust A, then B, then give the first command again. It printed "trusting A", and B stayed trusted.

**Found by** an independent review of the operator's tools.

**Cause.** A repeated request is answered with its old entry, so that a late copy undoes nothing.

**Fix.** If a later choice has replaced that entry, the request is refused, with the advice to give another note.

**Test.** `TestAnAttemptThatTheJobBeginsItselfIsNoChoiceOfTheOperators`, which had demanded the success.

**Cost.** None.
