# A subclass of `ModelCheckpoint` got a healthy run withdrawn

**How it showed.** An independent review of the connectors restarted such a run from a `clean` copy. `verify` then withdrew it, and suspected its first host.

**Cause.** A proof leaves a saver's paths out, but knew savers only by their class's name.

**Fix.** It knows them, and `Timer`s, by what they save. It still compares whatever a subclass adds.

**Test.** `test_a_proof_compares_only_what_a_subclass_of_a_saver_adds`.

**Cost.** None.
