# Workers still barred a repaired chip as a witness

**How it showed.** In a job on three hosts, one chip was named and repaired. When another erred, there were "too few hosts to be witnesses", in every later start.

**Found by** an independent tester of the core.

**Cause.** [An earlier fix](repaired-chip-cannot-witness.md) mended only the judge. The workers' set of named chips only grew, from the checkpoint's convictions and the hosts' old feedback.

**Fix.** Admission tells every rank which chips are repaired, and they leave that set and the lineage. The run's folder remembers them for starts that do not ask the service.

**Test.** `test_a_repaired_chip_is_a_witness_again` in `tests/exact/test_named_chips.py`.

**Cost.** None.

**Since.** Another tester showed that an old repair also answered for a later conviction that the service had not heard of yet. Each repair now counts once (`test_an_old_repair_does_not_answer_for_a_new_conviction` in `tests/exact/test_restarts.py`).
So a chip that a run convicts with no verdict to follow stays barred as that run's witness.
