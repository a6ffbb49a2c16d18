# Some exports of a tainted run had no note, or a stale one

**How it showed.** An independent review of the connectors proved a run `clean` that began from a tainted ZeRO 3 job's `save_pretrained`. It also renamed an export before its update was found wrong, and that stayed `screened`.

**Cause.** Under ZeRO 3 the audit sees only shards, and not the model. A later taint looked for the note where it had been written. And all notes but `save_pretrained`'s came only after the save, so a kill left none.

**Fix.** Transformers' and PEFT's methods are always wrapped, and a shard counts with its whole shape. An export of an unverified update is also noted by its digest in the run's folder, where the taint reaches it. Every save is first noted there as unfinished. The audit makes the folder of an export only for those two libraries, since a script's own method may insist on doing that.

**Test.** `test_a_gathered_model_is_saved_with_a_note_of_its_run`, and the last two in `tests/torch/test_bare_files.py`.

**Cost.** One more small write for each export.
