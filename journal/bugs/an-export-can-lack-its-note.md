# A tainted model could be saved without its note

**How it showed.** An independent review of the fixes got an heir proved `clean` in two ways. A tainted LoRA job merged a copy of its model. Another was killed between `save_model` and the note.

**Cause.** Only the very objects that the audit had followed left a note, and only after the save.

**Fix.** `save_pretrained` notes any model that has the shapes of the job's weights. It first writes a note that fits no weights, so an heir of an unfinished save is refused.

**Test.** `test_a_copy_of_a_final_model_brings_its_runs_taint` and `test_a_model_whose_job_died_as_it_saved_is_refused`.

**Cost.** An untrained model of the same shapes, such as a teacher, gets the note too.

**What is left.** The other frameworks' saves of weights still get their note only afterwards.
