# A DeepSpeed script that loaded nothing started over, and overwrote earlier training

**How it showed.** An independent tester of the frameworks ran a script that calls `load_checkpoint` only on request, with `REPLAYAUDIT_FOLDER` set. Its second start began at step 0 without an order. Beside unaudited checkpoints, it wrote over them.

**Cause.** All guards of a start are in `resume_point`, which the adapter called only from `load_checkpoint`. And DeepSpeed and Megatron do not know beforehand where a script will save.

**Fix.** `FrameworkAudit.start` asks for the resume point itself if nobody has, and refuses the job if there is one. Any save moves aside files without a manifest that are older than the run's first attempt.

**Test.** `test_a_script_that_loads_nothing_neither_starts_over_nor_overwrites` in `tests/frameworks/test_deepspeed.py`.

**Cost.** What is moved aside takes disk until a person deletes it, also after `from-scratch`. Its age is by the storage's clock.
