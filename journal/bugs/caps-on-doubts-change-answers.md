# Caps on doubts changed answers

**How it showed.** Past 1,024 dissents or failed samples, or 64 stays of a faulty chip, the sound steps between the oldest were held back. By reading, past 1,024 suspected chips all steps were. And a refuted checkpoint, or the lone suspect of two verifiers, was forgotten after enough others.

**Found by** a list of [the bounds](../the-bounds.md).

**Cause.** The index of doubts takes the square of their number, so the lists were capped.

**Fix.** None of those lists is joined now. Each item takes little more room than its entry in the ledger. The old index serves the first 1,024, and a sorted list the rest, so past that only the choice among reasons may differ. Of the dissents' suspects, those that make no lone suspect go first.

**Test.** `TestNoNumberOfDoubtsWithdrawsTheStepsBetweenThem`, `TestAChipThatOftenComesAndGoesCastsDoubtOnJustItsStays` and `TestTheIndexOfManySpansFindsOneIfAScanDoes`.

**Cost.** Only the ledger's quota bounds that memory.
