# The campaign deleted a folder that an agent still wrote in

**How it showed.** CI refused 83128d98: `make short-campaign` ended with `Directory not empty: 'attempts'`. Everything else passed.

**Found by** CI.

**Cause.** Agents note a run's halts in `attempts/` when the service answers, which on a busy machine can be after the job has ended. The campaign deleted each job's folder at once, so a note could come between `rmtree`'s listing and its `rmdir`. 0.4.0.dev5 has the same race. With the agents paused now and then, and half a second between those two calls, it showed within 40 jobs. Without the pauses it did not in 100.

**Fix.** `discard` renames the folder away, which is atomic, and then deletes what it can. The rest goes with the temporary folder, after the agents. The same 40 paused jobs then pass. We read every `rmtree` of the tests and benchmarks: four tests of an operator's mistakes also ran beside live agents, and now use it. The attacks' `forget` ignored the error, and so could keep a stale note.

**Test.** `test_a_note_that_comes_during_the_deletion_leaves_no_folder`, which fails with `rmtree`.

**Cost.** None. No job, seed or limit changed.
