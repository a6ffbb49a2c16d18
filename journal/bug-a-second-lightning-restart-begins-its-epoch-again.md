# A second Lightning restart begins its epoch again

**How it shows.** A job restarts from a save of an epoch's last batch, and later from one within an epoch. It then begins that epoch again, in silence, or is refused if the run had drawn the next batch. 0.4.0.dev5 does the same.

**Found by** an independent review of the fixes.

**Cause.** The first restart leaves Lightning's counts of ready and started epochs one short, so later saves look like an epoch's end.

**Still open.** No fix was tried. The first restart could raise those counts.

**Test.** `test_a_second_restart_after_a_last_batchs_save_finds_its_place`, an expected failure.

That review showed two more, which are as old, and have no test. A shuffled loader beside an unshuffled one, both with persistent workers, gets another order at a restart within a later epoch. And a restart whose data draws random numbers is refused if a validation was due at its save, or if its stream has no length.
