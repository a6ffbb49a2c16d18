# A stateful loader inside another object is started early

**How it showed.** [The fix for such loaders](bug-the-audits-own-reading-changes-the-job.md) left it. The loader shuffles before the script has set its epoch, so the job can get other batches than without the audit.

**Cause.** The audit keeps only the loaders that are themselves in `extra` from making an iterator in `state_dict`.

**Still open.** No fix was tried. It would have to find the loader, and tell which part of the outer object's state is the loader's. Put the loader itself in `extra`.

**Test.** `test_only_the_script_starts_a_loader_inside_another_object` in `tests/torch/test_known_bugs.py`, which is expected to fail.
