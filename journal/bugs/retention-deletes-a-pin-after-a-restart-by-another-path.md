# Retention deleted a pin after a restart by another path

**How it showed.** A job ran in LINK/run and was restarted in REAL/run. It deleted the checkpoint that was pinned under the first spelling.

**Cause.** Pins were compared as text.

**Fix.** Paths are resolved before they are reported, and pins are compared by the file that they lead to, which also covers older
certificates and second mounts.

**Test.** `tests/library/test_storage.py::test_a_pin_holds_by_any_spelling_of_its_path`

**Cost.** A link must lead to the same path on every host.
