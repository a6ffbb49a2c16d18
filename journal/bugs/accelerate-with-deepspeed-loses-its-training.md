# Accelerate with DeepSpeed lost its first steps in silence

**Found by** an independent review of the adapters. After a naming, the engine began again while the script went on from step 8. The job exited with 0.

**Cause.** The job was left to DeepSpeed's adapter, which knows only the engine's part of such a state.

**Fix.** `prepare` refuses it, as the manual's table implied. Report-only jobs load what they name, and go on.

**Test.** `test_a_loop_under_deepspeed_is_refused_before_it_has_an_engine`.

**Cost.** Such a script needs FSDP2, `Trainer`, or DeepSpeed's own `initialize`.
