# A case with several suspects outlasted the repair

**How it showed.** A chip flipped a bit as it copied a gradient into a collective. That case listed all three ranks. Later the same chip was named for a product, and was repaired. `status` went on exiting with 1, and no command could change that.

**Found by** the recovery campaign, in 2 of 231 cases. The plain loop's seed 5034 shows it.

**Cause.** A repair answered only a case with a lone suspect.

**Fix.** A repair also answers an earlier case that had its chip among several suspects, if the same run has named that chip or found it a lone suspect. That is the likely cause, and no proof. So the case is still shown, and its step stays tainted. Had the fault been another suspect's, its next case would come after the repair, and count. A damaged link already had such a rule.
We did not let any suspect's repair do: an operator could then silence a case by repairing a host that nothing points to.
The first fix asked the judge whether the chip was repaired, and passed its test. The campaign's seed still failed, since a judge hears of a repair only with the run's next evidence.

**Test.** `TestARepairAnswersAnEarlierCaseOnlyIfItsChipWasAmongTheSuspects`.

**Cost.** One field in the API. A case that no later evidence explains still keeps `status` at 1.
