# `verify` failed if the output path had two dots

**How it showed.** With `../out`, the proof succeeded, but `verify` waited in vain for the copy's certificate and exited with 1.

**Cause.** The library reported paths with `..`, the command removed it, and the two were compared as text.

**Fix.** Both resolve links and `..`.

**Test.** `tests/torch/test_keeping.py::test_a_certificate_spells_its_path_as_verify_does`

**Cost.** None.
