# Lightning resumed from a withdrawn `last.ckpt`

**How it showed.** A script with `ckpt_path=OUT/last.ckpt` loaded that file after a sample had withdrawn it, and ended on wrong weights with exit code 0.

**Cause.** Any path was taken for a deliberate choice of an older checkpoint, and the service was never asked about it.

**Fix.** In every framework, a checkpoint that was written last or is the furthest on counts as "the newest", as does Lightning's `last.ckpt`. An older one is refused if its manifest, the run's folder or the service speaks against it.

**Test.** `test_a_restart_does_not_outrun_the_evidence_even_if_the_script_names_a_path` in `tests/torch/test_restarts.py`.

**Cost.** A script's own choice now waits for the service. `REPLAYAUDIT_RESUME=PATH` overrides that.

**Later.** With `save_last`, `resume` gave an old `last.ckpt` that had been moved aside, though the same state lay in place under its epoch's name. That was sound, but easily taken for the withdrawn `last.ckpt`. It now gives the one in place, and pins both, which may keep one more copy. `TestACopyThatWasMovedAsideYieldsToItsTwinInPlace` shows it.
