# The audit ended report-only DeepSpeed jobs

**How it showed.** An independent review of the frameworks' adapters ran scripts that load nothing, load again at the end, or use ZeRO 0. ZeRO 1 with float32 sums crashed in any mode.

**Cause.** The adapter raised without asking for the mode, and went on to read ZeRO's fields after it had refused.

**Fix.** Its wrappers become plain calls if the audit cannot start. ZeRO 1 with float32 sums has another optimizer, and is refused.

**Test.** `tests/frameworks/test_deepspeed_restarts.py`.

**Cost.** None.
