# A change of service dropped some marks

**How it showed.** A run went on under another service. A checkpoint that the former one doubted for another run's naming was in no doubt. And one that it did not list passed, even if those beside it were disputed.

**Found by** an independent review of 0.4.0.dev4, as a lead.

**Cause.** The job left all doubts about unproved steps to the notes in its folder, which know nothing of other runs. And it took no entry for no mark, though only 4,096 are listed.

**Fix.** The job notes such a doubt in the folder, so `resume` heeds it and a proof ends it. An unlisted checkpoint goes by its attempt's next entry, or else by the one before.

**Test.** `test_a_doubt_that_only_the_former_service_has_is_noted_in_the_folder` and `test_a_checkpoint_that_the_former_service_does_not_list_has_its_neighbours_mark`.

**Cost.** An unlisted sound checkpoint is refused if the next one is marked. The doubt is missed if the former service does not answer.
