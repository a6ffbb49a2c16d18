# A `clean` copy held the verifier's wrong `extra`

**How it showed.** A verifier flipped a bit in an average that was kept in a dataclass. The copy was certified `clean`.

**Cause.** Fingerprints counted any object but a tensor, a number, a list or a mapping as nothing.

**Fix.** A proof compares all that a pickle would hold, with the keys of mappings, and refuses what it cannot look into.

**Test.** `tests/torch/test_verify_files.py::test_a_proof_looks_inside_the_objects_in_extra`

**Cost.** The step log has a new format. An older release's checkpoints must be proved by that release.
